package integrity

import (
	"bytes"
	"slices"
)

// Without a manifest, a salvage also reads the inputs of a compaction that were not yet deleted. A compaction into
// the last level sets sequence numbers to 0 and drops deletions, so such an input would win over its own output.
// A key whose values tell their order shows which tables those are.

// A supersedingTable is an intact output of such a compaction. From first to last it has all that its inputs had.
type supersedingTable struct {
	number      uint64
	first, last []byte
}

// supersededTables maps the number of a table to the tables that replace it.
type supersededTables map[uint64][]*supersedingTable

func (s supersededTables) covers(number uint64, key []byte) bool {
	return slices.ContainsFunc(s[number], func(t *supersedingTable) bool {
		return bytes.Compare(t.first, key) <= 0 && bytes.Compare(key, t.last) <= 0
	})
}

func (s supersededTables) isReplacedBy(number, output uint64) bool {
	return slices.ContainsFunc(s[number], func(t *supersedingTable) bool { return t.number == output })
}

func (i *Inspection) findSupersededTables(destination Destination) (supersededTables, error) {
	superseded := make(supersededTables)
	if i.manifest != nil {
		return superseded, nil
	}
	intact := make(map[uint64]*supersedingTable)
	for _, table := range i.tables {
		if len(table.lostRanges) == 0 {
			intact[table.number] = &supersedingTable{number: table.number}
		}
	}
	type version struct {
		entry
		number uint64
	}
	var versions []version // of one key
	compare := func(output, input version) {
		if t := intact[output.number]; t != nil && output.key.SeqNum() == 0 && output.number > input.number &&
			!superseded.isReplacedBy(input.number, t.number) && destination.IsNewer(output.key.UserKey, output.value, input.value) {
			superseded[input.number] = append(superseded[input.number], t)
		}
	}
	return superseded, i.visitEntries(func(number uint64, next entry) error {
		if t := intact[number]; t != nil {
			if t.last = next.key.UserKey; t.first == nil {
				t.first = t.last
			}
		}
		if len(versions) > 0 && !bytes.Equal(versions[0].key.UserKey, next.key.UserKey) {
			versions = versions[:0]
		}
		if isSet(next.key.Kind()) {
			for _, other := range versions {
				compare(version{next, number}, other)
				compare(other, version{next, number})
			}
			versions = append(versions, version{next, number})
		}
		return nil
	})
}
