package revtree

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A node knows an id if it is a leaf, on a path or among the fingerprints. See journal/ids-outrank-counters.md.

// maxOpenRoots bounds Gaps.Roots. The floor replaces the lowest ones beyond it.
const maxOpenRoots = 64

// An OpenRoot is a known id whose parent may be unknown.
type OpenRoot struct{ Generation, Fingerprint uint64 }

func newOpenRoot(id RevisionID) OpenRoot { return OpenRoot{id.generation, id.Fingerprint()} }

func compareOpenRoots(left, right OpenRoot) int {
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), cmp.Compare(left.Fingerprint, right.Fingerprint))
}

// Gaps bounds the ancestors of a document that a node does not know. The zero value means that it knows all.
//
// Invariant: the parent of a known id is known, unless the id is in Roots or the parent's generation is at most Floor.
type Gaps struct {
	Floor uint64
	Roots []OpenRoot // ascending; replaced, never modified
}

// MaxGeneration returns the generation above which the node knows every ancestor.
func (g *Gaps) MaxGeneration() uint64 {
	if len(g.Roots) == 0 {
		return g.Floor
	}
	return max(g.Floor, g.Roots[len(g.Roots)-1].Generation-1)
}

// RaiseFloor records that any id up to generation may be unknown.
func (g *Gaps) RaiseFloor(generation uint64) {
	g.Floor = max(g.Floor, min(generation, MaxGeneration))
	for len(g.Roots) > 0 && g.Roots[0].Generation <= g.Floor+1 {
		g.Roots = g.Roots[1:]
	}
}

func (g *Gaps) isOpen(root OpenRoot) bool {
	return root.Generation <= g.Floor+1 || slices.Contains(g.Roots, root)
}

func (g *Gaps) openRoot(root OpenRoot) {
	if g.isOpen(root) {
		return
	}
	index, _ := slices.BinarySearchFunc(g.Roots, root, compareOpenRoots)
	if g.Roots = slices.Concat(g.Roots[:index], []OpenRoot{root}, g.Roots[index:]); len(g.Roots) > maxOpenRoots {
		g.RaiseFloor(g.Roots[0].Generation - 1)
	}
}

func (g *Gaps) closeRoots(hasKnownParent func(OpenRoot) bool) {
	g.Roots = slices.DeleteFunc(slices.Clone(g.Roots), hasKnownParent)
}

// AppendGaps appends the floor, the number of roots, and the generation and fingerprint of each.
func AppendGaps(dst []byte, gaps *Gaps) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, gaps.Floor), uint64(len(gaps.Roots)))
	for _, root := range gaps.Roots {
		dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, root.Generation), root.Fingerprint)
	}
	return dst
}

// DecodeGaps decodes the output of AppendGaps.
func DecodeGaps(data []byte) (Gaps, error) {
	d := newDecoder(data)
	gaps := d.readGaps()
	return gaps, d.checkEnd()
}

func (d *decoder) readGaps() (gaps Gaps) {
	gaps.RaiseFloor(d.ReadUvarint())
	for range d.readCount("open root", maxOpenRoots, 9) {
		gaps.openRoot(OpenRoot{min(d.ReadUvarint(), MaxGeneration), d.ReadUint64()})
	}
	return gaps
}

// ComputePathGaps returns the gaps of a node that holds s and no fingerprint.
func (s *State) ComputePathGaps() (gaps Gaps) {
	if s.omittedLeafCount > 0 {
		return Gaps{Floor: s.maxGeneration - 1}
	}
	for _, b := range s.getSortedBranches() {
		if p := b.getPath(); p.getRootGeneration() > gaps.Floor+1 {
			if _, isContinued := s.findContinuation(p); !isContinued {
				gaps.openRoot(newOpenRoot(p.getRoot()))
			}
		}
	}
	return gaps
}

// isKnown reports whether the node knew id before the merge.
func (m *merger) isKnown(id RevisionID) bool {
	return m.state.Contains(id) || m.hasFingerprint(id.generation, id.Fingerprint())
}

