package repair

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Set implements integrity.Destination.
func (l *rebuilder) Set(key, value []byte, followsLoss bool) error {
	if key = l.mapSalvagedKey(key); key != nil {
		if space := layout.DecodeKeyspace(key); !followsLoss && layout.DecodeKind(key) == layout.KindRecord {
			l.uncertainSequences[space] = max(l.uncertainSequences[space], layout.DecodeKeySequence(key))
		}
		l.Batch.Set(key, value)
	}
	return errors.Join(l.FlushIfFull(), l.destination.CheckOpen())
}

// Delete implements integrity.Destination.
func (l *rebuilder) Delete(key []byte) error {
	if key = l.mapSalvagedKey(key); key != nil {
		l.Batch.Delete(key)
	}
	return l.FlushIfFull()
}

// DeleteRange implements integrity.Destination.
func (l *rebuilder) DeleteRange(lower, upper []byte) error {
	l.Batch.DeleteRange(lower, upper)
	return l.FlushIfFull()
}

// IsNewer implements integrity.Destination.
func (l *rebuilder) IsNewer(key, value, other []byte) bool {
	version, otherVersion := decodeVersion(key, value), decodeVersion(key, other)
	return otherVersion > 0 && version > otherVersion
}

// decodeVersion returns a number that grows with each change of the value of key, or 0 if it has none.
func decodeVersion(key, value []byte) uint64 {
	if len(key) < layout.KeyPrefixLength || layout.DecodeKeyspace(key) == layout.Catalog {
		return 0
	}
	switch kind := layout.DecodeKind(key); {
	case kind == layout.KindPointer:
		if h, err := layout.DecodePointer(value); err == nil {
			return h.Sequence
		}
	case kind == layout.KindCounters:
		if counters, err := layout.DecodeCounters(value); err == nil {
			return counters.Sequence
		}
	case kind == layout.KindLocal:
		if _, _, writeCount, err := layout.DecodeLocalValue(value); err == nil {
			return writeCount + 1
		}
	case kind == layout.KindMetadata && string(key[layout.KeyPrefixLength:]) == layout.LocalWriteCountKey:
		count, _ := binary.Uvarint(value)
		return count
	}
	return 0
}

// mapSalvagedKey returns the key in the new engine, or nil to omit it.
func (l *rebuilder) mapSalvagedKey(key []byte) []byte {
	switch space := layout.DecodeKeyspace(key); {
	case l.catalog.isDeleted(space):
		return nil
	case space != layout.Catalog && layout.DecodeKind(key) == layout.KindPointer:
		key = bytes.Clone(key)
		key[layout.KeyPrefixLength-1] = layout.KindSalvagedPointer
	case isDerivedKey(key) && !isReferenceKey(key): // retainLostReferences deletes the references.
		return nil
	}
	return key
}

// isDerivedKey reports whether a repair discards key; see layout.KindProperties.
func isDerivedKey(key []byte) bool {
	return layout.DecodeKeyspace(key) != layout.Catalog && layout.GetKindProperties(layout.DecodeKind(key)).IsDerived
}

func (l *rebuilder) mayHaveLost(space layout.Keyspace, kind byte) bool {
	bounds := kv.NewPrefixRange(space.AppendPrefix(nil, kind))
	return l.inspection.MayHaveLost(bounds.Lower, bounds.Upper)
}

// compareSalvagedPointers adds each document whose old pointer names a newer record than the one that was kept.
func (l *rebuilder) compareSalvagedPointers(space layout.Keyspace, damaged DamagedIDs) error {
	bounds := kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindSalvagedPointer))
	defer l.Batch.DeleteRange(bounds.Lower, bounds.Upper)
	return l.Scan(bounds, func(key, value []byte) error {
		id := string(key[layout.KeyPrefixLength:])
		kept, err := l.getHeader(space, id)
		if old, decodeError := layout.DecodePointer(value); decodeError != nil || old.Sequence > kept.Sequence {
			damaged.Add(id)
		}
		return err
	})
}

// mayHaveUnlistedLoss tells whether a document may have lost both its record and its pointer, which leaves no trace of it.
func (l *rebuilder) mayHaveUnlistedLoss(space layout.Keyspace, damaged DamagedIDs) bool {
	return (len(damaged) > 0 || l.mayHaveLost(space, layout.KindRecord)) && l.mayHaveLost(space, layout.KindPointer)
}

// computeDamageScope returns nil if any document may be damaged.
func (l *rebuilder) computeDamageScope(space layout.Keyspace, previous *Settings, damaged DamagedIDs) *DamageScope {
	// Without its settings, the database may have been recovering already.
	if l.mayHaveUnlistedLoss(space, damaged) || previous.Name == "" {
		return nil
	}
	if previous.NeedsRecovery {
		return previous.DamageScope.Extend(damaged)
	}
	return new(DamageScope).Extend(damaged)
}

func (l *rebuilder) computeRecoverySequence(space layout.Keyspace, previous *Settings) uint64 {
	switch {
	case previous.RecoverySequence != nil:
		return max(*previous.RecoverySequence, l.uncertainSequences[space])
	case previous.NeedsRecovery || previous.Name == "":
		return math.MaxUint64
	}
	return l.uncertainSequences[space]
}
