package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/server"
	"github.com/portmere/coppice/internal/store"
)

const pollInterval = 100 * time.Millisecond

func newBackupCommand(g *globalOptions) *cobra.Command {
	var hasReferences bool
	command := g.newClientCommand(&cobra.Command{
		Use:     "backup FILE",
		GroupID: groupOperate,
		Short:   "Save a consistent copy of a running node",
		Long: `Save every database of a running node, with attachments, links and users, as of one instant.
FILE must not exist, and appears only when it is complete. "-" is standard output.`,
		Example: "  coppice backup hub-1.backup --config /etc/coppice/coppice.toml\n  coppice backup - | zstd > hub-1.backup.zst",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var byteCount int64
		path, holdName, backupID := "/_backup", "", ""
		if hasReferences {
			path += "?object_references=true"
		}
		err := writeOutput(g.command, arguments[0], func(w io.Writer) error {
			response, err := c.Do(ctx, http.MethodGet, path, "", nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			holdName, backupID = response.Header.Get(httpapi.HoldHeader), response.Header.Get(httpapi.BackupHeader)
			// A proxy may answer in place of the server, or hide that the response was aborted.
			counter := &countingWriter{Writer: w}
			err = store.VerifyBackup(io.TeeReader(response.Body, counter))
			if byteCount = counter.byteCount; err != nil && counter.err == nil {
				return fmt.Errorf("%w after %d bytes: %w", errIncompleteResponse, byteCount, err)
			}
			return counter.err
		})
		if err != nil {
			return explainIncompleteResponse(ctx, c, err)
		}
		warnOfLostData(ctx, c, g.command.ErrOrStderr())
		// The file is valid without the confirmation, which a server of 0.4.0 does not take.
		if backupID != "" {
			if err := c.DoJSON(ctx, http.MethodPut, client.JoinPath("_backup", backupID), nil, nil); err != nil {
				g.command.PrintErrf("coppice: warning: the node has not recorded this backup, so drops wait for the next one: %v\n", err)
			}
		}
		result := map[string]any{"file": arguments[0], "bytes": byteCount}
		if holdName != "" {
			result["hold"] = holdName
			g.command.PrintErrf("coppice: the bucket keeps this backup's objects until 'coppice objects release %s'\n", holdName)
		}
		if arguments[0] == "-" {
			return nil
		}
		return g.printResult(g.command, result, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s to %s.\n", formatBytes(byteCount), arguments[0])
		})
	})
	command.Flags().BoolVar(&hasReferences, "object-references", false, "refer to the attachments in object storage and hold them there, instead of copying them")
	return command
}

// newOfflineCommand completes command with the flags that select a data directory and a RunE that calls run.
func (g *globalOptions) newOfflineCommand(command *cobra.Command, run func(options store.Options, arguments []string) error) *cobra.Command {
	config.AddFlags(command.Flags(), "data", "object_storage")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := g.loadConfig()
		if err != nil {
			return err
		}
		if err := settings.ValidateObjectStorage(); err != nil {
			return err
		}
		objects, err := settings.ObjectStorage.NewClient()
		if err != nil {
			return err
		}
		// No offline command runs maintenance, so the profile selects only memory and the disk reserve.
		profile := store.ProfileDepot
		if g.hasConfigFile() {
			profile = node.GetProfile(node.Role(settings.GetNodeRole()))
		}
		err = run(store.Options{Directory: settings.Data, Profile: profile, Objects: objects, ObserveMigration: g.reportMigration}, arguments)
		switch {
		case err != nil && g.command.Context().Err() != nil:
			return g.command.Context().Err()
		case errors.Is(err, store.ErrNoStore):
			return &exitError{exitNotFound, err}
		case errors.Is(err, store.ErrCorruption):
			return &exitError{exitCorruption, err}
		case errors.Is(err, blob.ErrUnavailable):
			return &exitError{exitUnavailable, err}
		case errors.Is(err, store.ErrInvalidArgument):
			return &exitError{exitUsage, err}
		}
		return err
	}
	return command
}

