package revtree

import "slices"

// maxJoinedPathBytes is the size of all paths of a state beyond which branches no longer
// copy each other's ancestors. Without it, a small transfer could allocate leaves × revs_limit ids.
const maxJoinedPathBytes = 64 << 20

// Once the paths of a wide state total maxStoredPathBytes, a new leaf keeps only as many bytes of
// its path as the merge frees, and at least minRetainedAncestors ids.
const (
	maxStoredPathBytes   = 2 * maxJoinedPathBytes
	minRetainedAncestors = 2
)

// joinPaths gives each side the older ancestors that the other retains, prunes
// the incoming paths, and reports the pruned ids. It runs before any leaf is removed.
func (m *merger) joinPaths() {
	s := m.state
	maxAncestors := m.options.getMaxAncestors()
	m.joinableBytes = maxJoinedPathBytes
	if s.index != nil {
		m.joinableBytes -= s.index.pathBytes
	}
	for index := range m.incoming {
		b := &m.incoming[index]
		// A path whose tip is not added can still bridge two local roots.
		if p := b.getPath(); (b.isAdded() || b.ancestors.count > 0) && p.canGrow(maxAncestors) {
			// A successor takes over the path of the leaf that it replaces, which adds no bytes.
			if holder := s.findHolder(p.getRoot()); holder != nil && holder.successor == b {
				b.ancestors = p.joinAncestors(holder.getPath(), maxAncestors)
			} else if holder != nil && m.joinableBytes > 0 {
				b.ancestors = p.joinAncestors(holder.getPath(), maxAncestors)
				m.joinableBytes -= len(b.ancestors.data) - len(p.ancestors.data)
			}
		}
	}
	m.joinReplacedPaths(maxAncestors)
	if len(s.branches) > maxNarrowLeaves {
		m.extendWidePaths(maxAncestors)
	} else {
		for _, local := range s.branches {
			for index := range m.incoming {
				m.extendLocalPath(local, m.incoming[index].getPath(), maxAncestors)
			}
		}
	}
	m.pruneAddedPaths(maxAncestors)
	if m.options.OnPrune != nil {
		m.reportRemovedPaths()
	}
}

// joinReplacedPaths gives each successor the older ancestors of the leaf that it replaces.
// The holder of its root may have been another branch, such as a tombstone whose path ends at that fork.
func (m *merger) joinReplacedPaths(maxAncestors int) {
	for _, local := range m.decided {
		if b := local.successor; b != nil && b.isAdded() {
			p, source := b.getPath(), local.getPath()
			if p.canGrow(maxAncestors) && source.getRootGeneration() < p.getRootGeneration() && source.hasAncestor(p.getRoot()) {
				b.ancestors = p.joinAncestors(source, maxAncestors)
			}
		}
	}
}

func (m *merger) pruneAddedPaths(maxAncestors int) {
	availableBytes := maxStoredPathBytes
	if m.state.index != nil {
		availableBytes = max(0, availableBytes-m.state.index.pathBytes)
	}
	for _, b := range m.decided {
		if b.isRemoved() {
			availableBytes += len(b.ancestors.data)
		}
	}
	for index := range m.incoming {
		b := &m.incoming[index]
		if !b.isAdded() {
			continue
		}
		retained := b.ancestors.takeNewest(maxAncestors)
		if len(retained.data) > availableBytes {
			retained = retained.takeNewest(max(retained.limitBytes(availableBytes).count, minRetainedAncestors))
		}
		m.options.reportPruned(b.getPath(), b.ID.generation-uint64(retained.count))
		b.ancestors, availableBytes = retained, max(0, availableBytes-len(retained.data))
	}
}

// extendLocalPath extends local if source continues below its root.
func (m *merger) extendLocalPath(local *branch, source path, maxAncestors int) {
	p := local.getPath()
	if whole := source.ancestors.takeWhole().takeNewest(p.ancestors.count); !local.isRemoved() && source.tip == local.ID && whole.count > p.ancestors.takeWhole().count {
		m.state.setAncestors(local, ancestorList{slices.Concat(whole.data, p.ancestors.skipNewest(whole.count).data), p.ancestors.count})
		m.result.PathsExtended, p = true, local.getPath()
		m.noteChangedPath(local)
	}
	if local.isRemoved() || !p.canGrow(maxAncestors) || m.joinableBytes <= 0 ||
		source.getRootGeneration() >= p.getRootGeneration() || source.tip.generation < p.getRootGeneration() {
		return
	}
	if root := p.getRoot(); (isSameRevision(root, source.tip) || source.hasAncestor(root)) && !m.state.endsAtFork(local, source.getRootGeneration(), maxAncestors) {
		joined := path{local.ID, p.joinAncestors(source, maxAncestors)}
		m.noteExtendedPath(root, joined.getRoot())
		m.state.setAncestors(local, joined.ancestors)
		m.joinableBytes -= len(local.ancestors.data) - len(p.ancestors.data)
		m.result.PathsExtended = true
		m.noteChangedPath(local)
	}
}

// extendWidePaths scans the leaves at most once, and only if a path will grow.
func (m *merger) extendWidePaths(maxAncestors int) {
	roots := m.state.index.roots
	sources := make(map[uint64]path) // by the fingerprint of the root that each continues
	for index := range m.incoming {
		source := m.incoming[index].getPath()
		for generation, fingerprint := range source.iterateFingerprints() {
			if usage, found := roots[fingerprint]; found && usage.minAncestors < maxAncestors && generation > source.getRootGeneration() {
				if previous, found := sources[fingerprint]; !found || source.getRootGeneration() < previous.getRootGeneration() {
					sources[fingerprint] = source
				}
			}
		}
	}
	if len(sources) == 0 {
		return
	}
	for _, local := range m.state.branches {
		if p := local.getPath(); p.canGrow(maxAncestors) {
			if source, found := sources[p.getRoot().Fingerprint()]; found {
				m.extendLocalPath(local, source, maxAncestors)
			}
		}
	}
	for fingerprint := range sources {
		if usage, found := roots[fingerprint]; found {
			usage.minAncestors = maxAncestors // the paths that still end here are full or about to be removed
			roots[fingerprint] = usage
		}
	}
}

// reportRemovedPaths reports the ids of each removed local branch, except those
// that its successor retains.
func (m *merger) reportRemovedPaths() {
	for _, local := range m.decided {
		if !local.isRemoved() {
			continue
		}
		retainedGeneration := local.ID.generation + 1
		if local.outcome == outcomeCovered {
			m.options.OnPrune(local.ID.generation, ToggleCovered(local.ID.Fingerprint()))
			retainedGeneration--
		} else if local.successor != nil && local.successor.isAdded() {
			retainedGeneration = local.successor.getPath().getRootGeneration()
		}
		m.options.reportPruned(local.getPath(), retainedGeneration)
	}
}
