package httpapi

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	scanPageLength = 1024
	// entriesPerLookup is the number of feed entries that cost as much to scan as one read by id.
	entriesPerLookup = 16
)

// appendAvailableRows appends rows until the end of the feed or the limit. The limit counts rows
// after filtering, because a short page ends a one-shot replication.
func (f *changesFeed) appendAvailableRows(ctx context.Context) error {
	for {
		f.translations = f.codec.listTranslations()
		page, err := f.readPage()
		if err != nil {
			return err
		}
		f.raiseHighWatermark(page.HighWatermark)
		consumedCount, err := f.appendPage(&page)
		if err != nil {
			return err
		}
		if consumedCount > 0 {
			f.position = page.Entries[consumedCount-1].Sequence
		}
		f.complete = false
		if consumedCount < len(page.Entries) {
			return nil
		}
		f.complete = page.Complete
		if !f.options.descending {
			f.position = max(f.position, page.Through)
		} else if !page.Complete {
			f.position = page.Through
		}
		if page.Complete && f.isRewindDue() {
			f.position, f.suffix, f.complete = f.codec.TakeRewind(f.position), "", false
		} else if page.Complete || f.rowCount == f.options.limit {
			return nil
		}
		if err := cmp.Or(ctx.Err(), f.flushDuringScan()); err != nil {
			return err
		}
	}
}

// raiseHighWatermark makes each later token invalid after a restore that has lost sequence.
func (f *changesFeed) raiseHighWatermark(sequence uint64) {
	if f.suffix == "" || sequence > f.highWatermark {
		f.highWatermark, f.suffix = sequence, f.codec.formatSuffix(sequence)
	}
}

// isRewindDue applies at the end of the feed. A normal feed with rows ends there, so that a reader who alternates between servers gets a short page.
func (f *changesFeed) isRewindDue() bool {
	return f.codec.PeekRewind(f.position) < f.position && !f.options.descending && f.rowCount < f.options.limit && (f.rowCount == 0 || f.isLive())
}

// appendPage is appendEntries for page. If it ends the feed, the tokens from its last entry on have translations.
func (f *changesFeed) appendPage(page *store.Page) (consumedCount int, err error) {
	if len(f.translations) == 0 || !page.Complete || f.options.descending {
		return f.appendEntries(page.Entries)
	}
	lastIndex := max(0, len(page.Entries)-1)
	if consumedCount, err = f.appendEntries(page.Entries[:lastIndex]); err != nil || len(page.Entries) > 0 && f.rowCount == f.options.limit {
		return consumedCount, err
	}
	isFiltered := !f.access.ReadAll || f.options.channels != nil || f.options.selector != nil || !f.isOrderIndependent()
	// The documents of the rows may be newer than the page.
	f.codec.Translate(f.translations, f.handle.Database().DurableSequence(), isFiltered)
	f.suffix = f.codec.formatSuffix(f.highWatermark)
	lastCount, err := f.appendEntries(page.Entries[lastIndex:])
	return consumedCount + lastCount, err
}

func (f *changesFeed) readPage() (store.Page, error) {
	options := &f.options
	if options.documentIDs != nil && options.channels == nil && !options.descending && !options.removals &&
		f.handle.Database().DurableSequence()-f.position > entriesPerLookup*uint64(len(options.documentIDs)) {
		return f.lookUpDocumentIDs()
	}
	scan := store.ScanOptions{Limit: scanPageLength, Descending: options.descending}
	if options.documentIDs == nil && options.selector == nil && !options.designOnly {
		// One extra entry tells whether the limit is also the end of the feed.
		scan.Limit = min(scanPageLength-1, options.limit-f.rowCount) + 1
	}
	after := f.position
	if options.descending {
		scan.Before, after = f.position, 0
	}
	if options.channels == nil {
		scan.Cursors = []store.Cursor{{After: after}}
	}
	for _, channel := range options.channels {
		scan.Cursors = append(scan.Cursors, store.Cursor{Channel: channel, After: after})
	}
	return f.handle.Scan(scan)
}

