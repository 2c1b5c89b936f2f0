package revtree

import (
	"maps"
	"slices"
)

// Salvage describes what is known of a wide state of which some parts are lost.
type Salvage struct {
	DocumentID string
	// Writer must never have issued a dot.
	Writer WriterID
	// ChannelHistory may be incomplete.
	ChannelHistory []string
	// LoadBody returns nil if the body of a leaf is lost.
	LoadBody func(RevisionID) []byte
}

// AddState adds the leaves and the version vector of an earlier state of the document.
func (a *Assembler) AddState(s *State) {
	for _, b := range s.branches {
		a.branches = append(a.branches, branch{Leaf: b.Leaf, ancestors: b.ancestors})
	}
	for _, entry := range s.versionVector {
		a.entries = append(a.entries, storedEntry{Dot: entry})
	}
}

// BuildSalvagedState returns a state of the leaves that have a body, or nil if there are none.
//
// Any stored counter may cover a lost leaf or its ancestors, which a merge would then delete from other nodes.
// So the leaves get new dots, like revisions from a stock peer, and only the reserved entries stay.
func (a *Assembler) BuildSalvagedState(salvage Salvage) *State {
	branchesByID := make(map[RevisionID]branch)
	for _, b := range a.branches {
		if b.Body == nil {
			b.Body = salvage.LoadBody(b.ID)
		}
		if b.Body != nil {
			branchesByID[b.ID] = branch{Leaf: b.Leaf, ancestors: b.ancestors}
		}
	}
	if len(branchesByID) == 0 {
		return nil
	}
	// The deletion of a superseded leaf may be lost too.
	for _, b := range a.branches {
		for generation, encodedHash := range b.getPath().iterateAncestors() {
			if ancestor := newDecodedRevisionID(generation, encodedHash); hasKey(branchesByID, ancestor) && hasKey(branchesByID, b.ID) {
				delete(branchesByID, ancestor)
			}
		}
	}
	branches := slices.SortedFunc(maps.Values(branchesByID), func(left, right branch) int { return left.ID.Compare(right.ID) })
	history, dot := salvage.ChannelHistory, Dot{Writer: salvage.Writer}
	for index := range branches {
		dot.Counter = computeNextCounter(salvage.DocumentID, dot, counterOriginal)
		branches[index].Dots, history = []Dot{dot}, UnionChannels(history, branches[index].Channels)
	}
	return newState(branches, a.selectReservedEntries(history).Union(VersionVector{dot}), history)
}

func hasKey(branchesByID map[RevisionID]branch, id RevisionID) bool {
	_, found := branchesByID[id]
	return found
}

// selectReservedEntries returns the stored entries that are no dots, such as the assignment register.
func (a *Assembler) selectReservedEntries(channelHistory []string) VersionVector {
	var stored VersionVector
	for _, entry := range a.entries {
		if index, found := stored.findWriter(entry.Writer); found {
			stored[index].Counter = max(stored[index].Counter, entry.Counter)
		} else {
			stored = slices.Insert(stored, index, entry.Dot)
		}
	}
	writers := stored.listWriterEntries(channelHistory)
	return slices.DeleteFunc(stored, func(entry Dot) bool { return writers.Counter(entry.Writer) > 0 || entry.Counter == 0 })
}
