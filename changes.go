package coppice

import (
	"context"
	"errors"
	"iter"

	"github.com/portmere/coppice/internal/store"
)

// Change is the latest change of one document, made locally or by a sync.
type Change struct {
	// Sequence is the position after this change, for a later call of [DB.Changes] or [DB.Watch].
	// It increases along the feed, not by 1, and means nothing on another node.
	Sequence uint64
	ID       string
	// Revision is the winner, or "" if Removed is set.
	Revision string
	// Deleted tells that every leaf is a tombstone.
	Deleted bool
	// Removed tells that the document left this device's channels and reads as missing here.
	// It still exists on the servers.
	Removed bool
}

// Changes iterates over the documents changed after the sequence number since, oldest
// first, and ends at the present. Zero starts at the beginning, and so does a sequence that the
// database may have lost, as in a restore. An error ends the iteration.
func (db *DB) Changes(since uint64) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		cursor := since
		iteratePages(yield, func() ([]Change, bool, error) {
			handle, err := db.getHandle()
			if err == nil {
				err = handle.CheckListing()
			}
			if err != nil {
				return nil, true, err
			}
			return db.readChanges(&cursor)
		})
	}
}

// Watch is like [DB.Changes], but waits for further changes, and for a catch-up if the next
// change may be out of date. It ends with an error, such as that of ctx or [ErrClosed].
func (db *DB) Watch(ctx context.Context, since uint64) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		cursor := since
		iteratePages(yield, func() (changes []Change, _ bool, err error) {
			err = db.readOrWait(ctx, func() (hasResult bool, err error) {
				var isAtEnd bool
				changes, isAtEnd, err = db.readChanges(&cursor)
				return !isAtEnd || len(changes) > 0, err
			})
			return changes, false, err
		})
	}
}

// readOrWait calls read. If that has no result, or the database is not ready, it waits for a reason to read again.
func (db *DB) readOrWait(ctx context.Context, read func() (hasResult bool, err error)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	database, err := db.node.Store().Database(db.name)
	if err != nil {
		return err
	}
	watcher := database.Watch(nil) // before the read, so that no later change is missed
	defer watcher.Close()
	readinessChanged := db.node.WatchReadiness()
	hasResult, err := read()
	if errors.Is(err, ErrNotReady) {
		err = nil
	}
	if err == nil && !hasResult {
		select {
		case <-watcher.C:
		case <-readinessChanged:
		case <-ctx.Done():
		case <-database.Closed():
		}
	}
	return err
}

// readChanges reads one page and advances cursor past it.
func (db *DB) readChanges(cursor *uint64) (changes []Change, isAtEnd bool, err error) {
	handle, err := db.getHandle()
	if err != nil {
		return nil, true, err
	}
	codec := newSequenceCodec(handle.Database())
	since, after := *cursor, codec.decodeSequence(*cursor)
	page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: after}}, Limit: pageSize})
	if err != nil {
		return nil, true, err
	}
	*cursor = codec.encodeSequence(page.Through)
	changes = make([]Change, len(page.Entries))
	for index, entry := range page.Entries {
		changes[index] = Change{Sequence: codec.encodeSequence(entry.Sequence), ID: entry.ID, Removed: entry.Dropped}
		if !entry.Dropped {
			changes[index].Revision, changes[index].Deleted = entry.Winner.String(), entry.Deleted
		}
	}
	// A decrease is the caller's only sign that the feed has started again.
	if isRestarted := since > 0 && after == 0; isRestarted && len(changes) > 0 && changes[0].Sequence >= since {
		changes[0].Sequence = 0
	} else if isRestarted && len(changes) == 0 && page.Complete {
		*cursor = since
	}
	return changes, page.Complete, nil
}
