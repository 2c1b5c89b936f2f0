package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/integrity"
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
	uncertainSequences map[keyspace]uint64
}

// rebuildEngine copies every readable record into loader. Each document is left at its current
// state, at an older one, or absent, just as on an old disk. The databases therefore get a new epoch
// log, no checkpoints and NeedsRecovery, and the sync layer reconciles them with their peers.
func rebuildEngine(loader *keyLoader, inspection *integrity.Inspection) error {
	stored, _, err := loader.store.readCatalogCopy()
	if err != nil {
		return err
	}
	l := &rebuilder{loader, inspection, stored, make(map[keyspace]uint64)}
	if err := errors.Join(inspection.Salvage(l), l.flush()); err != nil {
		return classifyError(err)
	}
	version, err := l.getValue(catalog.appendPrefix(nil, kindVersion))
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
	names := make(map[keyspace]string)
	if err := l.scanCatalog(func(name string, space keyspace) error {
		if l.catalogCopy.isDeleted(space) {
			l.batch.delete(catalog.appendKey(nil, kindDatabaseName, name))
		} else {
			names[space] = name
		}
		return nil
	}); err != nil {
		return err
	}
	for space, database := range l.catalogCopy.Databases {
		if l.mayHaveLost(catalog, kindDatabaseName) && !slices.Contains(slices.Collect(maps.Values(names)), database.Name) {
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
		l.batch.set(catalog.appendKey(nil, kindDatabaseName, names[space]), []byte(space.String()))
		if err := l.rebuildDatabase(names[space], space); err != nil {
			return fmt.Errorf("rebuild database %q: %w", names[space], err)
		}
	}
	l.batch.set(catalog.appendPrefix(nil, kindLastKeyspace), []byte((max(next, l.catalogCopy.NextKeyspace) - 1).String()))
	l.batch.set(catalog.appendPrefix(nil, kindVersion), []byte(strconv.Itoa(formatVersion)))
	return nil
}

// addUnlistedDatabases names each keyspace that has keys but lost its catalog entry.
func (l *rebuilder) addUnlistedDatabases(names map[keyspace]string) error {
	for space := catalog; ; {
		_, start := space.getBounds()
		previous := space
		if err := scanRange(l.db, keyRange{lower: start}, func(key, _ []byte) error {
			space = decodeKeyspace(key)
			return errStopIteration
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

func (l *rebuilder) rebuildDatabase(name string, space keyspace) error {
	d, err := l.store.loadDatabase(l.engine, name, space)
	if err != nil {
		return err
	}
	damaged := make(damagedIDs)
	totals, err := l.rebuildIndexes(d, damaged)
	if err == nil {
		err = errors.Join(l.compareSalvagedPointers(space, damaged), l.deleteOrphanedParts(space), l.restoreRecheckMarkers(d), d.restoreCodebooks(func(key, value []byte) error {
			l.batch.set(key, value)
			return l.flushIfFull()
		}))
	}
	if err != nil {
		return err
	}
	l.batch.set(space.appendPrefix(nil, kindCounters), totals.appendTo(nil))
	stored := *d.settings.Load()
	stored.DamageScope, stored.RecoverySequence = l.computeDamageScope(space, &stored, damaged), new(min(totals.sequence, l.computeRecoverySequence(space, &stored)))
	stored.Epochs, stored.NeedsRecovery = []Epoch{{ID: l.store.drawID(), FirstSequence: totals.sequence + 1}}, true
	stored.IncarnationID = 0
	l.batch.set(space.appendPrefix(nil, kindSettings), stored.encode())
	checkpoints := newPrefixRange(space.appendKey(nil, kindMetadata, SyncMetadataPrefix))
	l.batch.deleteRange(checkpoints.lower, checkpoints.upper)
	l.restoreRedundantMetadata(d)
	return nil
}

// rebuildIndexes keeps the newest intact record of each document, and derives its other keys.
func (l *rebuilder) rebuildIndexes(d *Database, damaged damagedIDs) (counters, error) {
	totals := counters{sequence: d.applied.sequence}
	err := d.read(func(r *reader) error {
		return r.scan(newPrefixRange(d.space.appendPrefix(nil, kindRecord)), func(key, value []byte) error {
			id, h, err := r.deriveHeader(key, value)
			var previous header
			if err == nil {
				previous, err = l.getHeader(d.space, id)
			}
			if err != nil && !errors.Is(err, ErrCorruption) {
				return err
			}
			if err != nil {
				// The id is empty if the record itself is corrupt.
				damaged.add(id)
			}
			if err != nil || previous.sequence > h.sequence {
				l.batch.delete(key)
				return l.flush()
			}
			totals.sequence = max(totals.sequence, h.sequence)
			totals.add(&previous, -1)
			totals.add(&h, 1)
			w := newIndexWriter(d.space)
			w.deleteDocument(id, &previous)
			w.addDocument(id, &h, 0, value)
			w.flush(l.batch, 0)
			w.release()
			return errors.Join(l.flush(), l.store.closing.get())
		})
	})
	return totals, err
}

// restoreRecheckMarkers makes the marker of each departed document pending. A record and its marker
// may revert separately: without a marker the document is never dropped, and a retained one that
// reverts to a visible state is not requested until its retention expires.
func (l *rebuilder) restoreRecheckMarkers(d *Database) error {
	subscription := *d.subscription.Load()
	return scanRange(l.db, newPrefixRange(d.space.appendPrefix(nil, kindPointer)), func(key, value []byte) error {
		h, err := decodePointer(value)
		id := string(key[keyPrefixLength:])
		if marker := d.rechecks.find(id); err == nil && (h.isOutside(subscription) || h.isHidden() || marker.retainedAt != 0) {
			marker.isPending = true
			d.setRecheck(l.batch, id, marker)
		}
		return errors.Join(err, l.flushIfFull())
	})
}

// deleteOrphanedParts deletes the remains of wide documents that were lost or reverted to a narrow state.
func (l *rebuilder) deleteOrphanedParts(space keyspace) error {
	return scanRange(l.db, newPrefixRange(space.appendPrefix(nil, kindWide)), func(key, _ []byte) error {
		suffix := decoder{data: key[keyPrefixLength:]}
		h, err := l.getHeader(space, string(suffix.readField()))
		if err == nil && h.flags&flagWide == 0 {
			l.batch.delete(key)
		}
		return errors.Join(err, l.flushIfFull())
	})
}

func (e *engine) getHeader(space keyspace, id string) (header, error) {
	value, err := e.getValue(space.appendKey(nil, kindPointer, id))
	if err != nil || value == nil {
		return header{}, err
	}
	return decodePointer(value)
}

// deriveHeader returns the id and the header of a record, after reading all of its state.
func (r *reader) deriveHeader(key, value []byte) (string, header, error) {
	stored, err := decodeRecord(value)
	if err != nil {
		return "", header{}, err
	}
	id := string(stored.id)
	h := header{
		sequence: decodeKeySequence(key), partition: stored.channels.computePartition(),
		flags: stored.flags, digest: stored.digest, channels: bytes.Clone(stored.channels),
	}
	if !h.isStub() {
		state, err := r.loadPrivateState(id, &h)
		if err != nil {
			return id, header{}, err
		}
		for _, leaf := range state.Leaves() {
			if _, err := r.loadBody(id, leaf); err != nil {
				return id, header{}, err
			}
		}
		h = buildHeader(state, stored.channels.getHistory())
	}
	h.sequence, h.flags = decodeKeySequence(key), h.flags|flagRewritten
	h.addLocalFlags(stored.flags)
	return id, h, nil
}
