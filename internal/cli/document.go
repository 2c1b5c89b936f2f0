package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/document"
)

// validateDocumentArguments keeps an id such as "_compact" or "" from selecting another endpoint.
func validateDocumentArguments(maxCount int) cobra.PositionalArgs {
	return cobra.MatchAll(validateDatabaseArguments(2, maxCount), func(_ *cobra.Command, arguments []string) error {
		return document.ValidateID(arguments[1])
	})
}

func validateDatabaseArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("%d arguments were given, expected: coppice %s", len(arguments), command.Use)
		}
		if len(arguments) > 0 && (arguments[0] == "" || strings.HasPrefix(arguments[0], "_")) {
			return fmt.Errorf("database name %q is empty or reserved", arguments[0])
		}
		return nil
	}
}

// readBodyArgument returns argument itself, or standard input if it is "-".
func readBodyArgument(command *cobra.Command, argument string) ([]byte, error) {
	if argument != "-" {
		return []byte(argument), nil
	}
	body, err := io.ReadAll(io.LimitReader(config.NewTextReader(command.InOrStdin()), maxInputDocumentBytes+1))
	if len(body) > maxInputDocumentBytes {
		return nil, newExitError(exitUsage, "the document on standard input exceeds %d bytes", maxInputDocumentBytes)
	}
	return body, err
}

func (g *globalOptions) printRevision(id, revision string, err error) error {
	if err != nil {
		return fmt.Errorf("write document %q: %w", id, err)
	}
	return g.printResult(g.command, client.WriteResult{ID: id, Revision: revision}, func(w io.Writer) { fmt.Fprintln(w, revision) })
}

func newCreateCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "create DATABASE",
		GroupID: groupDocuments,
		Short:   "Create a database unless it exists",
		Example: "  coppice create orders",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := c.CreateDatabase(ctx, arguments[0]); err != nil {
			return err
		}
		return g.printResult(g.command, map[string]string{"database": arguments[0]}, func(io.Writer) {})
	})
}

func newGetCommand(g *globalOptions) *cobra.Command {
	var revision, attachment string
	command := g.newClientCommand(&cobra.Command{
		Use:     "get DATABASE ID",
		GroupID: groupDocuments,
		Short:   "Print a document or one of its attachments",
		Long:    "Print the winning revision of a document. _conflicts lists its other live leaves.",
		Example: "  coppice get orders order-1\n  coppice get orders order-1 --rev 65-c2f0...\n  coppice get orders order-1 --attachment pump.jpg > pump.jpg",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		path, query := client.JoinPath(arguments...), ""
		if revision != "" {
			query = "?rev=" + url.QueryEscape(revision)
		} else if attachment == "" {
			query = "?conflicts=true"
		}
		if attachment != "" {
			_, err := download(ctx, c, path+client.JoinPath(attachment)+query, g.command.OutOrStdout())
			return err
		}
		var body jsontext.Value
		if err := c.DoJSON(ctx, http.MethodGet, path+query, nil, &body); err != nil {
			return fmt.Errorf("get document %q: %w", arguments[1], err)
		}
		return g.printJSON(body)
	})
	command.Flags().StringVar(&revision, "rev", "", "leaf `revision` to print instead of the winner")
	command.Flags().StringVar(&attachment, "attachment", "", "write the attachment with this `name` to standard output")
	return command
}

// printJSON indents a validated value, unless --json is set.
func (g *globalOptions) printJSON(value jsontext.Value) error {
	return g.printResult(g.command, value, func(w io.Writer) {
		_ = value.Indent(jsontext.WithIndent("  "))
		fmt.Fprintf(w, "%s\n", value)
	})
}

func download(ctx context.Context, c *client.Client, path string, output io.Writer) (byteCount int64, err error) {
	response, err := c.Do(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return io.Copy(output, response.Body)
}

func newPutCommand(g *globalOptions) *cobra.Command {
	var parent string
	command := g.newClientCommand(&cobra.Command{
		Use:     "put DATABASE ID [JSON]",
		GroupID: groupDocuments,
		Short:   "Create or update a document, and print its new revision",
		Long: `Create or update a document, and print its new revision. Without JSON, read it from standard input.
An update names the revision that it replaces, with --rev or with _rev in the document.`,
		Example: `  coppice put orders order-1 '{"channels":["crew-1"],"status":"open"}'
  coppice get orders order-1 | jq '.status = "done"' | coppice put orders order-1`,
		Args: validateDocumentArguments(3),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		body, err := readBodyArgument(g.command, getArgument(arguments, 2))
		if err != nil {
			return err
		}
		revision, err := c.PutDocument(ctx, arguments[0], arguments[1], parent, body)
		return g.printRevision(arguments[1], revision, err)
	})
	command.Flags().StringVar(&parent, "rev", "", "current `revision` that the write replaces")
	return command
}

func newDeleteCommand(g *globalOptions) *cobra.Command {
	var parent string
	command := g.newClientCommand(&cobra.Command{
		Use:     "delete DATABASE ID --rev REVISION",
		GroupID: groupDocuments,
		Short:   "Delete a document, and print the tombstone's revision",
		Example: "  coppice delete orders order-1 --rev 2-9f3c...",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		revision, err := c.DeleteDocument(ctx, arguments[0], arguments[1], parent)
		return g.printRevision(arguments[1], revision, err)
	})
	command.Flags().StringVar(&parent, "rev", "", "current `revision` to delete")
	_ = command.MarkFlagRequired("rev") // fails only for an undeclared flag
	return command
}

// maxInputDocumentBytes limits a document that is sent as JSON.
const maxInputDocumentBytes = 60 << 20
