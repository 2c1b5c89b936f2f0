package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

type databaseInfo struct {
	IncarnationID  string   `json:"instance_start_time"`
	DocumentCount  int64    `json:"doc_count"`
	ConflictCount  int64    `json:"conflict_count"`
	CompactRunning bool     `json:"compact_running"`
	CompactError   string   `json:"compact_error"`
	Warnings       []string `json:"warnings"`
	Sizes          struct {
		File int64 `json:"file"`
	} `json:"sizes"`
}

func getDatabaseInfo(ctx context.Context, c *client.Client, database string) (info databaseInfo, err error) {
	err = c.DoJSON(ctx, http.MethodGet, client.JoinPath(database), nil, &info)
	return info, err
}

func getSyncStatus(ctx context.Context, c *client.Client, database string) (status node.SyncStatus, err error) {
	err = c.DoJSON(ctx, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
	return status, err
}

type databaseStatus struct {
	Database string `json:"database"`
	// The counts are absent while the database is not ready.
	Documents *int64           `json:"documents,omitzero"`
	Conflicts *int64           `json:"conflicts,omitzero"`
	DiskBytes *int64           `json:"disk_bytes,omitzero"`
	Warnings  []string         `json:"warnings,omitempty"`
	Sync      *node.SyncStatus `json:"sync,omitzero"` // absent without a link
}

func newStatusCommand(g *globalOptions) *cobra.Command {
	var waitTimeout time.Duration
	command := g.newClientCommand(&cobra.Command{
		Use:     "status [DATABASE]",
		GroupID: groupOperate,
		Short:   "Show each database's size, pending edits and sync state",
		Example: "  coppice status --wait 30s\n  coppice status orders --json | jq '.databases[0].sync.pending_edits'",
		Args:    validateDatabaseArguments(0, 1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			return g.waitUntilReady(command.Context(), waitTimeout)
		},
	}, func(ctx context.Context, c *client.Client, databases []string) error {
		if len(databases) == 0 {
			if err := c.DoJSON(ctx, http.MethodGet, "/_all_dbs", nil, &databases); err != nil {
				return err
			}
		}
		var statuses []databaseStatus
		for _, database := range databases {
			status, err := getDatabaseStatus(ctx, c, database)
			if err != nil {
				return fmt.Errorf("database %q: %w", database, err)
			}
			statuses = append(statuses, status)
		}
		var server struct {
			damageStatus
			Auth           *node.AuthStatus          `json:"auth"`
			DiskFull       bool                      `json:"disk_full"`
			ObjectStorage  *node.ObjectStorageStatus `json:"object_storage"`
			AwaitingBackup []string                  `json:"drops_awaiting_backup"`
		}
		if err := c.DoJSON(ctx, http.MethodGet, "/_status", nil, &server); err != nil {
			return err
		}
		result := map[string]any{"url": c.URL(), "databases": statuses, "damage": server.Damage, "auth": server.Auth, "disk_full": server.DiskFull}
		if server.ObjectStorage != nil {
			result["object_storage"] = server.ObjectStorage
		}
		if len(server.AwaitingBackup) > 0 {
			result["drops_awaiting_backup"] = server.AwaitingBackup
		}
		return g.printResult(g.command, result, func(w io.Writer) {
			fmt.Fprintf(w, "Server %s\n", c.URL())
			if server.DiskFull {
				fmt.Fprintln(w, "The disk is full: writes are refused until space is freed.")
			}
			if objects := server.ObjectStorage; objects != nil {
				fmt.Fprintf(w, "Object storage, as uploader %s: %s\n", objects.Uploader, cmp.Or(objects.Error, "available"))
				if objects.UncoveredCount > 0 {
					fmt.Fprintf(w, "%d unused objects wait for a peer or for 'coppice backup'.\n", objects.UncoveredCount)
				}
			}
			for _, database := range server.AwaitingBackup {
				fmt.Fprintf(w, "Drops in %s wait for a backup: nodes keep the reassigned documents that they have edited until 'coppice backup'.\n", database)
			}
			printDamage(w, server.Damage)
			printAuthStatus(w, server.Auth)
			for _, status := range statuses {
				fmt.Fprintf(w, "\nDatabase %s\n", status.Database)
				printTable(w, status.listRows())
			}
		})
	})
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "first wait up to this long, such as 30s, for the node to start and be ready")
	return command
}

