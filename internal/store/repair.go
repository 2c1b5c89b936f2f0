package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

// damagedDirectoryName keeps the engine that the latest repair replaced, until an operator deletes it.
const damagedDirectoryName = "documents.damaged"

// SyncMetadataPrefix starts the metadata keys that claim that changes were received.
// A repair deletes them, because it may have lost those changes.
const SyncMetadataPrefix = "sync/"

var errNoDamage = errors.New("no table is damaged")

func isNotExist(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// repairEngine replaces a closed engine that has damaged tables with one that holds every
// readable record. Each document is left at its current state, at an older one, or absent, just
// as on an old disk. The databases therefore get a new epoch log, no checkpoints and
// NeedsRecovery, and the sync layer reconciles them with their peers.
func (s *Store) repairEngine() error {
	// Opening for writes moves the log into a table.
	failure := newLatch()
	options := s.tuning.buildPebbleOptions(s.options.Logger)
	options.FS = newFailStopFS(s.options.FS, failure, func(error) {})
	options.DisableAutomaticCompactions, options.DisableTableStats, options.DisableConsistencyCheck = true, true, true
	options.EventListener = &pebble.EventListener{BackgroundError: failure.set, DataCorruption: func(pebble.DataCorruptionInfo) {}}
	options.EnsureDefaults()
	source, err := pebble.Open(s.joinPath(engineDirectoryName), options)
	if err != nil {
		return classifyError(errors.Join(err, failure.get()))
	}
	err = s.buildReplacement(func(l *keyLoader) error {
		if err := failure.get(); err != nil {
			return err
		}
		damagedCount, err := l.copyReadableKeys(source, options.MakeReaderOptions())
		if err != nil {
			return err
		}
		if damagedCount == 0 {
			return errNoDamage
		}
		return l.rebuildCatalog()
	})
	if err := errors.Join(err, source.Close()); errors.Is(err, errNoDamage) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.options.FS.RemoveAll(s.joinPath(damagedDirectoryName)); err != nil {
		return classifyError(err)
	}
	if err := s.renameDirectory(engineDirectoryName, damagedDirectoryName); err != nil {
		return err
	}
	s.metrics.repairCount.Add(1)
	s.options.Logger.Warn("storage was rebuilt from its readable records", "damaged_copy", s.joinPath(damagedDirectoryName))
	return s.finishRepair()
}

// finishRepair installs a complete replacement, also after a crash between the two renames.
func (s *Store) finishRepair() error {
	_, engineError := s.options.FS.Stat(s.joinPath(engineDirectoryName))
	_, damagedError := s.options.FS.Stat(s.joinPath(damagedDirectoryName))
	_, replacementError := s.options.FS.Stat(s.joinPath(replacementDirectoryName))
	switch {
	case !isNotExist(engineError) || isNotExist(damagedError) || isNotExist(replacementError):
		return nil
	case damagedError != nil || replacementError != nil:
		return classifyError(errors.Join(damagedError, replacementError))
	default:
		return s.renameDirectory(replacementDirectoryName, engineDirectoryName)
	}
}

// rebuildCatalog repairs every database that has a name or any keys.
func (l *keyLoader) rebuildCatalog() error {
	names := make(map[keyspace]string)
	if err := l.scanCatalog(func(name string, space keyspace) error {
		names[space] = name
		return nil
	}); err != nil {
		return err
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
	l.batch.set(catalog.appendPrefix(nil, kindLastKeyspace), []byte((next - 1).String()))
	l.batch.set(catalog.appendPrefix(nil, kindVersion), []byte(strconv.Itoa(formatVersion)))
	return nil
}

// addUnlistedDatabases names each keyspace that has keys but lost its catalog entry.
func (l *keyLoader) addUnlistedDatabases(names map[keyspace]string) error {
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

func (l *keyLoader) rebuildDatabase(name string, space keyspace) error {
	d, err := l.store.loadDatabase(l.engine, name, space)
	if err != nil {
		return err
	}
	totals, err := l.rebuildIndexes(d)
	if err == nil {
		err = errors.Join(l.deleteOrphanedParts(space), d.restoreCodebooks(func(key, value []byte) error {
			l.batch.set(key, value)
			return l.flushIfFull()
		}))
	}
	if err != nil {
		return err
	}
	l.batch.set(space.appendPrefix(nil, kindCounters), totals.appendTo(nil))
	stored := *d.settings.Load()
	stored.Epochs, stored.NeedsRecovery = []Epoch{{ID: l.store.drawID(), FirstSequence: totals.sequence + 1}}, true
	stored.IncarnationID = 0
	l.batch.set(space.appendPrefix(nil, kindSettings), stored.encode())
	checkpoints := newPrefixRange(space.appendKey(nil, kindMetadata, SyncMetadataPrefix))
	l.batch.deleteRange(checkpoints.lower, checkpoints.upper)
	return nil
}

// rebuildIndexes keeps the newest intact record of each document, and derives its other keys.
func (l *keyLoader) rebuildIndexes(d *Database) (counters, error) {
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

// deleteOrphanedParts deletes the remains of wide documents that were lost or reverted to a narrow state.
func (l *keyLoader) deleteOrphanedParts(space keyspace) error {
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
			return "", header{}, err
		}
		for _, leaf := range state.Leaves() {
			if _, err := r.loadBody(id, leaf); err != nil {
				return "", header{}, err
			}
		}
		h = buildHeader(state, stored.channels.getHistory())
	}
	h.sequence, h.flags = decodeKeySequence(key), h.flags|flagRewritten
	h.addLocalFlags(stored.flags)
	return id, h, nil
}
