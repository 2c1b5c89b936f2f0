package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/edit"
)

func newPolicyCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show or set a database's history and merge rules", GroupID: groupDocuments}
	command.AddCommand(g.newClientCommand(&cobra.Command{
		Use: "get DATABASE", Short: "Print the policy", Args: validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var policy jsontext.Value
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_policy"), nil, &policy); err != nil {
			return err
		}
		indented := policy.Clone()
		if err := indented.Indent(jsontext.WithIndent("  ")); err != nil {
			return err
		}
		return g.printResult(g.command, policy, func(w io.Writer) { fmt.Fprintf(w, "%s\n", indented) })
	}), g.newClientCommand(&cobra.Command{
		Use:     "set DATABASE FILE",
		Short:   "Replace the policy, on a hub; the FILE - is standard input",
		Example: `  echo '{"history_days":45,"auto_merge":true,"rules":[{"path":"/updated_at","merge":"max"}]}' | coppice policy set orders -`,
		Args:    validateDatabaseArguments(2, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) (err error) {
		var policy, response jsontext.Value
		if arguments[1] == "-" {
			policy, err = io.ReadAll(config.NewTextReader(g.command.InOrStdin()))
		} else {
			policy, err = config.ReadTextFile(arguments[1])
		}
		if err == nil {
			err = policy.Format()
		}
		if err != nil {
			return newExitError(exitUsage, "policy: %w", err)
		}
		if err := c.DoJSON(ctx, http.MethodPut, client.JoinPath(arguments[0], "_policy"), policy, &response); err != nil {
			return err
		}
		return g.printResult(g.command, response, func(w io.Writer) { fmt.Fprintf(w, "Set the policy of %s.\n", arguments[0]) })
	}))
	return command
}

func newDiffCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "diff DATABASE ID",
		GroupID: groupDocuments,
		Short:   "Show who changed what on each side of a conflict",
		Long:    "Compare each losing leaf with the winner, from their common ancestor. \"!\" marks a value that both sides changed and no rule decides.",
		Example: "  coppice diff orders order-1",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var diff edit.Diff
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_diff", arguments[1]), nil, &diff); err != nil {
			return fmt.Errorf("get document %q: %w", arguments[1], err)
		}
		return g.printResult(g.command, diff, func(w io.Writer) { printDiff(w, diff) })
	})
}

func printDiff(w io.Writer, diff edit.Diff) {
	fmt.Fprintln(w, "winner", quoteIfNeeded(diff.Winner))
	for _, row := range diff.Rows {
		fmt.Fprintf(w, "loser  %s: %s\n", quoteIfNeeded(row.Revision), row.State)
		for _, change := range row.Changes {
			marker := " "
			if change.Conflict {
				marker = "!"
			}
			fmt.Fprintf(w, "%s %s was %s\n", marker, quoteIfNeeded(change.Path), formatValue(change.Base))
			for index, side := range []*edit.DiffSide{change.Winner, change.Loser} {
				if side != nil {
					fmt.Fprintf(w, "    %s %s  %s\n", [...]string{"winner", "loser "}[index], formatValue(side.Value), formatAuthorship(side.Authorship))
				}
			}
		}
	}
}

func formatValue(value []byte) string {
	if len(value) == 0 {
		return "(absent)"
	}
	return string(value)
}

func formatAuthorship(a edit.Authorship) string {
	text := "by an unknown author"
	if a.Author != "" {
		text = "by " + quoteIfNeeded(a.Author)
	} else if a.UploadedBy != "" {
		text = "uploaded by " + quoteIfNeeded(a.UploadedBy)
	}
	if !a.Time.IsZero() {
		text += " at " + a.Time.Format(time.RFC3339)
	}
	return text
}

func newHistoryCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "history DATABASE ID",
		GroupID: groupDocuments,
		Short:   "List a document's revisions with their authors and changes, newest first",
		Example: "  coppice history orders order-1",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		for query := (url.Values{"limit": {"1000"}}); ; {
			var page edit.HistoryPage
			if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_history", arguments[1])+"?"+query.Encode(), nil, &page); err != nil {
				return fmt.Errorf("get document %q: %w", arguments[1], err)
			}
			for _, row := range page.Rows {
				if err := g.printResult(g.command, row, func(w io.Writer) { printHistoryRow(w, row) }); err != nil {
					return err
				}
			}
			if page.Next == "" {
				return nil
			}
			query.Set("after", page.Next)
		}
	})
}

func printHistoryRow(w io.Writer, row edit.HistoryRow) {
	authorship := formatAuthorship(row.Authorship)
	if row.Automatic {
		authorship = "merged automatically"
	}
	fmt.Fprintln(w, quoteIfNeeded(row.Revision), authorship)
	for _, change := range row.Changes {
		fmt.Fprintf(w, "  %s: %s -> %s\n", quoteIfNeeded(change.Path), formatValue(change.From), formatValue(change.To))
	}
}

func newRevertCommand(g *globalOptions) *cobra.Command {
	var request struct {
		Revision string `json:"rev"`
	}
	command := g.newClientCommand(&cobra.Command{
		Use:     "revert DATABASE ID --rev REVISION",
		GroupID: groupDocuments,
		Short:   "Undo the changes of one revision that 'coppice history' lists",
		Long:    "Write a new revision without the changes of --rev. Attachments, and values that have changed since, stay as they are.",
		Example: "  coppice revert orders order-1 --rev 65-c2f0...",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var result edit.RevertResult
		if err := c.DoJSON(ctx, http.MethodPost, client.JoinPath(arguments[0], "_revert", arguments[1]), request, &result); err != nil {
			return fmt.Errorf("revert document %q: %w", arguments[1], err)
		}
		return g.printResult(g.command, result, func(w io.Writer) {
			fmt.Fprintln(w, result.Revision)
			for _, path := range result.Skipped {
				fmt.Fprintln(w, "skipped", quoteIfNeeded(string(path)))
			}
		})
	})
	command.Flags().StringVar(&request.Revision, "rev", "", "the `revision` to undo")
	_ = command.MarkFlagRequired("rev") // fails only for an undeclared flag
	return command
}
