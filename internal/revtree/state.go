package revtree

import (
	"iter"
	"slices"
)

// A state above either threshold is wide: it keeps an index, and its have set is a sketch.
const (
	maxNarrowLeaves               = 16
	maxNarrowVersionVectorEntries = 128
)

// State is the replicated state of one document. Its zero value is empty. A
// mutation that returns an error leaves it unchanged. Readers may run
// concurrently with each other, but not with a mutation. Returned slices and
// leaves must not be modified, and are valid until the next mutation.
//
// Each leaf stores its own path, so there are no parent pointers to repair.
// Invariants: no leaf is on another leaf's path; the version vector covers every dot;
// the channel history includes every leaf's channels.
type State struct {
	branches       branchHeap
	versionVector  VersionVector
	channelHistory []string // sorted; replaced, never modified
	carriedRouting

	elementSum                                    uint64 // sum of the keys of all leaves and version vector entries
	liveLeafCount, textLeafCount, opaqueLeafCount int
	// liveLeafSum is the sum of the fingerprints of the live leaves.
	liveLeafSum   uint64
	metadataBytes int    // sum of Leaf.measureMetadata
	generationSum uint64 // sum of capGeneration over the leaves
	maxGeneration uint64 // never decreases: a leaf is removed only in favour of a higher one

	// omittedLeafCount is 0 except after BuildWinnerState. elementSum includes those leaves.
	omittedLeafCount int

	index *wideIndex // nil until the state is first wide
	// needsLeafHaveSet is set when a sketch was insufficient; see AppendHaveSet. hasFailedSketch lasts until the next merge.
	needsLeafHaveSet, hasFailedSketch bool
	// isPrunedToForks is set once pruneAllToForks has run.
	isPrunedToForks bool
}

// branch is a leaf with its path.
type branch struct {
	Leaf
	ancestors ancestorList
	key       uint64 // computeLeafKey

	changeNumber uint64 // see recent.go; 0 unless the leaf was changed in a wide state
	lineage      uint64 // see lineage.go; 0 unless the leaf has replaced another in a wide state
	isUnflushed  bool   // the leaf was added or got other dots since FlushParts

	heapIndex int
	slot      int32 // index into ancestorIndex.slots

	// Scratch space of one merge; zero between merges.
	outcome   outcome
	successor *branch // an incoming branch whose path includes this leaf
}

func (b *branch) getPath() path { return path{b.ID, b.ancestors} }

// IsWide reports whether the state is, or once was, large enough that it should
// be stored in parts; see FlushParts.
func (s *State) IsWide() bool { return s.index != nil }

func (s *State) exceedsNarrowLimits() bool {
	return len(s.branches) > maxNarrowLeaves || len(s.versionVector) > maxNarrowVersionVectorEntries
}

// Winner returns the first leaf in CompareLeaves order, or nil for the empty state.
func (s *State) Winner() *Leaf {
	if len(s.branches) == 0 {
		return nil
	}
	return &s.branches[0].Leaf
}

// Leaf returns the leaf named id, or nil.
func (s *State) Leaf(id RevisionID) *Leaf {
	if b := s.findBranch(id); b != nil {
		return &b.Leaf
	}
	return nil
}

// Leaves returns a new slice of all leaves in CompareLeaves order.
func (s *State) Leaves() []*Leaf {
	leaves := make([]*Leaf, len(s.branches))
	for index, b := range s.branches {
		leaves[index] = &b.Leaf
	}
	slices.SortFunc(leaves, CompareLeaves)
	return leaves
}

// AllLeaves yields the leaves, the winner first and the others in no defined order.
func (s *State) AllLeaves() iter.Seq[*Leaf] {
	return func(yield func(*Leaf) bool) {
		for _, b := range s.branches {
			if !yield(&b.Leaf) {
				return
			}
		}
	}
}

// LeafCount returns the number of leaves, tombstones included.
func (s *State) LeafCount() int { return len(s.branches) + s.omittedLeafCount }

// LiveLeafCount returns the number of leaves that are not tombstones.
func (s *State) LiveLeafCount() int { return s.liveLeafCount }

// MaxGeneration returns the highest generation of any leaf, or 0.
func (s *State) MaxGeneration() uint64 { return s.maxGeneration }

// VersionVector returns the history version vector.
func (s *State) VersionVector() VersionVector { return s.versionVector }

// ChannelHistory returns every channel that a revision has named, sorted. It grants nothing; routing.State.History does.
func (s *State) ChannelHistory() []string { return s.channelHistory }

// Digest returns the digest of the state.
func (s *State) Digest() Digest { return s.TreeDigest() + s.routingDigest }

// TreeDigest returns the digest of the state without its routing state.
func (s *State) TreeDigest() Digest {
	if len(s.branches) == 0 {
		return 0
	}
	return computeDigest(s.elementSum, s.channelHistory)
}

// Contains reports whether id is a leaf or a retained ancestor.
func (s *State) Contains(id RevisionID) bool { return s.findHolder(id) != nil }

