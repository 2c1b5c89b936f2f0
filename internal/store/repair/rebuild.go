package repair

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A rebuilder fills a new engine from the files of a damaged one.
type rebuilder struct {
	*kv.Loader
	destination Destination
	inspection  *integrity.Inspection
	catalog     Catalog
	// uncertainSequences holds the last sequence whose record a lost one may have superseded.
	uncertainSequences map[layout.Keyspace]uint64
}

// Rebuild copies every readable record into loader. Each document is left at its current
// state, at an older one, at a subset of its leaves, or absent, just as on an old disk. The databases therefore get a new epoch
// log, no checkpoints and NeedsRecovery, and the sync layer reconciles them with their peers.
func Rebuild(inspection *integrity.Inspection, catalog Catalog, loader *kv.Loader, destination Destination) error {
	l := &rebuilder{loader, destination, inspection, catalog, make(map[layout.Keyspace]uint64)}
	if err := errors.Join(inspection.Salvage(l), l.Flush()); err != nil {
		return kv.ClassifyError(err)
	}
	version, err := l.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindVersion))
	if version != nil {
		err = destination.CheckFormat()
	}
	if err != nil {
		return err
	}
	return l.rebuildCatalog()
}

// rebuildCatalog repairs every database that has a name or any keys.
func (l *rebuilder) rebuildCatalog() error {
	names := make(map[layout.Keyspace]string)
	if err := l.destination.ScanCatalog(func(name string, space layout.Keyspace) error {
		if l.catalog.isDeleted(space) {
			l.Batch.Delete(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, name))
		} else {
			names[space] = name
		}
		return nil
	}); err != nil {
		return err
	}
	for space, name := range l.catalog.Names {
		if l.mayHaveLost(layout.Catalog, layout.KindDatabaseName) && !slices.Contains(slices.Collect(maps.Values(names)), name) {
			names[space] = name
		}
	}
	if err := l.addUnlistedDatabases(names); err != nil {
		return err
	}
	next, err := l.destination.FindUnusedKeyspace()
	if err != nil {
		return err
	}
	for _, space := range slices.Sorted(maps.Keys(names)) {
		next = max(next, space+1)
		l.Batch.Set(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, names[space]), []byte(space.String()))
		if err := l.rebuildDatabase(names[space], space); err != nil {
			return fmt.Errorf("rebuild database %q: %w", names[space], err)
		}
	}
	l.Batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindLastKeyspace), []byte((max(next, l.catalog.NextKeyspace) - 1).String()))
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
		stored, err := l.destination.ReadSettings(space)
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
	d, err := l.destination.OpenDatabase(name, space)
	if err != nil {
		return err
	}
	stored, err := l.destination.ReadSettings(space)
	if err != nil {
		return err
	}
	damaged := make(DamagedIDs)
	rejected, fingerprintSequences := make(map[string]rejectedRecord), make(map[string]uint64)
	totals, err := l.rebuildIndexes(d, damaged, rejected)
	if err == nil {
		err = (&wideSalvager{l, d, damaged, &totals, rejected, fingerprintSequences}).salvageDocuments()
	}
	if err == nil {
		err = errors.Join(l.retainLostReferences(d, &stored), l.compareSalvagedPointers(space, damaged), l.deleteUnprovenFingerprints(space, damaged, fingerprintSequences), d.RestoreRefetchRequests(), d.RestoreCodebooks())
	}
	if err != nil {
		return err
	}
	l.Batch.Set(space.AppendPrefix(nil, layout.KindCounters), totals.AppendTo(nil))
	d.BeginRecovery(l.computeDamageScope(space, &stored, damaged), min(totals.Sequence, l.computeRecoverySequence(space, &stored)), totals.Sequence)
	if l.mayHaveLost(space, layout.KindMetadata) {
		d.RestoreRedundantMetadata()
	}
	return nil
}

// rebuildIndexes keeps the newest intact record of each document, and derives its other keys. It adds
// to rejected the newest record of each document that is readable without its whole state.
func (l *rebuilder) rebuildIndexes(d Database, damaged DamagedIDs, rejected map[string]rejectedRecord) (layout.Counters, error) {
	totals := layout.Counters{Sequence: d.GetLastSequence()}
	err := d.Read(func(r Reader) error {
		return r.Scan(kv.NewPrefixRange(d.GetKeyspace().AppendPrefix(nil, layout.KindRecord)), func(key, value []byte) error {
			id, h, err := deriveHeader(r, key, value)
			var previous layout.Header
			if err == nil {
				previous, err = l.getHeader(d.GetKeyspace(), id)
			}
			if err != nil && !errors.Is(err, kv.ErrCorruption) {
				return err
			}
			if err != nil {
				// The id is empty if the record itself is corrupt.
				damaged.Add(id)
				if h.Sequence > rejected[id].Sequence {
					stored, _ := layout.DecodeRecord(value) // deriveHeader has decoded it.
					rejected[id] = rejectedRecord{h, bytes.Clone(stored.Payload)}
				}
			}
			if err != nil || previous.Sequence > h.Sequence {
				l.Batch.Delete(key)
				return l.Flush()
			}
			replaceDocument(d, &totals, id, &previous, &h, value)
			return errors.Join(l.Flush(), l.destination.CheckOpen())
		})
	})
	return totals, err
}

// replaceDocument stores record, whose header is h, in place of previous.
func replaceDocument(d Database, totals *layout.Counters, id string, previous, h *layout.Header, record []byte) {
	totals.Sequence = max(totals.Sequence, h.Sequence)
	totals.Add(previous, -1)
	totals.Add(h, 1)
	d.ReplaceDocument(id, previous, h, record)
}

func (l *rebuilder) getHeader(space layout.Keyspace, id string) (layout.Header, error) {
	value, err := l.GetValue(space.AppendKey(nil, layout.KindPointer, id))
	if err != nil || value == nil {
		return layout.Header{}, err
	}
	return layout.DecodePointer(value)
}

// deriveHeader returns the id and the header of a record, after reading all of its state. If that fails, the
// header has only what the record itself says.
func deriveHeader(r Reader, key, value []byte) (string, layout.Header, error) {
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
		state, err := r.LoadState(id, &h)
		if err != nil {
			return id, h, err
		}
		for _, leaf := range state.Leaves() {
			if _, err := r.LoadBody(id, leaf); err != nil {
				return id, h, err
			}
		}
		h = layout.BuildHeader(state, stored.Channels.GetHistory())
		// The key of the record depends on its channels, which an earlier release may have derived; see rebuildStaleHeader.
		h.Channels = bytes.Clone(stored.Channels)
		h.LocalityKey = h.Channels.ComputeLocalityKey()
	}
	h.Sequence, h.Flags = layout.DecodeKeySequence(key), h.Flags|layout.FlagRewritten
	h.AddLocalFlags(stored.Flags)
	return id, h, nil
}
