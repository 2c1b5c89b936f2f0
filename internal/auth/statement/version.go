package statement

import "maps"

// A Version counts the changes of one record by writer. A writer is one run of one hub, so a hub on
// an old disk writes versions that are concurrent with those that it has lost. It is immutable.
type Version map[string]uint32

// Covers tells whether v includes every change of other.
func (v Version) Covers(other Version) bool {
	for writer, count := range other {
		if v[writer] < count {
			return false
		}
	}
	return true
}

// Join returns the least version that covers both. It is never nil.
func (v Version) Join(other Version) Version {
	joined := Version{}
	maps.Copy(joined, v)
	for writer, count := range other {
		joined[writer] = max(joined[writer], count)
	}
	return joined
}

// Advance returns v with one more change by writer.
func (v Version) Advance(writer string) Version { return v.Join(Version{writer: v[writer] + 1}) }