func printAuthStatus(w io.Writer, status *node.AuthStatus) {
	if status == nil {
		return
	}
	rows := [][]any{
		{"  server", cmp.Or(status.Server, "none reached yet")},
		{"  lag", (time.Duration(status.LagSeconds) * time.Second).String()},
	}
	if status.Refusal != "" {
		rows = append(rows, []any{"  refusing credentials", status.Refusal})
	}
	fmt.Fprintf(w, "\nRevocations, through the link of %s\n", status.Source)
	printTable(w, rows)
}

// waitUntilReady polls GET /_up while the node is unavailable. A zero timeout skips it.
func (g *globalOptions) waitUntilReady(ctx context.Context, timeout time.Duration) error {
	if timeout <= 0 {
		return nil
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		c, err := g.newClient()
		if err == nil {
			requestContext, cancel := context.WithDeadline(ctx, deadline.Add(time.Second))
			err = c.DoJSON(requestContext, http.MethodGet, "/_up", nil, nil)
			cancel()
			c.CloseIdleConnections()
		}
		if err == nil || ctx.Err() != nil || getExitCode(err) != exitUnavailable || time.Now().After(deadline) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

func getDatabaseStatus(ctx context.Context, c *client.Client, database string) (databaseStatus, error) {
	status := databaseStatus{Database: database}
	if info, err := getDatabaseInfo(ctx, c, database); err == nil {
		status.Documents, status.Conflicts, status.DiskBytes = &info.DocumentCount, &info.ConflictCount, &info.Sizes.File
		status.Warnings = info.Warnings
	} else if remote.GetStatusCode(err) != http.StatusServiceUnavailable {
		return status, err
	}
	err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(database, "_link"), nil, nil)
	if remote.GetStatusCode(err) == http.StatusNotFound {
		return status, nil
	} else if err != nil {
		return status, err
	}
	syncStatus, err := getSyncStatus(ctx, c, database)
	status.Sync = &syncStatus
	return status, err
}

func (d databaseStatus) listRows() (rows [][]any) {
	addRow := func(name string, value any) {
		if value != "" {
			rows = append(rows, []any{"  " + name, value})
		}
	}
	if d.Documents != nil {
		addRow("documents", *d.Documents)
		addRow("conflicts", *d.Conflicts)
		addRow("disk", formatBytes(*d.DiskBytes))
	}
	for _, warning := range d.Warnings {
		addRow("warning", warning)
	}
	s := d.Sync
	if s == nil {
		addRow("sync", "no upstream or peer")
		return rows
	}
	state := "disconnected"
	switch {
	case !s.Online:
		state = "offline"
	case s.Connected && s.CaughtUp:
		state = "caught up"
	case s.Connected:
		state = fmt.Sprintf("%d%%", s.Percent)
	}
	addRow("not ready", s.NotReady)
	addRow("sync", state)
	addRow("server", cmp.Or(s.Server, "none reached yet"))
	addRow("pending edits", s.PendingEdits)
	if s.AwaitingBackupCount > 0 {
		addRow("drops waiting for a backup of the hub", s.AwaitingBackupCount)
	}
	addRow("last complete sync", formatTime(s.LastComplete))
	addRow("last error", s.LastError)
	if a := s.Attachments; a != nil {
		if a.OnDemand {
			addRow("attachments", fmt.Sprintf("on demand, %s of %s", formatBytes(a.StoredBytes), formatBytes(a.BudgetBytes)))
		}
		if a.Paused {
			addRow("attachment transfers", "paused")
		}
		addRow("attachments to download", a.PendingCount)
		addRow("last download error", a.LastError)
	}
	addRow("missing channels", strings.Join(s.Progress.MissingChannels, ", "))
	addRow("granted but not subscribed", strings.Join(s.UnsubscribedChannels, ", "))
	addDocuments := func(name string, entries []replicate.Deferral, count int) {
		for _, entry := range entries {
			addRow(name, entry.ID+": "+entry.Reason)
		}
		if count > len(entries) {
			addRow(name, fmt.Sprintf("%d documents that are not listed", count-len(entries)))
		}
	}
	addDocuments("refused by the server", s.Refused, s.RefusedCount)
	addDocuments("set aside here", s.Deferred, s.DeferredCount)
	return rows
}
