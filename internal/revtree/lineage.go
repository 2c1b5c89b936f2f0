package revtree

import "cmp"

// A lineage names the successive leaves of one branch of a wide state on one node. Only its latest member is a leaf.
// Damage can destroy the deletion of an earlier member's part, and the lineage then shows a salvage which leaf has
// replaced it, however many ids were pruned between them. See journal/bug-6-rebuild-of-wide-document.md.

// getLineage depends on the change number, so that a revision which becomes a leaf again starts another lineage.
func (b *branch) getLineage() uint64 { return cmp.Or(b.lineage, b.ID.Fingerprint()+b.changeNumber) }

// isLaterThan orders two members of a lineage.
func (b *branch) isLaterThan(other *branch) bool {
	return b.ID.generation > other.ID.generation && b.changeNumber > other.changeNumber
}

// inheritLineages passes the lineage of each removed leaf to one added leaf that descends from it, if the merge shows one.
func (m *merger) inheritLineages() {
	// A counter or a fingerprint does not name the descendant, which must be an added leaf with a short path.
	var highest *branch
	var maxRootGeneration, secondRootGeneration uint64
	for index := range m.incoming {
		if b := &m.incoming[index]; !b.isAdded() {
			continue
		} else if generation := b.getPath().getRootGeneration(); generation > maxRootGeneration {
			highest, maxRootGeneration, secondRootGeneration = b, generation, maxRootGeneration
		} else {
			secondRootGeneration = max(secondRootGeneration, generation)
		}
	}
	for _, b := range m.decided {
		successor := b.successor
		if successor == nil && secondRootGeneration <= b.ID.generation && b.ID.generation < maxRootGeneration {
			successor = highest
		}
		if b.isRemoved() && successor != nil && successor.isAdded() {
			successor.lineage = b.getLineage()
		}
	}
}
