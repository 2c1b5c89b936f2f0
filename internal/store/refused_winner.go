package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// errTombstoneWithheld marks a tombstone that does not become pending. A stock replicator
// offers every leaf again with the next change of the document, which corrects the winner.
var errTombstoneWithheld = errors.New("the tombstone is withheld")

// FailedWinners holds, by document id, the replicated live revisions of one request that were refused for good.
// Without such a revision, the tombstone of a resolution would count as a deletion.
type FailedWinners map[string][]failedWinner

type failedWinner struct {
	revision revtree.RevisionID
	cause    error
}

// AddFailure records that cause has refused a live revision of the document id.
func (f FailedWinners) AddFailure(id string, revision revtree.RevisionID, cause error) {
	const maxCount = 16 // keeps CheckTombstone linear in the size of the request
	if len(f[id]) < maxCount {
		f[id] = append(f[id], failedWinner{revision, cause})
	}
}

// CheckTombstone returns the Edit.LastLeafError of edit. It wraps the cause of a failure if edit is a replicated tombstone of another branch.
func (f FailedWinners) CheckTombstone(edit *Edit) error {
	for _, winner := range f[edit.ID] {
		if edit.Deleted && edit.Path != nil && !slices.Contains(edit.Path, winner.revision) {
			return fmt.Errorf("the live revision %s was refused: %w", winner.revision, winner.cause)
		}
	}
	return nil
}

// checkLastLeaf refuses a tombstone that would leave state no live leaf within its current channels, although its
// sender has one that was refused. Beside leaves of former channels alone, the tombstone would open a delete conflict.
func (f FailedWinners) checkLastLeaf(state *revtree.State, edit *Edit) error {
	cause := cmp.Or(edit.LastLeafError, f.CheckTombstone(edit))
	if cause == nil {
		return nil
	}
	if state.LiveLeafCount() > 0 {
		currentChannels := state.CurrentChannels()
		for _, leaf := range state.Leaves() {
			if !leaf.Deleted && !slices.Contains(edit.Path, leaf.ID) && len(revtree.SubtractChannels(leaf.Channels, currentChannels)) == 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: %w", errTombstoneWithheld, cause)
}
