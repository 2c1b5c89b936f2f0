package queries

import (
	"bytes"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Bounds of the records that one commit of a build covers. Writers wait for that commit.
const (
	BuildPageCount = 1024
	buildPageBytes = 2 << 20
)

const recordsPerBuildWorker = 256

var buildBackoff = backoff.Backoff{Min: time.Second, Max: time.Minute}

// IsBuilding reports whether the builder is running.
func (x *Indexes) IsBuilding() bool { return x.requestCount.Load() != 0 }

// RequestPass makes the stored indexes follow their definitions, in a goroutine that ends when they do.
func (x *Indexes) RequestPass() {
	if x.requestCount.Add(1) == 1 {
		go x.runPasses()
	}
}

func (x *Indexes) runPasses() {
	var delay time.Duration
	for {
		requestCount := x.requestCount.Load()
		isComplete, err := x.runStep()
		switch {
		case err != nil:
			x.database.LogFailure("building a query index failed", err)
			delay = buildBackoff.Double(delay)
			select {
			case <-time.After(delay):
			case <-x.database.Closed():
				return
			}
		case isComplete && x.requestCount.Add(-requestCount) == 0:
			return
		}
	}
}

// runStep adds and removes indexes, and continues one build. Only it changes x.stored, so it reads that without the lock.
func (x *Indexes) runStep() (isComplete bool, err error) {
	if err := x.applyDefinitions(); err != nil {
		return false, err
	}
	number := slices.IndexFunc(x.stored, func(s storedIndex) bool { return !s.isComplete() })
	if number < 0 {
		return true, nil
	}
	return false, x.buildPage(number)
}

func (x *Indexes) applyDefinitions() error {
	defined, err := x.database.ListIndexes()
	if err != nil {
		return err
	}
	var hasObsolete bool
	if err := x.database.Read(func(r Reader) (err error) {
		_, hasObsolete, err = readStoredIndexes(r)
		return err
	}); err != nil {
		return err
	}
	var kept, added []storedIndex
	removed := slices.Clone(x.stored)
	for _, named := range defined {
		isSame := func(s storedIndex) bool { return s.ID == named.ID }
		switch number := slices.IndexFunc(removed, isSame); {
		case len(kept)+len(added) == MaxIndexCount || slices.ContainsFunc(kept, isSame) || slices.ContainsFunc(added, isSame):
		case number >= 0 && !hasObsolete:
			kept, removed = append(kept, removed[number]), slices.Delete(removed, number, number+1)
		default:
			added = append(added, storedIndex{named.Definition, x.space.AppendPrefix(nil, layout.KindRecord)})
		}
	}
	if len(added) == 0 && len(removed) == 0 && !hasObsolete {
		return nil
	}
	defer x.Lock()()
	if err := x.database.CommitKeys(kv.Commit{}, func(batch kv.Batch) {
		for _, kind := range []byte{layout.KindIndexState, layout.KindIndexEntry} {
			if bounds := kv.NewPrefixRange(x.space.AppendPrefix(nil, kind)); hasObsolete {
				batch.DeleteRange(bounds.Lower, bounds.Upper)
			}
			for _, stored := range removed {
				bounds := kv.NewPrefixRange(x.space.AppendIndexPrefix(nil, kind, uint64(stored.ID)))
				batch.DeleteRange(bounds.Lower, bounds.Upper)
			}
		}
		for _, stored := range added {
			x.setState(batch, stored)
		}
	}); err != nil {
		return err
	}
	x.stored = slices.Concat(kept, added)
	return nil
}

func (x *Indexes) setState(batch kv.Batch, stored storedIndex) {
	batch.Set(x.space.AppendIndexPrefix(nil, layout.KindIndexState, uint64(stored.ID)), stored.encode())
}

type indexEntry struct {
	id         string
	key, value []byte
}

// buildPage reads records without a lock, and then adds the entries of those that no commit has replaced.
// A document that changes during a build gets its entry from that commit.
func (x *Indexes) buildPage(number int) error {
	stored := x.stored[number]
	if err := x.database.CheckWritable(); err != nil {
		return err
	}
	readSequence := x.database.GetAppliedSequence()
	entries, nextRecordKey, err := x.readEntries(stored)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b indexEntry) int { return bytes.Compare(a.key, b.key) })
	stored.nextRecordKey = nextRecordKey

	defer x.Lock()()
	changedIDs, err := x.listChangedIDs(readSequence)
	if err == nil {
		err = x.database.CommitKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) {
			for _, entry := range entries {
				if !changedIDs[entry.id] {
					batch.Set(entry.key, entry.value)
				}
			}
			x.setState(batch, stored)
		})
	}
	if err == nil {
		x.stored[number] = stored
	}
	return err
}

func (x *Indexes) readEntries(stored storedIndex) (entries []indexEntry, nextRecordKey []byte, err error) {
	bounds := getRecordBounds(x.space)
	bounds.Lower = stored.nextRecordKey
	err = x.database.Read(func(r Reader) error {
		var headers []layout.Header
		byteCount := 0
		if err := scanRecords(r, bounds, func(id string, h *layout.Header) error {
			if len(headers) == BuildPageCount || byteCount >= buildPageBytes {
				nextRecordKey = x.space.AppendRecordKey(nil, h.LocalityKey, h.Sequence)
				return kv.ErrStopIteration
			}
			h.Payload, h.Channels, byteCount = bytes.Clone(h.Payload), bytes.Clone(h.Channels), byteCount+len(h.Payload)
			headers, entries = append(headers, *h), append(entries, indexEntry{id: id})
			return nil
		}); err != nil {
			return err
		}
		_, err := runParallel(r, len(headers), len(headers)/recordsPerBuildWorker, func(worker Reader, number int) error {
			return fillIndexEntry(worker, &entries[number], &headers[number], stored.Definition)
		})
		return err
	})
	return slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.key == nil }), nextRecordKey, err
}

// fillIndexEntry sets the key and the value of entry, unless definition omits its document.
func fillIndexEntry(r Reader, entry *indexEntry, h *layout.Header, definition *index.Definition) error {
	state, err := loadQueryableState(r, entry.id, h)
	if state == nil {
		return err
	}
	text, err := appendWinnerJSON(r, make([]byte, 0, len(h.Payload)), entry.id, h, state.Winner())
	if values := definition.FindValues(text); values != nil {
		entry.key, entry.value = appendIndexKey(nil, r.GetKeyspace(), definition, values, entry.id), appendIndexValue(nil, entry.id, h)
	}
	return r.NoteReadError(entry.id, err)
}

// listChangedIDs returns the documents that were applied after sequence.
func (x *Indexes) listChangedIDs(sequence uint64) (map[string]bool, error) {
	ids := make(map[string]bool)
	return ids, x.database.Read(func(r Reader) error {
		return scanChannel(r, "", sequence, func(id []byte, _ *layout.Header) error {
			ids[string(id)] = true
			return nil
		})
	})
}