func (m *merger) hasFingerprint(generation, fingerprint uint64) bool {
	return m.options.HasFingerprint != nil && generation < m.state.maxGeneration && m.options.HasFingerprint(generation, fingerprint)
}

// listUnknownRoots returns the added leaves whose paths start above an id that neither this node nor another added path has.
func (m *merger) listUnknownRoots() (branches []*branch) {
	for index := range m.incoming {
		b := &m.incoming[index]
		if p := b.getPath(); b.isAdded() && p.getRootGeneration() > 1 && !m.isKnown(p.getRoot()) {
			branches = append(branches, b)
		}
	}
	if len(branches) == 0 || len(m.incoming) == 1 {
		return branches
	}
	hasParent := m.collectAddedChildren()
	return slices.DeleteFunc(branches, func(b *branch) bool { return hasParent[b.getPath().getRoot().Fingerprint()] })
}

// collectAddedChildren returns the fingerprints of the ids whose parent is on the path of an added leaf.
func (m *merger) collectAddedChildren() map[uint64]bool {
	children := make(map[uint64]bool)
	for index := range m.incoming {
		if b := &m.incoming[index]; b.isAdded() {
			for generation, fingerprint := range b.getPath().iterateFingerprints() {
				if generation > b.getPath().getRootGeneration() {
					children[fingerprint] = true
				}
			}
		}
	}
	return children
}

// computeMergedGaps returns the gaps after the merge. unknownRoots is the result of listUnknownRoots.
func (m *merger) computeMergedGaps(unknownRoots []*branch) Gaps {
	gaps, sender := *m.options.LoadGaps(), m.senderFingerprints.getGaps()
	if sender != nil {
		m.mergeSenderGaps(&gaps, sender)
	}
	for _, b := range unknownRoots {
		if root := newOpenRoot(b.getPath().getRoot()); sender == nil || sender.isOpen(root) {
			gaps.openRoot(root)
		}
	}
	if sender == nil && m.senderFingerprints != nil {
		gaps.RaiseFloor(m.senderFingerprints.blocks.MaxGeneration()) // Release 0.4.0 does not tell which of them are open.
	}
	return gaps
}

// mergeSenderGaps applies to a reply after which this node knows every id that the sender knows above its floor.
func (m *merger) mergeSenderGaps(gaps, sender *Gaps) {
	reply := m.senderFingerprints
	if len(sender.Roots) == 0 && sender.Floor < gaps.Floor && !slices.ContainsFunc(m.listUnsharedCandidates(), (*branch).isKeptUnshared) {
		*gaps = *sender
		return
	}
	gaps.closeRoots(func(root OpenRoot) bool {
		return slices.Contains(reply.matches, root.Fingerprint) && !sender.isOpen(root)
	})
	if sender.Floor <= gaps.Floor && len(sender.Roots) == 0 {
		return
	}
	isRetained := make(map[uint64]bool)
	for _, b := range m.state.branches {
		for _, fingerprint := range b.getPath().iterateFingerprints() {
			isRetained[fingerprint] = true
		}
	}
	isNew := func(generation, fingerprint uint64) bool {
		return !isRetained[fingerprint] && !m.hasFingerprint(generation, fingerprint)
	}
	reply.blocks.Visit(func(generation, fingerprint uint64) {
		if sender.Floor > gaps.Floor && generation <= sender.Floor+1 && isNew(generation, fingerprint) && isNew(generation, ToggleCovered(fingerprint)) {
			gaps.RaiseFloor(sender.Floor)
		}
	})
	for _, root := range sender.Roots {
		if isNew(root.Generation, root.Fingerprint) {
			gaps.openRoot(root)
		}
	}
}

// noteExtendedPath precedes the extension of a local path from previousRoot down to root.
func (m *merger) noteExtendedPath(previousRoot, root RevisionID) {
	if m.options.LoadGaps == nil || m.senderFingerprints.getGaps() != nil {
		return
	}
	gaps := m.options.LoadGaps()
	gaps.closeRoots(func(open OpenRoot) bool { return open == newOpenRoot(previousRoot) })
	if root.generation > 1 && !m.isKnown(root) {
		gaps.openRoot(newOpenRoot(root))
	}
}
