package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/remote"
)

func newQuarantineCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "quarantine", Short: "List, inspect, release and discard the uploads that the hubs have refused", GroupID: groupDocuments}
	command.AddCommand(newQuarantineListCommand(g), newQuarantineShowCommand(g), newQuarantineReleaseCommand(g), newQuarantineDiscardCommand(g))
	return command
}

func newQuarantineListCommand(g *globalOptions) *cobra.Command {
	var documentID, sender string
	command := g.newClientCommand(&cobra.Command{
		Use: "list DATABASE", Short: "List the pending records, with their senders and reasons",
		Example: "  coppice quarantine list orders --sender tablet-17",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		records, err := fetchQuarantine(ctx, c, arguments[0], documentID, sender)
		if err != nil {
			return err
		}
		return g.printResult(g.command, map[string]any{"rows": records}, func(w io.Writer) {
			rows := [][]any{{"RECORD", "DOCUMENT", "SENDERS", "RECEIVED", "REASON"}}
			for _, record := range records {
				rows = append(rows, []any{record.ID, record.DocumentID, strings.Join(record.Senders, ","), formatTime(record.ReceivedAt), record.Reason})
			}
			printTable(w, rows)
		})
	})
	command.Flags().StringVar(&documentID, "document", "", "list only the records of the document with this `id`")
	command.Flags().StringVar(&sender, "sender", "", "list only the records that the credential or user with this `name` has sent or forwarded")
	return command
}

// fetchQuarantine returns every page of the listing. An empty documentID or sender matches all records.
func fetchQuarantine(ctx context.Context, c *client.Client, database, documentID, sender string) (records []httpapi.QuarantineRow, _ error) {
	query := url.Values{"limit": {"1000"}, "document": {documentID}, "sender": {sender}}
	for {
		var page httpapi.QuarantinePage
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(database, "_quarantine")+"?"+query.Encode(), nil, &page); err != nil {
			return nil, err
		}
		if records = append(records, page.Rows...); page.Next == nil {
			return records, nil
		}
		query.Set("after", *page.Next)
	}
}

func newQuarantineShowCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use: "show DATABASE RECORD [SHA256 FILE]", Short: "Print a record's leaves and channels, or save the attachment with a content_sha256 to FILE",
		Example: "  coppice quarantine show orders 5d41402abc4b2a76b9719d911017c592",
		Args:    validateRecordArguments(4),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		path := client.JoinPath(arguments[0], "_quarantine", arguments[1])
		switch len(arguments) {
		case 3:
			return newExitError(exitUsage, "SHA256 needs a FILE, or - for standard output")
		case 4:
			response, err := c.Do(ctx, http.MethodGet, path+client.JoinPath(arguments[2]), "", nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			return writeOutput(g.command, arguments[3], func(file io.Writer) error {
				_, err := io.Copy(file, response.Body)
				return err
			})
		}
		var record jsontext.Value
		if err := c.DoJSON(ctx, http.MethodGet, path, nil, &record); err != nil {
			return err
		}
		return g.printResult(g.command, record, func(w io.Writer) {
			_ = json.MarshalWrite(w, record, jsontext.WithIndent("  ")) // w records its first error.
			fmt.Fprintln(w)
		})
	})
}

func newQuarantineReleaseCommand(g *globalOptions) *cobra.Command {
	var acceptsMove bool
	command := g.newClientCommand(&cobra.Command{
		Use: "release DATABASE RECORD...", Short: "Merge records into their documents, on a hub",
		Long: `Merge the revisions and the channel history of each record, whatever its senders' grants.
The document keeps its current channels, unless --accept-move is given.`,
		Example: "  coppice quarantine release orders 5d41402abc4b2a76b9719d911017c592 --accept-move",
		Args:    validateRecordArguments(maxRecordArguments),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		return g.changeRecords(ctx, c, arguments, http.MethodPost, "/_release?accept_move="+strconv.FormatBool(acceptsMove), "Released %s.")
	})
	command.Flags().BoolVar(&acceptsMove, "accept-move", false, "also move each document to the channels that its record claims")
	return command
}

func newQuarantineDiscardCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use: "discard DATABASE RECORD...", Short: "Delete records; their authors keep the edits, which stay refused",
		Example: "  coppice quarantine discard orders 5d41402abc4b2a76b9719d911017c592",
		Args:    validateRecordArguments(maxRecordArguments),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		return g.changeRecords(ctx, c, arguments, http.MethodDelete, "", "Discarded %s.")
	})
}

const maxRecordArguments = 1 << 20

func validateRecordArguments(maxCount int) cobra.PositionalArgs {
	return cobra.MatchAll(validateDatabaseArguments(2, maxCount), func(_ *cobra.Command, arguments []string) error {
		for index, argument := range arguments {
			if argument == "" {
				return fmt.Errorf("argument %d is empty", index+1)
			}
		}
		return nil
	})
}

// changeRecords sends one request for each record in arguments, which start with the database, and stops at the first error.
func (g *globalOptions) changeRecords(ctx context.Context, c *client.Client, arguments []string, method, pathSuffix, sentenceFormat string) error {
	// A release also removes the other records that hold the same edits. The listing tells those from a mistyped id.
	documentIDs := map[string]string{}
	if len(arguments) > 2 {
		records, err := fetchQuarantine(ctx, c, arguments[0], "", "")
		if err != nil {
			return err
		}
		for _, record := range records {
			documentIDs[record.ID] = record.DocumentID
		}
	}
	for _, id := range arguments[1:] {
		format := sentenceFormat
		err := c.DoJSON(ctx, method, client.JoinPath(arguments[0], "_quarantine", id)+pathSuffix, nil, nil)
		if documentID, wasListed := documentIDs[id]; wasListed && remote.GetStatusCode(err) == http.StatusNotFound {
			remaining, listError := fetchQuarantine(ctx, c, arguments[0], documentID, "")
			if listError == nil && !slices.ContainsFunc(remaining, func(record httpapi.QuarantineRow) bool { return record.ID == id }) {
				format, err = "%s has left the quarantine since this command began.", nil
			}
		}
		if err != nil {
			return fmt.Errorf("record %s: %w", quoteIfNeeded(id), err)
		}
		if err := g.printConfirmation(g.command, id, format); err != nil {
			return err
		}
	}
	return nil
}