// Path returns id and its retained ancestors up to an abbreviated one, newest first, or nil if the state does not contain id.
func (s *State) Path(id RevisionID) []RevisionID {
	holder := s.findHolder(id)
	if holder == nil {
		return nil
	}
	p := path{id, holder.ancestors.skipNewest(int(holder.ID.generation - id.generation))}
	return p.appendAncestorIDs(append(make([]RevisionID, 0, 1+p.ancestors.count), id))
}

// DescendantLeaves returns the leaves whose retained path includes any of ids, in CompareLeaves order.
// The path of a tombstone counts as in CompletePath. Each path is read once, whatever the number of ids.
func (s *State) DescendantLeaves(ids ...RevisionID) []*Leaf {
	var leaves []*Leaf
	ancestors := newAncestorSet()
	for _, id := range ids {
		if b := s.findBranch(id); b != nil {
			leaves = append(leaves, &b.Leaf)
		} else if s.findDescendant(id) != nil {
			ancestors.add(id)
		}
	}
	for index := 0; len(ancestors.members) > 0 && index < len(s.branches); index++ {
		if b := s.branches[index]; s.descendsFrom(b, ancestors) {
			leaves = append(leaves, &b.Leaf)
		}
	}
	slices.SortFunc(leaves, CompareLeaves)
	return slices.Compact(leaves)
}

// Revisions yields every retained id once, with its parent, or the zero id for a root.
func (s *State) Revisions() iter.Seq2[RevisionID, RevisionID] {
	return func(yield func(id, parent RevisionID) bool) {
		hasParent := make(map[RevisionID]bool)
		var roots []RevisionID
		for _, b := range s.getSortedBranches() {
			id := b.ID
			for generation, encodedHash := range (path{b.ID, b.ancestors.takeWhole()}).iterateAncestors() {
				parent := newDecodedRevisionID(generation, encodedHash)
				if !hasParent[id] && !yield(id, parent) {
					return
				}
				hasParent[id], id = true, parent
			}
			roots = append(roots, id)
		}
		for _, root := range roots {
			if !hasParent[root] && !yield(root, RevisionID{}) {
				return
			}
			hasParent[root] = true
		}
	}
}

// LeafChannels returns the sorted channels of the live leaves. With no live leaf it is those of the
// tombstones, or the channel history if a tombstone has none. Releases up to 0.2.0 route by it.
func (s *State) LeafChannels() []string {
	if s.index != nil {
		return s.index.channels.getCurrentChannels(s)
	}
	var currentChannels []string
	for _, b := range s.branches {
		switch {
		case b.Deleted && s.liveLeafCount > 0:
		case b.Deleted && len(b.Channels) == 0:
			return s.channelHistory
		default:
			currentChannels = UnionChannels(currentChannels, b.Channels)
		}
	}
	return currentChannels
}

// Clone returns an independent copy. It shares the immutable bodies and paths.
func (s *State) Clone() *State {
	branches := make([]branch, len(s.branches))
	for index, b := range s.branches {
		branches[index] = branch{Leaf: b.Leaf, ancestors: b.ancestors}
	}
	clone := newState(branches, slices.Clone(s.versionVector), s.channelHistory)
	clone.carriedRouting = s.carriedRouting
	return clone
}

func (s *State) findBranch(id RevisionID) *branch {
	if s.index != nil && !id.isAbbreviated() {
		return s.index.branchesByID[id]
	}
	for _, b := range s.branches {
		if isSameRevision(b.ID, id) {
			return b
		}
	}
	return nil
}

// findDescendant returns a branch that has id as a retained ancestor, or nil. It prefers the winner.
func (s *State) findDescendant(id RevisionID) *branch {
	switch {
	case id.generation >= s.maxGeneration:
		return nil
	case len(s.branches) > maxNarrowLeaves && !s.branches[0].getPath().hasAncestor(id):
		return s.index.ancestors.findDescendant(s.branches, id)
	default:
		return scanForDescendant(s.branches, id)
	}
}

func scanForDescendant(branches []*branch, id RevisionID) *branch {
	for _, b := range branches {
		if b.getPath().hasAncestor(id) {
			return b
		}
	}
	return nil
}

// findHolder returns a branch whose path includes id, or nil.
func (s *State) findHolder(id RevisionID) *branch {
	if b := s.findBranch(id); b != nil {
		return b
	}
	return s.findDescendant(id)
}

// getSortedBranches returns the branches in encoding order. The result must not be modified.
func (s *State) getSortedBranches() []*branch {
	if len(s.branches) < 2 {
		return s.branches
	}
	return slices.SortedFunc(slices.Values(s.branches), compareBranchIDs)
}

// compareBranchIDs defines the encoding order: descending id.
func compareBranchIDs(left, right *branch) int { return right.ID.Compare(left.ID) }

// SubtractChannels returns the members of channels that are not in the sorted list excluded.
func SubtractChannels(channels, excluded []string) (difference []string) {
	for _, channel := range channels {
		if _, found := slices.BinarySearch(excluded, channel); !found {
			difference = append(difference, channel)
		}
	}
	return difference
}

// UnionChannels returns the union of two sorted lists, which may be one of them.
func UnionChannels(left, right []string) []string {
	if len(left) == 0 {
		return right
	}
	added := SubtractChannels(right, left)
	if len(added) == 0 {
		return left
	}
	union := slices.Concat(left, added)
	slices.Sort(union)
	return union
}
