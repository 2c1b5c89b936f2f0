package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

// Set implements integrity.Destination.
func (l *rebuilder) Set(key, value []byte, followsLoss bool) error {
	if key = l.mapSalvagedKey(key); key != nil {
		if space := decodeKeyspace(key); !followsLoss && key[keyPrefixLength-1] == kindRecord {
			l.uncertainSequences[space] = max(l.uncertainSequences[space], decodeKeySequence(key))
		}
		l.batch.set(key, value)
	}
	return errors.Join(l.flushIfFull(), l.store.closing.get())
}

// Delete implements integrity.Destination.
func (l *rebuilder) Delete(key []byte) error {
	if key = l.mapSalvagedKey(key); key != nil {
		l.batch.delete(key)
	}
	return l.flushIfFull()
}

// DeleteRange implements integrity.Destination.
func (l *rebuilder) DeleteRange(lower, upper []byte) error {
	l.batch.deleteRange(lower, upper)
	return l.flushIfFull()
}

// mapSalvagedKey returns the key in the new engine, or nil to omit it.
func (l *rebuilder) mapSalvagedKey(key []byte) []byte {
	switch space := decodeKeyspace(key); {
	case l.catalogCopy.isDeleted(space):
		return nil
	case space != catalog && key[keyPrefixLength-1] == kindPointer:
		key = bytes.Clone(key)
		key[keyPrefixLength-1] = kindSalvagedPointer
	case isDerivedKey(key):
		return nil
	}
	return key
}

// isDerivedKey reports whether key depends on the records: an index, which rebuildIndexes
// recreates, or a fingerprint, which is wrong for a document that reverts to an older state.
func isDerivedKey(key []byte) bool {
	kind := key[keyPrefixLength-1]
	return decodeKeyspace(key) != catalog && slices.Contains([]byte{kindAttached, kindBlob, kindChannel, kindPointer, kindConflict, kindFingerprints}, kind)
}

func (l *rebuilder) mayHaveLost(space keyspace, kind byte) bool {
	bounds := newPrefixRange(space.appendPrefix(nil, kind))
	return l.inspection.MayHaveLost(bounds.lower, bounds.upper)
}

// compareSalvagedPointers adds each document whose old pointer names a newer record than the one that was kept.
func (l *rebuilder) compareSalvagedPointers(space keyspace, damaged damagedIDs) error {
	bounds := newPrefixRange(space.appendPrefix(nil, kindSalvagedPointer))
	defer l.batch.deleteRange(bounds.lower, bounds.upper)
	return scanRange(l.db, bounds, func(key, value []byte) error {
		id := string(key[keyPrefixLength:])
		kept, err := l.getHeader(space, id)
		if old, decodeError := decodePointer(value); decodeError != nil || old.sequence > kept.sequence {
			damaged.add(id)
		}
		return err
	})
}

// computeDamageScope returns nil if a document may have lost both its record and its pointer, which leaves no trace of it.
func (l *rebuilder) computeDamageScope(space keyspace, previous *settings, damaged damagedIDs) *damageScope {
	hasLostRecords := len(damaged) > 0 || l.mayHaveLost(space, kindRecord)
	// Without its settings, the database may have been recovering already.
	if hasLostRecords && l.mayHaveLost(space, kindPointer) || previous.Name == "" {
		return nil
	}
	if previous.NeedsRecovery {
		return previous.DamageScope.extend(damaged)
	}
	return new(damageScope).extend(damaged)
}

func (l *rebuilder) restoreRedundantMetadata(d *Database) {
	database, isListed := l.catalogCopy.Databases[d.space]
	if !isListed || !l.mayHaveLost(d.space, kindMetadata) {
		return
	}
	for _, key := range redundantMetadataKeys {
		d.addMetadata(l.batch, []MetadataEntry{{key, database.Metadata[key]}})
	}
}

func (l *rebuilder) computeRecoverySequence(space keyspace, previous *settings) uint64 {
	switch {
	case previous.RecoverySequence != nil:
		return max(*previous.RecoverySequence, l.uncertainSequences[space])
	case previous.NeedsRecovery || previous.Name == "":
		return math.MaxUint64
	}
	return l.uncertainSequences[space]
}
