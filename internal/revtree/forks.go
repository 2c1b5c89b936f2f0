package revtree

import (
	"math"
	"sort"
)

// A losing tombstone keeps only the ids of its own branch and the fork, which is what a stock peer
// needs to link it to the leaf that it holds. Older ids belong to the winner's path, and are pruned
// with it. Where no fork is evident, the path stays. See journal/aged-history.md.

// maxScannedLeaves is the number of leaves above which only the winner's path continues another.
const maxScannedLeaves = 256

// findForkGeneration returns the generation of the newest ancestor of p that other includes, or 0.
func (p path) findForkGeneration(other path) uint64 {
	if p.tip.generation <= other.getRootGeneration() || p.getRootGeneration() > other.tip.generation {
		return 0
	}
	var buffer [1 + MaxHashLength]byte
	otherGeneration, otherHash, remaining := other.tip.generation, other.tip.appendEncodedHash(buffer[:0]), other.ancestors.data
	for generation, encodedHash := range p.iterateAncestors() {
		for ; otherGeneration > generation; otherGeneration-- {
			if len(remaining) == 0 {
				return 0
			}
			length := getEncodedHashLength(remaining[0])
			otherHash, remaining = remaining[:length], remaining[length:]
		}
		if otherGeneration == generation && isSameHash(generation, otherHash, encodedHash) {
			return generation
		}
	}
	return 0
}

// findPrunedForkGeneration returns the generation of an ancestor of p below endGeneration that
// wasPruned reports, normally the newest. It returns 0 if there is none above the root of p.
func (p path) findPrunedForkGeneration(endGeneration uint64, wasPruned func(RevisionID) bool) uint64 {
	isPruned := func(generation uint64) bool {
		return wasPruned(newDecodedRevisionID(generation, p.getEncodedAncestor(generation)))
	}
	first, end := p.getRootGeneration()+1, min(endGeneration, p.tip.generation)
	if wasPruned == nil || first >= end || !isPruned(first) {
		return 0
	}
	return first + uint64(sort.Search(int(end-first-1), func(index int) bool { return !isPruned(first + 1 + uint64(index)) }))
}

// findTrunk returns the winner's path if the tombstone b may leave its older ids to it. The winner
// must be live, and must retain those ids unless its path is full.
func (s *State) findTrunk(b *branch, rootGeneration uint64, maxAncestors int) (trunk path, found bool) {
	if !b.Deleted || s.liveLeafCount == 0 {
		return path{}, false
	}
	trunk = s.branches[0].getPath()
	return trunk, trunk.ancestors.count >= maxAncestors || trunk.getRootGeneration() <= rootGeneration
}

// endsAtFork reports whether pruneToFork would undo the extension of b down to rootGeneration.
func (s *State) endsAtFork(b *branch, rootGeneration uint64, maxAncestors int) bool {
	trunk, found := s.findTrunk(b, rootGeneration, maxAncestors)
	return found && trunk.hasAncestor(b.getPath().getRoot())
}

// pruneToFork shortens the path of b if b is a losing tombstone, and reports whether it did.
func (s *State) pruneToFork(b *branch, options *Options) (isPruned bool) {
	p := b.getPath()
	trunk, found := s.findTrunk(b, p.getRootGeneration(), options.getMaxAncestors())
	if !found {
		return false
	}
	forkGeneration := p.findForkGeneration(trunk)
	if forkGeneration == 0 {
		forkGeneration = p.findPrunedForkGeneration(trunk.getRootGeneration(), func(id RevisionID) bool {
			return options.HasFingerprint != nil && options.HasFingerprint(id.generation, id.Fingerprint())
		})
	}
	if forkGeneration <= p.getRootGeneration() {
		return false
	}
	options.reportPruned(p, min(forkGeneration, trunk.getRootGeneration()))
	s.setFinalAncestors(b, b.ancestors.takeNewest(int(b.ID.generation-forkGeneration)))
	return true
}

// setFinalAncestors is setAncestors for a path that gives extendWidePaths no reason to scan the leaves.
// Otherwise each deletion of a sibling would extend and shorten all earlier tombstones again.
func (s *State) setFinalAncestors(b *branch, ancestors ancestorList) {
	if s.index == nil {
		s.setAncestors(b, ancestors)
		return
	}
	root := path{b.ID, ancestors}.getRoot().Fingerprint()
	usage, found := s.index.roots[root]
	if !found {
		usage.minAncestors = math.MaxInt
	}
	s.setAncestors(b, ancestors)
	usage.pathCount++
	s.index.roots[root] = usage
}

// pruneAllToForks shortens the paths that an older release has stored, or whose fork was not evident.
func (s *State) pruneAllToForks(options *Options) (isPruned bool) {
	for _, b := range s.branches {
		isPruned = s.pruneToFork(b, options) || isPruned
	}
	s.isPrunedToForks = true
	return isPruned
}

// pruneChangedTombstones visits every tombstone only the first time after the state was loaded.
func (m *merger) pruneChangedTombstones() {
	s := m.state
	if len(m.changedTombstones) > 0 && !s.isPrunedToForks {
		s.pruneAllToForks(&m.options)
		return
	}
	for _, b := range m.changedTombstones {
		s.pruneToFork(b, &m.options)
	}
}

// findContinuation returns the root of p with the older ancestors that another path retains.
func (s *State) findContinuation(p path) (older path, found bool) {
	rootGeneration, candidates := p.getRootGeneration(), s.branches
	if rootGeneration == 1 || len(candidates) == 1 {
		return path{}, false
	}
	if len(candidates) > maxScannedLeaves {
		candidates = candidates[:1]
	}
	root := p.getRoot()
	for _, b := range candidates {
		if source := b.getPath(); source.getRootGeneration() < rootGeneration && source.hasAncestor(root) {
			return path{root, b.ancestors.skipNewest(int(b.ID.generation - rootGeneration))}, true
		}
	}
	return path{}, false
}

// descendsFrom reports whether one of ancestors is on the path of b or, for a tombstone, on a continuation of it.
func (s *State) descendsFrom(b *branch, ancestors *ancestorSet) bool {
	for p, found := b.getPath(), true; found; p, found = s.findContinuation(p) {
		if ancestors.intersects(p) {
			return true
		}
		if !b.Deleted || p.getRootGeneration() <= ancestors.minGeneration {
			break
		}
	}
	return false
}

// CompletePath is Path, continued along the other paths up to revsLimit ids. For a losing tombstone
// that restores the ids below the fork, as long as the winner retains them.
func (s *State) CompletePath(id RevisionID, revsLimit int) []RevisionID {
	ids := s.Path(id)
	for len(ids) > 0 && len(ids) < revsLimit {
		older, found := s.findContinuation(path{tip: ids[len(ids)-1]})
		if !found || older.ancestors.takeWhole().count == 0 {
			break
		}
		older.ancestors = older.ancestors.takeNewest(revsLimit - len(ids))
		ids = older.appendAncestorIDs(ids)
	}
	return ids
}
