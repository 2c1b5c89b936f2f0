package store

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// An old, often edited document is wide only through the tombstones of its resolved conflicts.
// Reading or editing its winner loads none of them; see revtree.Assembler.BuildWinnerState.

// ViewWinner is View for a visit that needs no leaf but the live ones, and no path. The State may lack the losing tombstones.
func (h *Handle) ViewWinner(id string, visit func(*Document) error) error {
	return h.viewOne(id, viewWinner, visit)
}

// loadWinnerState returns nil unless h is wide and its only live leaf has the highest id. It leaves
// any damage to loadState, and requires the document's lock.
func (r *reader) loadWinnerState(id string, h *layout.Header) *revtree.State {
	d := r.database
	if h.Flags&(layout.FlagWide|layout.FlagConflicted|layout.FlagDeleted|layout.FlagHidden) != layout.FlagWide || d.refetches.contains(id) {
		return nil
	}
	if state := d.findWideState(id); state != nil && state.Digest() == h.Digest {
		return state
	}
	winner, _, err := revtree.DecodeRevisionID(h.Winner)
	if err != nil {
		return nil
	}
	var assembler revtree.Assembler
	prefix := slices.Clip(d.space.AppendWidePrefix(nil, id))
	winnerKey := layout.AppendPartRevision(prefix, layout.PartLeaf, winner)
	// The first range has no other key if the winner is the highest leaf.
	if r.readParts(&assembler, len(prefix), kv.Range{Lower: append(prefix, layout.PartLeaf), Upper: kv.ComputeSuccessor(winnerKey)}) != nil ||
		r.readParts(&assembler, len(prefix), kv.NewPrefixRange(append(prefix, layout.PartVersionVector))) != nil {
		return nil
	}
	stored, err := r.readRecord(id, h)
	if err != nil {
		return nil
	}
	state := assembler.BuildWinnerState(stored.Payload, h.Digest, int(h.LeafCount))
	if state == nil || !state.HasRouting() { // migrateRouting needs the tombstones.
		return nil
	}
	d.cacheWideState(id, state)
	return state
}

// loadForEdit is load, but omits the losing tombstones if edit is all that t does with c, and only replaces the winner's body.
// A history record describes the tombstones, and so needs them or their cached hash.
func (t *transaction) loadForEdit(c *change, edit *Edit) error {
	tombstoneHash := t.findTombstoneHash(c)
	if t.keepsHistory && tombstoneHash == nil || c.isRepeated || edit.Path != nil || edit.Deleted || len(edit.Attachments) > 0 || edit.Parent.IsExhausted() {
		return t.load(c)
	}
	state := t.reader.loadWinnerState(c.id, &c.previous)
	if state == nil {
		return t.load(c)
	}
	if winner := state.Winner(); winner.ID != edit.Parent || !slices.Equal(winner.Channels, edit.Channels) || len(winner.Attachments) != len(edit.AttachmentStubs) {
		return t.load(c)
	}
	c.setLoadedState(state)
	if t.keepsHistory {
		c.history = newPendingHistory(state)
		c.history.previousTombstoneHash = tombstoneHash
	}
	return nil
}
