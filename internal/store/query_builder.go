package store

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Bounds of the documents that one commit of a build covers. Writers wait for that commit.
const (
	buildPageCount = 1024
	buildPageBytes = 256 << 10
)

var buildBackoff = backoff.Backoff{Min: time.Second, Max: time.Minute}

// An indexBuilder makes the stored indexes follow their definitions, in a goroutine that ends when they do.
type indexBuilder struct {
	database *Database
	// requestCount is not 0 while the goroutine runs.
	requestCount atomic.Int64
}

func (b *indexBuilder) requestPass() {
	if b.requestCount.Add(1) == 1 {
		go b.runPasses()
	}
}

func (b *indexBuilder) runPasses() {
	d := b.database
	var delay time.Duration
	for {
		requestCount := b.requestCount.Load()
		isComplete, err := b.runStep()
		switch {
		case err != nil:
			d.collector.logFailure("building a query index failed", err)
			delay = buildBackoff.Double(delay)
			select {
			case <-time.After(delay):
			case <-d.Closed():
				return
			}
		case isComplete && b.requestCount.Add(-requestCount) == 0:
			return
		}
	}
}

// runStep adds and removes indexes, and continues one build. Only it changes queryIndexes.stored, so it reads that without the lock.
func (b *indexBuilder) runStep() (isComplete bool, err error) {
	d := b.database
	if err := b.applyDefinitions(); err != nil {
		return false, err
	}
	number := slices.IndexFunc(d.indexes.stored, func(s storedIndex) bool { return !s.isComplete() })
	if number < 0 {
		return true, nil
	}
	return false, b.buildPage(number)
}

func (b *indexBuilder) applyDefinitions() error {
	d := b.database
	defined, err := d.ListIndexes()
	if err != nil {
		return err
	}
	var hasObsolete bool
	if err := d.read(func(r *reader) (err error) {
		_, hasObsolete, err = r.readStoredIndexes()
		return err
	}); err != nil {
		return err
	}
	var kept, added []storedIndex
	removed := slices.Clone(d.indexes.stored)
	for _, named := range defined {
		isSame := func(s storedIndex) bool { return s.ID == named.ID }
		switch number := slices.IndexFunc(removed, isSame); {
		case len(kept)+len(added) == MaxIndexCount || slices.ContainsFunc(kept, isSame) || slices.ContainsFunc(added, isSame):
		case number >= 0 && !hasObsolete:
			kept, removed = append(kept, removed[number]), slices.Delete(removed, number, number+1)
		default:
			added = append(added, storedIndex{named.Definition, d.space.AppendPrefix(nil, layout.KindRecord)})
		}
	}
	if len(added) == 0 && len(removed) == 0 && !hasObsolete {
		return nil
	}
	defer d.lockIndexes(math.MaxInt32)()
	if err := d.commitKeys(func(batch kv.Batch) {
		for _, kind := range []byte{layout.KindIndexState, layout.KindIndexEntry} {
			if bounds := kv.NewPrefixRange(d.space.AppendPrefix(nil, kind)); hasObsolete {
				batch.DeleteRange(bounds.Lower, bounds.Upper)
			}
			for _, stored := range removed {
				bounds := kv.NewPrefixRange(d.space.AppendIndexPrefix(nil, kind, uint64(stored.ID)))
				batch.DeleteRange(bounds.Lower, bounds.Upper)
			}
		}
		for _, stored := range added {
			b.setState(batch, stored)
		}
	}); err != nil {
		return err
	}
	d.indexes.stored = slices.Concat(kept, added)
	return nil
}

func (b *indexBuilder) setState(batch kv.Batch, stored storedIndex) {
	batch.Set(b.database.space.AppendIndexPrefix(nil, layout.KindIndexState, uint64(stored.ID)), stored.encode())
}

type indexEntry struct {
	id         string
	key, value []byte
}

// buildPage reads records without a lock, and then adds the entries of those that no commit has replaced.
// A document that changes during a build gets its entry from that commit.
func (b *indexBuilder) buildPage(number int) error {
	d, stored := b.database, b.database.indexes.stored[number]
	if err := d.checkDocumentWritable(); err != nil {
		return err
	}
	readSequence := d.feed.appliedSequence.Load()
	entries, nextRecordKey, err := b.readEntries(stored)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b indexEntry) int { return bytes.Compare(a.key, b.key) })
	stored.nextRecordKey = nextRecordKey

	defer d.lockIndexes(math.MaxInt32)()
	changedIDs, err := b.listChangedIDs(readSequence)
	if err == nil {
		err = d.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) {
			for _, entry := range entries {
				if !changedIDs[entry.id] {
					batch.Set(entry.key, entry.value)
				}
			}
			b.setState(batch, stored)
		})
	}
	if err == nil {
		d.indexes.stored[number] = stored
	}
	return err
}

func (b *indexBuilder) readEntries(stored storedIndex) (entries []indexEntry, nextRecordKey []byte, err error) {
	d := b.database
	bounds := d.getRecordBounds()
	bounds.Lower = stored.nextRecordKey
	err = d.read(func(r *reader) error {
		var text []byte
		recordCount, byteCount := 0, 0
		return r.scanRecords(bounds, func(id string, h *layout.Header) error {
			if recordCount++; recordCount > buildPageCount || byteCount >= buildPageBytes {
				nextRecordKey = d.space.AppendRecordKey(nil, h.LocalityKey, h.Sequence)
				return kv.ErrStopIteration
			}
			state, err := r.loadQueryableState(id, h)
			if state == nil {
				return err
			}
			if text, err = r.appendWinnerJSON(text[:0], id, h, state.Winner()); err != nil {
				return d.noteReadError(id, err)
			}
			if values := stored.FindValues(text); values != nil {
				entry := indexEntry{id, d.appendIndexKey(nil, stored.Definition, values, id), appendIndexValue(nil, id, h)}
				entries, byteCount = append(entries, entry), byteCount+len(entry.key)
			}
			return nil
		})
	})
	return entries, nextRecordKey, err
}

// listChangedIDs returns the documents that were applied after sequence.
func (b *indexBuilder) listChangedIDs(sequence uint64) (map[string]bool, error) {
	d, ids := b.database, make(map[string]bool)
	return ids, d.read(func(r *reader) error {
		return r.scanChannel("", sequence, func(id []byte, _ *layout.Header) error {
			ids[string(id)] = true
			return nil
		})
	})
}

// IsIndexBuilt reports whether queries read the entries of definition, instead of every document.
func (d *Database) IsIndexBuilt(definition *index.Definition) (isBuilt bool, err error) {
	err = d.read(func(r *reader) (err error) {
		isBuilt, err = r.hasCompleteIndex(definition)
		return err
	})
	return isBuilt, err
}