func newRestoreCommand(g *globalOptions) *cobra.Command {
	var detaches bool
	command := g.newOfflineCommand(&cobra.Command{
		Use:     "restore FILE",
		GroupID: groupOperate,
		Short:   "Create a data directory from a backup",
		Long: `Restore a backup into a data directory that is absent or empty. "-" is standard input.
A restored node joins its upstreams and peers when it starts, and answers 503 until it has caught up.
To inspect old data instead, pass --detach.`,
		Example: "  coppice restore hub-1.backup --data /var/lib/coppice\n  coppice restore hub-1.backup --data ./last-week --detach",
		Args:    cobra.ExactArgs(1),
	}, func(options store.Options, arguments []string) error {
		input, err := openInput(g.command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		defer context.AfterFunc(g.command.Context(), func() { input.Close() })()
		// The log tells of a backup that is too old, and of objects that the bucket lacks.
		options.RestoresDetached, options.Logger = detaches, server.NewLogger(config.Log{Level: "error"}, g.command.ErrOrStderr())
		if file, isFile := input.(*os.File); isFile {
			info, err := file.Stat()
			if err != nil {
				return err
			}
			options.BackupFileTime = info.ModTime()
		}
		if err := store.Restore(input, options); err != nil {
			return fmt.Errorf("restore into %s: %w", options.Directory, err)
		}
		return g.printResult(g.command, map[string]string{"data": options.Directory}, func(w io.Writer) {
			fmt.Fprintf(w, "Restored into %s.\n", options.Directory)
			if !detaches {
				fmt.Fprintln(w, "It syncs with its links when it starts. To inspect old data, restore with --detach.")
			}
		})
	})
	command.Flags().BoolVar(&detaches, "detach", false, "make a copy for inspection, which has no links and refuses to sync")
	return command
}

func newCheckCommand(g *globalOptions) *cobra.Command {
	return g.newOfflineCommand(&cobra.Command{
		Use:     "check",
		GroupID: groupOperate,
		Short:   "Verify the data directory of a stopped node",
		Long:    "Verify every file, index and attachment of a stopped node, and change nothing. The exit code is 7 if any is damaged.",
		Example: "  coppice check --data /var/lib/coppice",
		Args:    cobra.NoArgs,
	}, func(options store.Options, _ []string) error {
		report, err := store.Check(options)
		if err == nil {
			err = auth.CheckSecrets(options.Directory)
		}
		if errors.Is(err, auth.ErrDamagedSecrets) {
			report.Problems = append(report.Problems, err.Error())
		} else if err != nil {
			return fmt.Errorf("check %s: %w", options.Directory, err)
		}
		err = g.printResult(g.command, report, func(w io.Writer) {
			for _, problem := range report.Problems {
				fmt.Fprintln(w, quoteIfNeeded(problem))
			}
			fmt.Fprintf(w, "Checked %d databases, %d documents and %d attachments: %d problems.\n",
				report.DatabaseCount, report.DocumentCount, report.BlobCount, len(report.Problems))
		})
		if err == nil && len(report.Problems) > 0 {
			return fmt.Errorf("check %s: %w; 'coppice repair' keeps all that is readable", options.Directory, store.ErrCorruption)
		}
		return err
	})
}

func newCompactCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "compact DATABASE",
		GroupID: groupOperate,
		Short:   "Reclaim disk space on a running node, and wait for it",
		Example: "  coppice compact orders",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := c.DoJSON(ctx, http.MethodPost, client.JoinPath(arguments[0], "_compact"), nil, nil); err != nil {
			return err
		}
		for {
			info, err := getDatabaseInfo(ctx, c, arguments[0])
			if err != nil {
				return err
			}
			if !info.CompactRunning && info.CompactError != "" {
				return fmt.Errorf("the compaction of %s failed: %s", arguments[0], quoteIfNeeded(info.CompactError))
			}
			if !info.CompactRunning {
				return g.printResult(g.command, map[string]any{"database": arguments[0], "disk_bytes": info.Sizes.File}, func(w io.Writer) {
					fmt.Fprintf(w, "Compacted %s; it uses %s.\n", arguments[0], formatBytes(info.Sizes.File))
				})
			}
			time.Sleep(pollInterval)
		}
	})
}

func newOverrideRecoveryCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "override-recovery DATABASE",
		GroupID: groupOperate,
		Short:   "Make a node serve before it has caught up or has a witness",
		Long: `Make a database answer clients although it has not caught up from its upstreams or peers.
Clients may read stale documents, and their edits to those become explicit conflicts.`,
		Example: "  coppice override-recovery orders",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := c.DoJSON(ctx, http.MethodPost, client.JoinPath(arguments[0], "_override_recovery"), nil, nil); err != nil {
			return err
		}
		return g.printResult(g.command, map[string]string{"database": arguments[0]}, func(io.Writer) {})
	})
}

func (g *globalOptions) reportMigration(formatVersion int) {
	g.command.PrintErrf("coppice: migrated the data directory to format %d; earlier versions of Coppice cannot open it\n", formatVersion)
}
