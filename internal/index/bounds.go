package index

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/selector"
)

const (
	// maxIntervalCount bounds the combinations of values for which a further field narrows a scan.
	maxIntervalCount = 1024
	// maxPrefixBytes bounds the copies of the earlier fields' keys in those combinations.
	maxPrefixBytes = 4 << 20
)

// Constrain is selector.Selector.Constrain for the keys of one field in an index.
func Constrain(s *selector.Selector, path selector.Path) []selector.Interval {
	return s.Constrain(path, func(value []byte) (equal, unordered selector.Interval) {
		key := appendFieldKey(nil, path, value, MaxStoredKeyBytes)
		if equal = newPrefixInterval(key, true); len(key) > MaxStoredKeyBytes {
			return equal, newPrefixInterval(key[:MaxStoredKeyBytes], false)
		}
		return equal, equal
	})
}

// FindTiedInterval returns the index entries whose order relative to position only their documents can tell.
// isTied is false if position is too short to have any.
func FindTiedInterval(position []byte) (_ selector.Interval, isTied bool) {
	if len(position) < MaxStoredKeyBytes || position[0] == 0xff {
		return selector.Interval{}, false
	}
	return newPrefixInterval(position[:MaxStoredKeyBytes], false), true
}

// newPrefixInterval requires a prefix that does not start with 0xff.
func newPrefixInterval(prefix []byte, isPoint bool) selector.Interval {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return selector.Interval{Lower: string(prefix), Upper: string(append(prefix[:last:last], prefix[last]+1)), IsPoint: isPoint}
}

// ComputeIntervals returns disjoint, ascending intervals that hold the position of every document of d
// that matches s, and the number of leading fields that narrow them.
func (d *Definition) ComputeIntervals(s *selector.Selector) (intervals []selector.Interval, fieldCount int) {
	intervals = []selector.Interval{{Upper: selector.AfterEveryKey, IsPoint: true}}
	for _, field := range d.Fields {
		constraint := Constrain(s, field.Path)
		if constraint == nil || len(constraint) == 1 && constraint[0] == selector.EveryKey ||
			len(intervals) > 1 && len(intervals)*len(constraint) > maxIntervalCount ||
			sumLowerBytes(intervals)*int64(len(constraint)) > maxPrefixBytes {
			break
		}
		narrowed, isNarrowed := []selector.Interval{}, false
		for _, outer := range intervals {
			if !outer.IsPoint {
				narrowed = append(narrowed, outer)
				continue
			}
			isNarrowed = true
			for _, inner := range constraint {
				narrowed = append(narrowed, selector.Interval{Lower: outer.Lower + inner.Lower, Upper: outer.Lower + inner.Upper, IsPoint: inner.IsPoint})
			}
		}
		if !isNarrowed {
			break
		}
		intervals, fieldCount = narrowed, fieldCount+1
	}
	return intervals, fieldCount
}

func sumLowerBytes(intervals []selector.Interval) (byteCount int64) {
	for _, interval := range intervals {
		byteCount += int64(len(interval.Lower))
	}
	return byteCount
}

// ComputeIDIntervals returns disjoint, ascending intervals that hold the id of every document that matches s.
func ComputeIDIntervals(s *selector.Selector) []selector.Interval {
	intervals := s.Constrain(selector.IDPath, func(value []byte) (equal, unordered selector.Interval) {
		if jsontext.Value(value).Kind() == '"' {
			id := string(document.DecodeString(value))
			equal = selector.Interval{Lower: id, Upper: id + "\x00", IsPoint: true}
		}
		return equal, equal
	})
	if intervals == nil {
		return []selector.Interval{selector.EveryKey}
	}
	return intervals
}
