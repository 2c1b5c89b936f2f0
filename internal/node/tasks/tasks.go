// Package tasks describes running links and ad hoc replications, as /_active_tasks lists them.
package tasks

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Task describes a running replication or link, without credentials. For a link, the documents read
// and written are those pulled; the pending changes and the failures cover both directions.
type Task struct {
	Result `json:",embed"`
	// Type is "replication" for an ad hoc replication and "sync" for a link.
	Type       string `json:"type"`
	Source     string `json:"source"`
	Target     string `json:"target"`
	Continuous bool   `json:"continuous"`
	// ChangesPending is nil while it is unknown, as for a source that is unreachable.
	ChangesPending *int64 `json:"changes_pending"`
	StartedOn      int64  `json:"started_on,omitzero"`
	UpdatedOn      int64  `json:"updated_on,omitzero"`
	Error          string `json:"error,omitempty"`

	// Backlogs holds one term of ChangesPending for each transfer of the task.
	Backlogs []Backlog `json:"-"`
}

// Backlog is what one transfer has yet to copy. The zero value is an unknown amount.
type Backlog struct {
	// RemoteCount is set if a remote source has told how many changes remain.
	RemoteCount *int64
	// Source is set for a local source, whose feed grows whether or not the target is reachable.
	Source   *store.Handle
	Channels []string
	Ledger   uploads.Ledger
}

// CountPendingChanges sets ChangesPending from Backlogs.
func (t *Task) CountPendingChanges() { t.ChangesPending = sumBacklogs(t.Backlogs) }

func sumBacklogs(backlogs []Backlog) *int64 {
	var total int64
	for _, b := range backlogs {
		switch {
		case b.RemoteCount != nil:
			total += *b.RemoteCount
		case b.Source == nil:
			return nil
		default:
			backlog, err := b.Ledger.MeasureBacklog(b.Source, b.Channels)
			if err != nil {
				return nil
			}
			total += int64(backlog.Count)
		}
	}
	if len(backlogs) == 0 {
		return nil
	}
	return &total
}

// CountUnpulled returns the documents that a pull is known to lack.
func CountUnpulled(pull replicate.Direction) *int64 {
	return new(max(pull.Total-pull.Done, int64(pull.DeferredCount)))
}

// RecordDirection replaces the counts and the refusals with those of direction.
func (t *Task) RecordDirection(direction replicate.Direction) {
	t.DocumentsRead, t.DocumentsWritten, t.WriteFailures, t.Deferred = direction.Done, direction.Changed, 0, nil
	t.AddRefusals(direction)
}

// AddRefusals adds the refusals of direction.
func (t *Task) AddRefusals(direction replicate.Direction) {
	listed, count := direction.ListRefusals()
	t.Deferred, t.WriteFailures = append(t.Deferred, listed...), t.WriteFailures+int64(count)
}

// RecordFailure forgets the backlog of a remote source, which may grow unseen.
func (t *Task) RecordFailure(message string) {
	t.Error = message
	if slices.ContainsFunc(t.Backlogs, func(b Backlog) bool { return b.Source == nil }) {
		t.Backlogs = nil
	}
}

// Result describes a finished one-shot replication or a started continuous one.
type Result struct {
	ID               string               `json:"replication_id"`
	DocumentsRead    int64                `json:"docs_read"`
	DocumentsWritten int64                `json:"docs_written"`
	WriteFailures    int64                `json:"doc_write_failures"`
	Deferred         []replicate.Deferral `json:"set_aside,omitempty"`
	// Warnings names what was accepted but has no effect.
	Warnings []string `json:"warnings,omitempty"`
}

// ListWarnings names the content of database that has no effect.
func ListWarnings(database *store.Database) []string {
	warnings, err := edit.ListValidationWarnings(database.WithAccess(store.FullAccess))
	defined, indexError := database.ListIndexes()
	for _, named := range defined {
		if named.ParseError != nil {
			warnings = append(warnings, fmt.Sprintf("queries that name the partial index %q of %q are refused: %v", named.Name, named.DesignID, named.ParseError))
		}
	}
	if err = cmp.Or(err, indexError); err != nil {
		warnings = append(warnings, fmt.Sprintf("the design documents cannot be read: %v", err))
	}
	return warnings
}
