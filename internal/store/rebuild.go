package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// SyncMetadataPrefix starts the metadata keys that claim that changes were received.
// A rebuild deletes them, because it may have lost those changes.
const SyncMetadataPrefix = "sync/"

// A rebuilder fills a new engine from the files of a damaged one.
type rebuilder struct {
	*keyLoader
	inspection  *integrity.Inspection
	catalogCopy catalogCopy
	// uncertainSequences holds the last sequence whose record a lost one may have superseded.
	uncertainSequences map[layout.Keyspace]uint64
}

// rebuildEngine copies every readable record into loader. Each document is left at its current
// state, at an older one, at a subset of its leaves, or absent, just as on an old disk. The databases therefore get a new epoch
// log, no checkpoints and NeedsRecovery, and the sync layer reconciles them with their peers.
func rebuildEngine(loader *keyLoader, inspection *integrity.Inspection) error {
	stored, _, err := loader.store.readCatalogCopy()
	if err != nil {
		return err
	}
	l := &rebuilder{loader, inspection, stored, make(map[layout.Keyspace]uint64)}
	if err := errors.Join(inspection.Salvage(l), l.flush()); err != nil {
		return kv.ClassifyError(err)
	}
	version, err := l.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindVersion))
	if version != nil {
		err = l.checkFormat()
	}
	if err != nil {
		return err
	}
	return l.rebuildCatalog()
}

// rebuildCatalog repairs every database that has a name or any keys.
func (l *rebuilder) rebuildCatalog() error {
	names := make(map[layout.Keyspace]string)
	if err := l.scanCatalog(func(name string, space layout.Keyspace) error {
		if l.catalogCopy.isDeleted(space) {
			l.batch.Delete(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, name))
		} else {
			names[space] = name
		}
		return nil
	}); err != nil {
		return err
	}
	for space, database := range l.catalogCopy.Databases {
		if l.mayHaveLost(layout.Catalog, layout.KindDatabaseName) && !slices.Contains(slices.Collect(maps.Values(names)), database.Name) {
			names[space] = database.Name
		}
	}
	if err := l.addUnlistedDatabases(names); err != nil {
		return err
	}
	next, err := l.findUnusedKeyspace()
	if err != nil {
		return err
	}
	for _, space := range slices.Sorted(maps.Keys(names)) {
		next = max(next, space+1)
		l.batch.Set(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, names[space]), []byte(space.String()))
		if err := l.rebuildDatabase(names[space], space); err != nil {
			return fmt.Errorf("rebuild database %q: %w", names[space], err)
		}
	}
	l.batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindLastKeyspace), []byte((max(next, l.catalogCopy.NextKeyspace) - 1).String()))
	if profile := l.catalogCopy.Profile; profile != nil {
		l.batch.Set(buildProfileKey(), profile.encode())
	}
	l.batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), []byte(strconv.Itoa(formatVersion)))
	return nil
}

// addUnlistedDatabases names each keyspace that has keys but lost its catalog entry.
func (l *rebuilder) addUnlistedDatabases(names map[layout.Keyspace]string) error {
	for space := layout.Catalog; ; {
		_, start := space.GetBounds()
		previous := space
		if err := l.Scan(kv.Range{Lower: start}, func(key, _ []byte) error {
			space = layout.DecodeKeyspace(key)
			return kv.ErrStopIteration
		}); err != nil || space == previous {
			return err
		}
		if names[space] != "" {
			continue
		}
		stored, err := l.loadSettings(space)
		if err != nil {
			return err
		}
		if stored.Name == "" || slices.Contains(slices.Collect(maps.Values(names)), stored.Name) {
			stored.Name = "recovered-" + space.String()
		}
		names[space] = stored.Name
	}
}

func (l *rebuilder) rebuildDatabase(name string, space layout.Keyspace) error {
	d, err := l.store.loadDatabase(l.engine, name, space)
	if err != nil {
		return err
	}
	damaged := make(damagedIDs)
	rejected := make(map[string]layout.Header)
	totals, err := l.rebuildIndexes(d, damaged, rejected)
	if err == nil {
		err = (&wideSalvager{l, d, damaged, &totals, rejected}).salvageDocuments()
	}
	if err == nil {
		err = errors.Join(l.retainLostReferences(d), l.compareSalvagedPointers(space, damaged), l.deleteUnprovenFingerprints(space, damaged), l.restoreRefetchRequests(d), d.codebooks.restoreCodebooks(func(key, value []byte) error {
			l.batch.Set(key, value)
			return l.flushIfFull()
		}))
	}
	if err != nil {
		return err
	}
	l.batch.Set(space.AppendPrefix(nil, layout.KindCounters), totals.AppendTo(nil))
	stored := *d.settings.Load()
	stored.DamageScope, stored.RecoverySequence = l.computeDamageScope(space, &stored, damaged), new(min(totals.Sequence, l.computeRecoverySequence(space, &stored)))
	stored.Epochs, stored.NeedsRecovery = []Epoch{{ID: l.store.generateID(), FirstSequence: totals.Sequence + 1}}, true
	stored.IncarnationID = 0
	l.batch.Set(space.AppendPrefix(nil, layout.KindSettings), stored.encode())
	checkpoints := kv.NewPrefixRange(space.AppendKey(nil, layout.KindMetadata, SyncMetadataPrefix))
	l.batch.DeleteRange(checkpoints.Lower, checkpoints.Upper)
	l.restoreRedundantMetadata(d)
	return nil
}

