package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/dump"
)

type importResult struct {
	Imported int `json:"imported"`
	Refused  int `json:"refused"`
	// Unchanged, Edited and WithoutHistory are parts of Imported.
	Unchanged      int `json:"unchanged,omitzero"`
	Edited         int `json:"edited,omitzero"`
	WithoutHistory int `json:"without_history,omitzero"`
	Omitted        int `json:"omitted,omitzero"`
	Superseded     int `json:"superseded,omitzero"`
}

func newImportCommand(g *globalOptions) *cobra.Command {
	var mayBeEdited, isUnedited bool
	command := g.newClientCommand(&cobra.Command{
		Use:     "import DATABASE [FILE]",
		GroupID: groupDocuments,
		Short:   "Write documents from JSON Lines, or from a CouchDB or PouchDB export",
		Long: `Write the documents in FILE or standard input into an existing database. The input is JSON Lines,
an array, the output of couchbackup or pouchdb-dump, or a body of _all_docs, _changes, _find,
_bulk_get or _bulk_docs.

A document that is new to the database keeps its _rev, unless it was edited after "coppice export".
Otherwise _rev names the revision that it replaces, unless the content is the same. A document
with _revisions is merged as a replicated revision. One without _id gets a generated id.

Replication discards new content under a revision id that it has superseded. So if a document of
another tool's export cannot be verified against its _rev, you must pass --edited or --unedited.

A file is validated first, so invalid input changes nothing. A stream is written up to invalid
input; without --unedited, it is first copied to the temporary directory.
Documents that the server refuses are reported, and the others are written.`,
		Example: `  coppice import orders orders.jsonl
  coppice import orders all-docs.json --unedited
  couchbackup --db orders --attachments | coppice import orders --unedited
  coppice export orders --history --config old.toml | coppice import orders --config new.toml`,
		Args: validateDatabaseArguments(1, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		input, err := openInput(g.command, getArgument(arguments, 1))
		if err != nil {
			return err
		}
		defer input.Close()
		if mayBeEdited && isUnedited {
			return newExitError(exitUsage, "--edited and --unedited exclude each other")
		}
		writer := &importWriter{client: c, database: arguments[0], diagnostics: g.command.ErrOrStderr(), mayBeEdited: mayBeEdited, isUnedited: isUnedited}
		var summary dump.Summary
		export, release, err := writer.prepareInput(ctx, input, &summary)
		defer release()
		if err != nil {
			return fmt.Errorf("%w; nothing was imported", err)
		}
		err = readImport(ctx, dump.ReadLatest, export, &summary, func(record dump.Record) error {
			if record.Retention == nil {
				return writer.add(ctx, record, summary.IsReplicated)
			}
			return writer.writeRetention(ctx, record)
		})
		if err := errors.Join(err, writer.finish(ctx)); err != nil {
			return fmt.Errorf("%w; %d documents were imported", err, writer.result.Imported)
		}
		result := writer.result
		result.Omitted, result.Superseded = summary.OmittedCount, summary.SupersededCount
		err = g.printResult(g.command, result, result.printText)
		if err == nil && result.Refused > 0 {
			return newExitError(writer.exitCode, "%d documents were refused", result.Refused)
		}
		return err
	})
	command.Flags().BoolVar(&mayBeEdited, "edited", false, "give a new revision to each document that cannot be verified against its _rev")
	command.Flags().BoolVar(&isUnedited, "unedited", false, "keep the _rev of each document that cannot be verified against it")
	return command
}

func (r importResult) printText(w io.Writer) {
	fmt.Fprintf(w, "Imported %d documents.\n", r.Imported)
	if r.Unchanged > 0 {
		fmt.Fprintf(w, "%d of them were already stored with the same content.\n", r.Unchanged)
	}
	if r.Edited > 0 {
		fmt.Fprintf(w, "%d of them were edited after the export, and have a new revision.\n", r.Edited)
	}
	if r.WithoutHistory > 0 {
		fmt.Fprintf(w, "%d of them have no _revisions, so an older revision on a device will conflict with them.\n", r.WithoutHistory)
	}
	if r.Superseded > 0 {
		fmt.Fprintf(w, "Skipped %d rows of _changes that a later row supersedes.\n", r.Superseded)
	}
	if r.Omitted > 0 {
		fmt.Fprintf(w, "The input names %d other revisions, such as conflicts, without their content. They were not imported.\n", r.Omitted)
	}
}

// dumpReader is dump.Read or dump.ReadLatest.
type dumpReader func(io.Reader, *dump.Summary, func(dump.Record) error) error

func readImport(ctx context.Context, read dumpReader, input io.Reader, summary *dump.Summary, visit func(dump.Record) error) error {
	err := read(config.NewTextReader(input), summary, func(record dump.Record) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return visit(record)
	})
	if errors.As(err, new(*dump.Error)) {
		return &exitError{exitUsage, err}
	}
	return err
}
