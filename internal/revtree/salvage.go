package revtree

import (
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/routing"
)

// Salvage describes what is known of a wide state of which some parts are lost.
type Salvage struct {
	DocumentID string
	// Writer must never have issued a dot.
	Writer WriterID
	// ChannelHistory may be incomplete.
	ChannelHistory []string
	// Routing is zero if it is unknown. The salvaged leaves then route the document.
	Routing routing.State
	// Digest is that of the whole state, or 0 if it is unknown.
	Digest Digest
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
// So the leaves get the aliases of their dots, and only the reserved entries stay, unless Salvage.Digest proves that nothing is lost.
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
	stored := a.joinEntries()
	whole := newState(slices.Clone(branches), stored, salvage.ChannelHistory)
	if whole.SetRouting(salvage.Routing); whole.Digest() == salvage.Digest {
		return whole
	}
	history, verifier := salvage.ChannelHistory, counterVerifier{documentID: salvage.DocumentID}
	for _, b := range branches {
		history = UnionChannels(history, b.Channels)
		verifier.maxUnchecked += capGeneration(b.ID)
	}
	dot, counters := Dot{Writer: salvage.Writer}, make(map[WriterID]uint64)
	for index := range branches {
		b := &branches[index]
		if b.Dots = verifier.listAliases(b.Dots); len(b.Dots) == 0 {
			dot.Counter = computeNextCounter(salvage.DocumentID, dot, counterOriginal)
			b.Dots = []Dot{dot}
		}
		for _, issued := range b.Dots {
			counters[issued.Writer] = issued.Counter
		}
	}
	var entries VersionVector
	for _, writer := range slices.Sorted(maps.Keys(counters)) {
		entries = append(entries, Dot{writer, counters[writer]})
	}
	salvaged := newState(branches, selectReservedEntries(stored, history).Union(entries), history)
	if salvaged.SetRouting(salvage.Routing); !salvaged.HasRouting() {
		salvaged.SetRouting(routing.NewRecoveredState(history, salvaged.LeafChannels()))
	}
	return salvaged
}

// listAliases returns the sorted aliases of dots, except those that would raise an alarm in a merge.
func (v counterVerifier) listAliases(dots []Dot) (aliases VersionVector) {
	for _, dot := range dots {
		if classifyCounter(v.documentID, dot) != counterInvalid && !v.isImplausible(dot) {
			aliases = aliases.Union(VersionVector{replaceDotWriter(v.documentID, dot, dot.Writer+computeAliasOffset(dot))})
		}
	}
	return aliases
}

// IsCoveredBy reports whether versionVector proves every leaf that a has, so that a state with that version vector lacks none of them.
func (a *Assembler) IsCoveredBy(documentID string, versionVector VersionVector) bool {
	verifier := counterVerifier{documentID, minCheckedCounter}
	return !slices.ContainsFunc(a.branches, func(b branch) bool { return !verifier.provesAny(versionVector, b.Dots) })
}

func hasKey(branchesByID map[RevisionID]branch, id RevisionID) bool {
	_, found := branchesByID[id]
	return found
}

// joinEntries returns the highest stored counter of each writer.
func (a *Assembler) joinEntries() (stored VersionVector) {
	for _, entry := range a.entries {
		if index, found := stored.findWriter(entry.Writer); found {
			stored[index].Counter = max(stored[index].Counter, entry.Counter)
		} else {
			stored = slices.Insert(stored, index, entry.Dot)
		}
	}
	return stored
}

// selectReservedEntries deletes from stored all but the entries that are no dots, such as the assignment register.
func selectReservedEntries(stored VersionVector, channelHistory []string) VersionVector {
	writers := stored.listWriterEntries(channelHistory)
	return slices.DeleteFunc(stored, func(entry Dot) bool { return writers.Counter(entry.Writer) > 0 || entry.Counter == 0 })
}
