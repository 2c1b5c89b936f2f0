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
	"github.com/portmere/coppice/internal/remote"
)

type conflictRow struct {
	ID              string   `json:"id"`
	Winner          string   `json:"rev"`
	Conflicts       []string `json:"conflicts"`
	DeleteConflict  bool     `json:"delete_conflict,omitzero"`
	ChannelConflict bool     `json:"channel_conflict,omitzero"`
}

func newConflictsCommand(g *globalOptions) *cobra.Command {
	var channel string
	command := g.newClientCommand(&cobra.Command{
		Use:     "conflicts DATABASE",
		GroupID: groupDocuments,
		Short:   "List the documents that have conflicts",
		Long:    "Print one line for each document with conflicts: its id, its winner and its other live leaves.\nA fourth column, \"delete-conflict\", marks a document that one node deleted while another edited it.\nA last column, \"channel-conflict\", marks one whose live leaves all name other channels than its current ones.",
		Example: "  coppice conflicts orders --channel crew-1",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		query := url.Values{"limit": {"1000"}, "channel": {channel}}
		for {
			var page struct {
				Rows []conflictRow `json:"rows"`
				Next string        `json:"next"`
			}
			if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_conflicts")+"?"+query.Encode(), nil, &page); err != nil {
				return err
			}
			for _, row := range page.Rows {
				err := g.printResult(g.command, row, func(w io.Writer) {
					columns := []string{quoteIfNeeded(row.ID), quoteIfNeeded(row.Winner), quoteIfNeeded(strings.Join(row.Conflicts, ","))}
					if row.DeleteConflict {
						columns = append(columns, "delete-conflict")
					}
					if row.ChannelConflict {
						columns = append(columns, "channel-conflict")
					}
					fmt.Fprintln(w, strings.Join(columns, "\t"))
				})
				if err != nil {
					return err
				}
			}
			if page.Next == "" {
				return nil
			}
			query.Set("after", page.Next)
		}
	})
	command.Flags().StringVar(&channel, "channel", "", "list only the documents of this channel")
	return command
}

func newResolveCommand(g *globalOptions) *cobra.Command {
	var keep string
	var discard []string
	var discardAll, discardAttachments bool
	command := g.newClientCommand(&cobra.Command{
		Use:     "resolve DATABASE ID [JSON|-] --keep REVISION --discard REVISIONS",
		GroupID: groupDocuments,
		Short:   "End a conflict: extend one leaf and delete the others, atomically",
		Long: `Extend the --keep leaf with the merged JSON, or else with its own content, and delete the --discard leaves.
If the document has any other live leaf, nothing is written and the exit code is 4.
The same holds for a delete conflict, unless --discard also has the deleted leaves that 'coppice tree' shows.
To drop an edit that conflicts only with a deletion, delete the document.

The new revision has the attachments of every leaf. Of two with one name and different content,
the kept leaf's keeps the name and the other is renamed, as in pump-1a2b3c4d.jpg.`,
		Example: `  coppice resolve orders order-1 --keep 65-c2f0... --discard 900-a71b...
  coppice resolve orders order-1 - --keep 900-a71b... --discard-all < merged.json`,
		Args: validateDocumentArguments(3),
	}, func(ctx context.Context, c *client.Client, arguments []string) (err error) {
		database, id := arguments[0], arguments[1]
		request := struct {
			Leaves   []string       `json:"leaves"`
			Keep     string         `json:"keep"`
			Document jsontext.Value `json:"doc,omitzero"`
			// False is sent too. A server of 0.1.0, which would discard attachments, refuses this member.
			DiscardAttachments bool `json:"discard_attachments"`
		}{Leaves: append(discard, keep), Keep: keep, DiscardAttachments: discardAttachments}
		if len(arguments) > 2 {
			if request.Document, err = readBodyArgument(g.command, arguments[2]); err != nil {
				return err
			}
			if err := request.Document.Format(); err != nil {
				return newExitError(exitUsage, "merged document: %w", err)
			}
		}
		var current struct {
			Winner     string   `json:"_rev"`
			Conflicts  []string `json:"_conflicts"`
			Tombstones []string `json:"_deleted_conflicts"`
		}
		if discardAll {
			if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(database, id)+"?conflicts=true&deleted_conflicts=true", nil, &current); err != nil {
				return err
			}
			request.Leaves = append([]string{current.Winner}, current.Conflicts...)
		}
		var result client.WriteResult
		err = c.DoJSON(ctx, http.MethodPost, client.JoinPath(database, "_resolve", id), request, &result)
		if remote.GetStatusCode(err) == http.StatusConflict && len(current.Tombstones) > 0 {
			// Only a delete conflict needs them.
			request.Leaves = append(request.Leaves, current.Tombstones...)
			err = c.DoJSON(ctx, http.MethodPost, client.JoinPath(database, "_resolve", id), request, &result)
		}
		return g.printRevision(id, result.Revision, err)
	})
	command.Flags().StringVar(&keep, "keep", "", "leaf `revision` to extend")
	command.Flags().StringSliceVar(&discard, "discard", nil, "every other live leaf `revision`, and in a delete conflict every deleted one")
	command.Flags().BoolVar(&discardAll, "discard-all", false, "discard all other leaves and override all deletions, including any that you have not seen")
	command.Flags().BoolVar(&discardAttachments, "discard-attachments", false, "keep only the attachments of the merged JSON, or else of the --keep leaf")
	_ = command.MarkFlagRequired("keep") // fails only for an undeclared flag
	command.MarkFlagsOneRequired("discard", "discard-all")
	command.MarkFlagsMutuallyExclusive("discard", "discard-all")
	return command
}
