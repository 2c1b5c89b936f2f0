package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/dump"
)

const (
	maxBatchDocuments  = 1000
	maxBatchBytes      = 2 << 20
	maxBatchesInFlight = 4
	// The further leaves of its last document extend a batch up to these sizes, which are within the limits of _bulk_docs.
	maxExtendedBatchDocuments = 10_000
	maxExtendedBatchBytes     = 64 << 20
	// maxBytesInFlight keeps the command well within a server's memory for requests. A larger batch is sent alone.
	maxBytesInFlight = 16 << 20
)

// importWriter sends documents in concurrent batches. Documents with the same id are applied in
// input order, and refusals are reported in input order.
type importWriter struct {
	client      *client.Client
	database    string
	diagnostics io.Writer
	// mayBeEdited and isUnedited are the user's choice for the documents that cannot be verified.
	mayBeEdited, isUnedited bool
	// minGenerations is the result of planRevisions. It is nil if the input was not inspected.
	minGenerations map[revisionKey]uint64
	// inspectEntry, if set, receives each classified entry, and nothing is written.
	inspectEntry func(*importEntry)

	previous revisionKey // of the latest document
	filling  *importBatch
	inFlight []*importBatch // oldest first
	result   importResult
	exitCode int // of the first refusal
}

// add queues record. With isReplicated, its _rev is stored even if it has no _revisions.
func (w *importWriter) add(ctx context.Context, record dump.Record, isReplicated bool) error {
	key := revisionKey{record.ID, record.Revision}
	entry := &importEntry{
		Record:        record,
		mayBeEdited:   w.mayBeEdited,
		isUnplanned:   w.minGenerations == nil,
		minGeneration: w.minGenerations[key],
		isReplicated:  record.HasHistory || isReplicated && !key.Revision.IsZero(),
		isSibling:     key.ID == w.previous.ID && key != w.previous && !key.Revision.IsZero() && !w.previous.Revision.IsZero(),
	}
	w.previous = key
	if w.filling != nil && !w.filling.canAdd(entry) {
		w.launchBatch(ctx)
	}
	for w.mustWaitFor(record) {
		if err := w.collectOldestBatch(); err != nil {
			w.filling = nil
			return err
		}
	}
	if w.filling == nil {
		w.filling = newImportBatch(w.client, w.database)
		w.filling.isDryRun = w.inspectEntry != nil
	}
	w.filling.add(entry)
	return nil
}

// mustWaitFor reports whether a batch in flight must end before record is queued.
func (w *importWriter) mustWaitFor(record dump.Record) bool {
	byteCount := len(record.Text)
	if w.filling != nil {
		byteCount += w.filling.byteCount
	}
	byteCount = max(byteCount, maxBatchBytes)
	for _, b := range w.inFlight {
		if byteCount += b.byteCount; byteCount > maxBytesInFlight || b.ids[record.ID] {
			return true
		}
	}
	return len(w.inFlight) >= maxBatchesInFlight
}

func (w *importWriter) launchBatch(ctx context.Context) {
	b := w.filling
	w.filling, w.inFlight = nil, append(w.inFlight, b)
	go func() { b.result <- b.send(ctx) }()
}

// finish sends the remaining documents and returns the first failure.
func (w *importWriter) finish(ctx context.Context) (err error) {
	if w.filling != nil {
		w.launchBatch(ctx)
	}
	for len(w.inFlight) > 0 {
		if failure := w.collectOldestBatch(); err == nil {
			err = failure
		}
	}
	return err
}

func (w *importWriter) collectOldestBatch() error {
	b := w.inFlight[0]
	w.inFlight = slices.Delete(w.inFlight, 0, 1)
	if err := <-b.result; err != nil {
		return fmt.Errorf("lines %d to %d: %w", b.entries[0].Line, b.entries[len(b.entries)-1].Line, err)
	}
	for _, entry := range b.entries {
		if w.inspectEntry != nil {
			w.inspectEntry(entry)
			continue
		}
		if entry.refusal.Error != "" {
			w.reportRefusal(entry)
			continue
		}
		w.result.Imported++
		if entry.verdict == dump.Edited {
			w.result.Edited++
		}
		if entry.isUnchanged {
			w.result.Unchanged++
		} else if entry.isReplicated && !entry.HasHistory && entry.Revision.Generation() > 1 && (entry.verdict != dump.Edited || entry.Revision.Generation() > 2) {
			w.result.WithoutHistory++
		}
		if entry.hasValidationFunction() {
			fmt.Fprintf(w.diagnostics, "line %d: document %q: validate_doc_update is stored, but Coppice does not run it\n", entry.Line, entry.ID)
		}
	}
	return nil
}

func (w *importWriter) reportRefusal(entry *importEntry) {
	kind, advice, exitCode := entry.refusal.Error, "", exitFailure
	switch kind {
	case "conflict":
		exitCode = exitConflict
		if !entry.Revision.IsZero() {
			advice = " (its _rev is not current here; to merge two databases, export with _revisions)"
		}
	case "forbidden":
		exitCode = exitUnauthorized
	case "missing_stub":
		advice = " (the input lacks its data; export with attachments)"
	}
	fmt.Fprintf(w.diagnostics, "line %d: document %q: %s: %s%s\n", entry.Line, entry.ID, kind, quoteIfNeeded(entry.refusal.Reason), advice)
	w.result.Refused++
	if w.result.Refused == 1 {
		w.exitCode = exitCode
	}
}