// rebuildIndexes keeps the newest intact record of each document, and derives its other keys. It adds
// to rejected the newest header of each document whose record is readable, but not its whole state.
func (l *rebuilder) rebuildIndexes(d *Database, damaged damagedIDs, rejected map[string]layout.Header) (layout.Counters, error) {
	totals := layout.Counters{Sequence: d.feed.applied.Sequence}
	err := d.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindRecord)), func(key, value []byte) error {
			id, h, err := r.deriveHeader(key, value)
			var previous layout.Header
			if err == nil {
				previous, err = l.getHeader(d.space, id)
			}
			if err != nil && !errors.Is(err, ErrCorruption) {
				return err
			}
			if err != nil {
				// The id is empty if the record itself is corrupt.
				damaged.add(id)
				if h.Sequence > rejected[id].Sequence {
					rejected[id] = h
				}
			}
			if err != nil || previous.Sequence > h.Sequence {
				l.batch.Delete(key)
				return l.flush()
			}
			l.replaceDocument(d.space, &totals, id, &previous, &h, value)
			return errors.Join(l.flush(), l.store.closing.Err())
		})
	})
	return totals, err
}

// replaceDocument stores record, whose header is h, in place of previous.
func (l *rebuilder) replaceDocument(space layout.Keyspace, totals *layout.Counters, id string, previous, h *layout.Header, record []byte) {
	totals.Sequence = max(totals.Sequence, h.Sequence)
	totals.Add(previous, -1)
	totals.Add(h, 1)
	w := newIndexWriter(space)
	defer w.release()
	w.deleteDocument(id, previous)
	w.addDocument(id, h, 0, record)
	w.flush(l.batch, 0)
}

// restoreRefetchRequests makes the marker of each departed document pending. A record and its marker
// may revert separately: without a marker the document is never dropped, and a retained one that
// reverts to a visible state is not requested until its retention expires.
func (l *rebuilder) restoreRefetchRequests(d *Database) error {
	subscription := *d.subscription.Load()
	return l.Scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		h, err := layout.DecodePointer(value)
		id := string(key[layout.KeyPrefixLength:])
		if marker := d.refetches.find(id); err == nil && (h.IsOutside(subscription) || h.IsHidden() || marker.retainedAt != 0) {
			marker.isPending = true
			d.setRefetch(l.batch, id, marker)
		}
		return errors.Join(err, l.flushIfFull())
	})
}

func (e *engine) getHeader(space layout.Keyspace, id string) (layout.Header, error) {
	value, err := e.GetValue(space.AppendKey(nil, layout.KindPointer, id))
	if err != nil || value == nil {
		return layout.Header{}, err
	}
	return layout.DecodePointer(value)
}

// deriveHeader returns the id and the header of a record, after reading all of its state. If that fails, the
// header has only what the record itself says.
func (r *reader) deriveHeader(key, value []byte) (string, layout.Header, error) {
	stored, err := layout.DecodeRecord(value)
	if err != nil {
		return "", layout.Header{}, err
	}
	id := string(stored.ID)
	h := layout.Header{
		Sequence: layout.DecodeKeySequence(key), LocalityKey: stored.Channels.ComputeLocalityKey(),
		Flags: stored.Flags, Digest: stored.Digest, Channels: bytes.Clone(stored.Channels),
	}
	if !h.IsEvicted() {
		state, err := r.loadPrivateState(id, &h)
		if err != nil {
			return id, h, err
		}
		for _, leaf := range state.Leaves() {
			if _, err := r.loadBody(id, leaf); err != nil {
				return id, h, err
			}
		}
		h = buildHeader(state, stored.Channels.GetHistory())
		// The key of the record depends on its channels, which an earlier release may have derived; see rebuildStaleHeader.
		h.Channels = bytes.Clone(stored.Channels)
		h.LocalityKey = h.Channels.ComputeLocalityKey()
	}
	h.Sequence, h.Flags = layout.DecodeKeySequence(key), h.Flags|layout.FlagRewritten
	h.AddLocalFlags(stored.Flags)
	return id, h, nil
}
