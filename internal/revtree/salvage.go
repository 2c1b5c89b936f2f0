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
	// Routing is zero if it is unknown.
	Routing routing.State
	// Digest is that of the whole state, or 0 if it is unknown.
	Digest Digest
	// LoadBody returns nil if the body of a leaf is lost.
	LoadBody func(RevisionID) []byte
	// LiveLeafHash is that of the whole state, or 0 if it is unknown.
	LiveLeafHash uint64
	// WasPruned, if set, is Options.WasPruned of the whole state.
	WasPruned func(RevisionID) bool
}

// ReadHead sets Routing and LiveLeafHash from the head of the whole state, unless head is malformed.
func (s *Salvage) ReadHead(head []byte) {
	if decoded, err := decodeHead(head); err == nil {
		s.Routing, s.LiveLeafHash = decoded.routing, decoded.liveLeafHash
	}
}

// LiveLeafHash returns the sum of the fingerprints of the live leaves or, if there is none, the fingerprint of the winner.
// If a salvage preserves it, no pruned id is the last copy of a live branch, so the fingerprints stay valid.
func (s *State) LiveLeafHash() uint64 {
	if s.liveLeafCount == 0 && len(s.branches) > 0 {
		return s.Winner().ID.Fingerprint()
	}
	return s.liveLeafSum
}

// omitPrunedLeaves returns branches without the live leaves that the whole state has pruned, if its own live leaves then remain.
func (s *Salvage) omitPrunedLeaves(branches []branch) []branch {
	kept := slices.DeleteFunc(slices.Clone(branches), func(b branch) bool { return !b.Deleted && s.WasPruned != nil && s.WasPruned(b.ID) })
	if len(kept) == 0 || len(kept) == len(branches) || newState(slices.Clone(kept), nil, nil).LiveLeafHash() != s.LiveLeafHash {
		return branches
	}
	return kept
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

// listLatestLeaves returns the leaves that have a body, by ascending id. It omits each that the path or the
// lineage of another shows to be superseded, since the deletion of its part may be lost too.
func (a *Assembler) listLatestLeaves(loadBody func(RevisionID) []byte) []branch {
	// A fingerprint also matches an abbreviated ancestor.
	byFingerprint, latestByLineage := make(map[uint64]branch), make(map[uint64]*branch)
	for _, b := range a.branches {
		if b.Body == nil {
			b.Body = loadBody(b.ID)
		}
		if b.Body == nil {
			continue
		}
		byFingerprint[b.ID.Fingerprint()] = branch{Leaf: b.Leaf, ancestors: b.ancestors}
		if latest := latestByLineage[b.getLineage()]; latest == nil || b.isLaterThan(latest) {
			latestByLineage[b.getLineage()] = &b
		}
	}
	latestLeaves := maps.Clone(byFingerprint)
	for _, b := range a.branches {
		if _, hasBody := byFingerprint[b.ID.Fingerprint()]; !hasBody {
			continue
		}
		for generation, encodedHash := range b.getPath().iterateAncestors() {
			delete(latestLeaves, computeFingerprint(generation, encodedHash))
		}
		if latest := latestByLineage[b.getLineage()]; latest != nil && latest.isLaterThan(&b) {
			delete(latestLeaves, b.ID.Fingerprint())
		}
	}
	return slices.SortedFunc(maps.Values(latestLeaves), func(left, right branch) int { return left.ID.Compare(right.ID) })
}

// BuildSalvagedState returns a state of the leaves that have a body, or nil if there are none.
//
// Any stored counter may cover a lost leaf or its ancestors, which a merge would then delete from other nodes.
// So the leaves get the aliases of their dots, and only the reserved entries stay, unless Salvage.Digest proves that nothing is lost.
func (a *Assembler) BuildSalvagedState(salvage Salvage) *State {
	branches := a.listLatestLeaves(salvage.LoadBody)
	if len(branches) == 0 {
		return nil
	}
	branches = salvage.omitPrunedLeaves(branches)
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
	// Unlike SetRouting, this keeps the deletion marks of lost tombstones, which a peer may return.
	salvaged.carriedRouting = newCarriedRouting(salvage.Routing)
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
