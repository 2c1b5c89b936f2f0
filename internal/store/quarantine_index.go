package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A pendingIndex mirrors the live pending records of a database, and holds their verdicts.
type pendingIndex struct {
	// count is len(byID). It lets a commit skip the mutex.
	count atomic.Int64
	// displacementCount counts the calls of displaceStoredState in progress.
	displacementCount atomic.Int64
	// highestSequence is the highest that an entry has had. It is written under the mutex.
	highestSequence atomic.Uint64

	mutex                sync.Mutex
	byID                 map[string]*pendingEntry
	byDocument, bySender entryGroups
}

type pendingEntry struct {
	PendingRecord
	sequence uint64
	// version changes with everything on which a verdict depends, and judgedVersion is that of the latest verdict.
	version, judgedVersion uint64
	// isAccepted tells that a hub has merged the push. The record remains until enough hubs hold the result.
	isAccepted bool
}

func (e *pendingEntry) isOpen() bool { return !e.isAccepted && !e.IsDiscarded && !e.AwaitsDocument }

// entryGroups holds entries by a key and their ID.
type entryGroups map[string]map[string]*pendingEntry

func (g entryGroups) addEntry(key string, entry *pendingEntry) {
	if g[key] == nil {
		g[key] = map[string]*pendingEntry{}
	}
	g[key][entry.ID] = entry
}

func (g entryGroups) removeEntry(key, id string) {
	if delete(g[key], id); len(g[key]) == 0 {
		delete(g, key)
	}
}

// setEntry replaces the entry of id, or removes it if entry is nil.
func (x *pendingIndex) setEntry(id string, entry *pendingEntry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if previous := x.byID[id]; previous != nil {
		delete(x.byID, id)
		x.byDocument.removeEntry(previous.DocumentID, id)
		x.bySender.removeEntry(previous.GetLastSender(), id)
	}
	if entry != nil {
		x.byID[entry.ID] = entry
		x.byDocument.addEntry(entry.DocumentID, entry)
		x.bySender.addEntry(entry.GetLastSender(), entry)
		x.highestSequence.Store(max(x.highestSequence.Load(), entry.sequence))
	}
	x.count.Store(int64(len(x.byID)))
}

// HasPendingRecordAfter reports whether a pending record has been stored at a higher sequence.
func (d *Database) HasPendingRecordAfter(sequence uint64) bool {
	return d.pending.highestSequence.Load() > sequence
}

// updateEntry calls update under the mutex, if id has an entry.
func (x *pendingIndex) updateEntry(id string, update func(*pendingEntry)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if entry := x.byID[id]; entry != nil {
		update(entry)
	}
}

func (x *pendingIndex) findEntry(id string) (found pendingEntry, isFound bool) {
	x.updateEntry(id, func(entry *pendingEntry) { found, isFound = *entry, true })
	return found, isFound
}

// copyEntries returns the entries that selectGroup returns under the mutex, oldest first.
func (x *pendingIndex) copyEntries(selectGroup func() map[string]*pendingEntry) (entries []pendingEntry) {
	if x.count.Load() == 0 {
		return nil
	}
	x.mutex.Lock()
	for entry := range maps.Values(selectGroup()) {
		entries = append(entries, *entry)
	}
	x.mutex.Unlock()
	slices.SortFunc(entries, func(a, b pendingEntry) int { return cmp.Compare(a.sequence, b.sequence) })
	return entries
}

func (x *pendingIndex) listAll() []pendingEntry {
	return x.copyEntries(func() map[string]*pendingEntry { return x.byID })
}

func (x *pendingIndex) listForDocument(id string) []pendingEntry {
	return x.copyEntries(func() map[string]*pendingEntry { return x.byDocument[id] })
}

func (x *pendingIndex) listForSender(name string) []pendingEntry {
	return x.copyEntries(func() map[string]*pendingEntry { return x.bySender[name] })
}

// measureSender returns the size of the open records of name, and the count of those whose hasForwardingQuota equals the argument.
func (x *pendingIndex) measureSender(name string, hasForwardingQuota bool) (recordCount, byteCount int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range x.bySender[name] {
		if !entry.isOpen() {
			continue
		}
		if byteCount += entry.ByteCount; entry.hasForwardingQuota() == hasForwardingQuota {
			recordCount++
		}
	}
	return recordCount, byteCount
}

func (x *pendingIndex) countOpenEntries() (entryCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range x.byID {
		if entry.isOpen() {
			entryCount++
		}
	}
	return entryCount
}

// invalidateDocument reports whether id has records, whose verdicts are then out of date.
func (x *pendingIndex) invalidateDocument(id string) bool {
	if x.count.Load() == 0 {
		return false
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range x.byDocument[id] {
		entry.version++
	}
	return len(x.byDocument[id]) > 0
}

func (x *pendingIndex) invalidateAll() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range x.byID {
		entry.version++
	}
}

// loadPendingIndex omits a damaged record, which enters the index when a peer or its sender repairs it.
func (d *Database) loadPendingIndex() error {
	d.pending.byID, d.pending.byDocument, d.pending.bySender = map[string]*pendingEntry{}, entryGroups{}, entryGroups{}
	var ids []string
	if err := d.engine.Scan(kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindPointer, pendingRecordPrefix)), func(key, value []byte) error {
		if pointer, err := layout.DecodePointer(value); err == nil && pointer.IsHeld() && pointer.Flags&layout.FlagDeleted == 0 {
			ids = append(ids, string(key[layout.KeyPrefixLength:]))
		}
		return nil
	}); err != nil || len(ids) == 0 {
		return err
	}
	return d.read(func(r *reader) error { return r.indexRecords(ids) })
}

func (r *reader) indexRecords(ids []string) error {
	for _, id := range ids {
		pointer, err := r.readHeader(id)
		var state *revtree.State
		if err == nil {
			state, err = r.loadState(id, &pointer)
		}
		if err == nil {
			r.indexRecord(id, state, pointer.Sequence)
		} else if !errors.Is(err, ErrCorruption) {
			return err
		}
	}
	return nil
}

// indexRecord follows each change of a record's document.
func (r *reader) indexRecord(storageID string, state *revtree.State, sequence uint64) {
	d := r.database
	var entry *pendingEntry
	if state.LiveLeafCount() > 0 {
		winner := *state.Winner()
		if winner.Body == nil {
			winner.Body, _ = r.loadBody(storageID, &winner) // A missing body fails to decode.
		}
		if body, err := decodeRecordBody(storageID, &winner); err == nil {
			entry = &pendingEntry{PendingRecord: body.PendingRecord, sequence: sequence, version: 1}
		} else {
			d.engine.store.options.Logger.Warn("cannot read a pending record", "database", d.name, "error", err.Error())
		}
	}
	d.pending.setEntry(strings.TrimPrefix(storageID, pendingRecordPrefix), entry)
	notify.Send(d.engine.store.pendingSignals)
}

// updatePendingIndex follows the commit, under the locks of its documents.
func (t *transaction) updatePendingIndex() {
	for index := range t.changes {
		switch c := &t.changes[index]; {
		case !c.isModified:
		case IsPendingRecordID(c.id):
			t.reader.indexRecord(c.id, c.state, c.next.Sequence)
		case t.database.pending.invalidateDocument(c.id):
			notify.Send(t.database.engine.store.pendingSignals)
		}
	}
}
