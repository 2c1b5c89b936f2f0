package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
)

func newImportCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "import DATABASE [FILE]",
		GroupID: groupDocuments,
		Short:   "Write documents from JSON Lines",
		Long: `Write one JSON document per line from FILE or standard input into an existing database.

A line without _id gets a generated one. A line with _rev updates that revision, or creates
the document if the database has never held it. A line with _revisions, from export --history,
is merged as a replicated revision.

A file is validated first, so an invalid line changes nothing. A stream stops at an invalid line.
Lines that the server refuses are reported, and the others are written.`,
		Example: "  coppice import orders orders.jsonl\n  coppice export orders --history --config old.toml | coppice import orders --config new.toml",
		Args:    validateDatabaseArguments(1, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		input, err := openInput(g.command, getArgument(arguments, 1))
		if err != nil {
			return err
		}
		defer input.Close()
		if err := validateImportFile(ctx, input); err != nil {
			return fmt.Errorf("%w; nothing was imported", err)
		}
		writer := &importWriter{client: c, database: arguments[0], refusals: g.command.ErrOrStderr()}
		err = scanImportLines(ctx, input, func(line importLine) error { return writer.add(ctx, line) })
		if err := errors.Join(err, writer.finish(ctx)); err != nil {
			return fmt.Errorf("%w; %d documents were imported", err, writer.result.Imported)
		}
		err = g.printResult(g.command, writer.result, func(w io.Writer) { fmt.Fprintf(w, "Imported %d documents.\n", writer.result.Imported) })
		if err == nil && writer.result.Refused > 0 {
			return newExitError(writer.exitCode, "%d lines were refused", writer.result.Refused)
		}
		return err
	})
}

// validateImportFile checks every line if input is a regular file, and rewinds it.
func validateImportFile(ctx context.Context, input io.Reader) error {
	file, ok := input.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	if err := scanImportLines(ctx, file, func(importLine) error { return nil }); err != nil {
		return err
	}
	_, err := file.Seek(0, io.SeekStart)
	return err
}
