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

// Bounds of the records that one commit of a build covers. Writers wait for that commit.
const (
	buildPageCount = 1024
	buildPageBytes = 2 << 20
)

const recordsPerBuildWorker = 256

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
		var headers []layout.Header
		byteCount := 0
		if err := r.scanRecords(bounds, func(id string, h *layout.Header) error {
			if len(headers) == buildPageCount || byteCount >= buildPageBytes {
				nextRecordKey = d.space.AppendRecordKey(nil, h.LocalityKey, h.Sequence)
				return kv.ErrStopIteration
			}
			h.Payload, h.Channels, byteCount = bytes.Clone(h.Payload), bytes.Clone(h.Channels), byteCount+len(h.Payload)
			headers, entries = append(headers, *h), append(entries, indexEntry{id: id})
			return nil
		}); err != nil {
			return err
		}
		_, err := r.runParallel(len(headers), len(headers)/recordsPerBuildWorker, func(worker *reader, number int) error {
			return worker.fillIndexEntry(&entries[number], &headers[number], stored.Definition)
		})
		return err
	})
	return slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.key == nil }), nextRecordKey, err
}

// fillIndexEntry sets the key and the value of entry, unless definition omits its document.
func (r *reader) fillIndexEntry(entry *indexEntry, h *layout.Header, definition *index.Definition) error {
	state, err := r.loadQueryableState(entry.id, h)
	if state == nil {
		return err
	}
	text, err := r.appendWinnerJSON(make([]byte, 0, len(h.Payload)), entry.id, h, state.Winner())
	if values := definition.FindValues(text); values != nil {
		entry.key, entry.value = r.database.appendIndexKey(nil, definition, values, entry.id), appendIndexValue(nil, entry.id, h)
	}
	return r.database.noteReadError(entry.id, err)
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
