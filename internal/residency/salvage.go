package residency

import (
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// hasSalvagedSubset reports whether one side of a merge was salvaged from a damaged disk, and has no edit that the other lacks.
// Its lost leaves would look like a move or a deletion, so the other side's routing holds as it is.
// The sender must be one that may move the document, because it can construct such a state.
func hasSalvagedSubset(state *revtree.State, transfer *revtree.Transfer) bool {
	received := transfer.VersionVector()
	return isSalvagedSubset(transfer.Leaves(), state.VersionVector()) ||
		isSalvagedSubset(slices.Values([]*revtree.Leaf{state.Winner()}), received) && isSalvagedSubset(slices.Values(state.Leaves()), received)
}

func isSalvagedSubset(leaves iter.Seq[*revtree.Leaf], other revtree.VersionVector) (hasAlias bool) {
	for leaf := range leaves {
		if !other.CoversAny(leaf.Dots) {
			if hasAlias = other.CoversLeaf(leaf.Dots); !hasAlias {
				break
			}
		}
	}
	return hasAlias
}