// lookUpDocumentIDs builds the rest of a _doc_ids feed without a scan. A document that changes during
// the lookup is reported at the sequence where the lookup began, and again by the next page.
func (f *changesFeed) lookUpDocumentIDs() (store.Page, error) {
	page := store.Page{Through: f.handle.Database().DurableSequence(), Complete: true}
	ids := slices.Sorted(maps.Keys(f.options.documentIDs))
	err := f.viewDocuments(ids, func(index int, d *store.Document) error {
		if d != nil && d.Sequence > f.position {
			winner := d.State.Winner()
			page.Entries = append(page.Entries, store.Entry{
				ID: ids[index], Sequence: d.Sequence, Winner: winner.ID, Deleted: winner.Deleted, LeafCount: d.State.LeafCount(),
			})
		}
		return nil
	})
	slices.SortFunc(page.Entries, func(a, b store.Entry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for index := range page.Entries {
		page.Entries[index].Sequence = min(page.Entries[index].Sequence, page.Through)
	}
	page.HighWatermark = f.handle.Database().DurableSequence()
	return page, err
}

func (f *changesFeed) isSelected(entry *store.Entry) bool {
	return (f.options.documentIDs == nil || f.options.documentIDs[entry.ID]) &&
		(!f.options.designOnly || document.IsDesignID(entry.ID))
}

func (f *changesFeed) needsDocument(entry *store.Entry) bool {
	return !entry.Departed && f.isSelected(entry) &&
		(f.options.includeDocuments || f.options.selector != nil || f.options.allLeaves && (entry.LeafCount > 1 || f.handle.Database().MayLackContent(entry.ID)))
}

// appendEntries appends the rows of entries up to the limit, and returns the number of entries consumed.
func (f *changesFeed) appendEntries(entries []store.Entry) (consumedCount int, err error) {
	for consumedCount < len(entries) && f.rowCount < f.options.limit {
		remaining := entries[consumedCount:]
		var ids []string
		for len(ids) < min(len(remaining), f.options.limit-f.rowCount) && f.needsDocument(&remaining[len(ids)]) {
			ids = append(ids, remaining[len(ids)].ID)
		}
		if len(ids) == 0 {
			f.appendEntryRow(&remaining[0])
			consumedCount++
			continue
		}
		err := f.viewDocuments(ids, func(index int, d *store.Document) error {
			return f.appendDocumentRow(remaining[index].Sequence, d)
		})
		if err != nil {
			return 0, err
		}
		consumedCount += len(ids)
	}
	return consumedCount, nil
}

// beginOwnRow is beginRow for a row from this server's store.
func (f *changesFeed) beginOwnRow(sequence uint64) {
	if f.rowCount == 0 && !f.isOrderIndependent() {
		f.codec.RequireRewinds(f.translations, f.server.node.SelectRewindScope(f.handle.Database()))
		f.suffix = f.codec.formatSuffix(f.highWatermark)
	}
	f.beginRow(sequence)
}

// appendEntryRow appends a row from the index alone. A document that has left the reader's channels
// has no row by default: a stock replicator would request it and abort on the miss.
func (f *changesFeed) appendEntryRow(entry *store.Entry) {
	if !f.isSelected(entry) || entry.Departed && !f.options.removals {
		return
	}
	f.beginOwnRow(entry.Sequence)
	f.buffer = document.AppendString(f.buffer, entry.ID)
	if entry.Departed {
		f.appendText(`,"changes":[],"removed":true`)
	} else {
		f.appendRevisions(entry.ID, []revtree.RevisionID{entry.Winner}, entry.Deleted)
	}
	f.endRow(entry.Sequence)
}

func (f *changesFeed) appendRevisions(id string, revisions []revtree.RevisionID, deleted bool) {
	f.recordListedLeaves(id, revisions)
	f.appendText(`,"changes":[`)
	for index, revision := range revisions {
		f.appendSeparator(index)
		f.buffer = append(document.AppendRevision(append(f.buffer, `{"rev":`...), revision), '}')
	}
	f.appendText("]")
	if deleted {
		f.appendText(`,"deleted":true`)
	}
}

// appendDocumentRow appends a row from the current state, which may be newer than sequence.
func (f *changesFeed) appendDocumentRow(sequence uint64, d *store.Document) error {
	// The row, or its omission, rests on a change that the page does not cover.
	if d == nil {
		f.raiseHighWatermark(f.handle.Database().DurableSequence())
	} else {
		f.raiseHighWatermark(d.Sequence)
	}
	if d == nil || f.options.allLeaves && f.handle.Database().IsWithheldFromReplicators(d.ID, d.State) {
		return nil
	}
	winner := d.State.Winner()
	leaves := []*revtree.Leaf{winner}
	if f.options.allLeaves {
		leaves = d.State.Leaves()
	}
	if filter := f.options.selector; filter != nil {
		if isMatch, err := d.MatchSelector(f.request.Context(), filter, leaves); !isMatch {
			return err
		}
	}
	f.beginOwnRow(sequence)
	f.buffer = document.AppendString(f.buffer, d.ID)
	f.appendRevisions(d.ID, listRevisions(leaves), winner.Deleted)
	if f.options.includeDocuments {
		f.appendText(`,"doc":`)
		if err := f.appendDocument(d, winner, &f.options.read); err != nil {
			return err
		}
	}
	f.endRow(sequence)
	return nil
}
