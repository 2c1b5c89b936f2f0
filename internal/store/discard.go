package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// Discard durably forgets the state of id, with the edits that no other node has, and marks id for
// refetch so that an upstream's state replaces it. It returns ErrConflict unless the state has digest.
//
// The eviction marker has an empty evicted version. So no version vector covers the discarded dots, and if another node has
// them after all, they return as ordinary edits.
func (d *Database) Discard(id string, digest revtree.Digest) error {
	var point durabilityPoint
	if err := d.update([]string{id}, &point, func(t *transaction) error {
		c := t.byID[id]
		if !c.previous.IsHeld() {
			return ErrNotFound
		}
		if c.previous.Digest != digest {
			return fmt.Errorf("%w: the document has changed since the export", ErrConflict)
		}
		if err := t.load(c); err != nil {
			return err
		}
		t.discardState(c)
		return nil
	}); err != nil {
		return err
	}
	return d.waitForPoint(point)
}

func (t *transaction) discardState(c *change) {
	c.refetch.discarded = slices.Clone(c.state.VersionVector())
	t.replaceWithEvictionMarker(c)
	c.markForRefetch(nil)
}

// applyDiscard follows an upstream that has discarded the edits in removal. A state with an edit
// that the upstream neither supplied nor has kept stays until the user exports it. So does one that the upstream
// only forwarded, since it cannot learn that a hub has accepted it later. After discarding c, it returns
// revtree.ErrStaleHaveSet, so that the session requests the upstream's state.
func (t *transaction) applyDiscard(c *change, removal *Removal, result *MergeResult) error {
	if c.state.LeafCount() > 0 {
		subscription := *t.database.subscription.Load()
		isHeldUpstream := slices.ContainsFunc(c.state.CurrentChannels(), func(channel string) bool {
			return subscription.Contains([]byte(channel)) && !slices.Contains(removal.MissingChannels, channel) &&
				(removal.HeldChannels == nil || slices.Contains(removal.HeldChannels, channel))
		})
		if !c.isPulledOnly() && !t.provesOwnEdits(c, removal.KeptVersionVector) || !isHeldUpstream || !removal.VersionVector.Proves(c.id, c.state.VersionVector()) {
			return ErrDiscardedUpstream
		}
		t.discardState(c)
		result.Changed = true
	}
	return revtree.ErrStaleHaveSet
}

// findDiscardedVersionVector returns Transfer.Discarded and KeptVersionVector.
func (s *transferSource) findDiscardedVersionVector(r *reader, request *TransferRequest, pointer *layout.Header) (discarded, current revtree.VersionVector, _ error) {
	discarded = r.database.refetches.find(request.ID).discarded
	if len(discarded) == 0 || !s.handle.read.MeetsHistory(pointer.Channels) {
		return nil, nil, nil
	}
	// A malformed have set has no version vector, and so no discarded edit.
	claimed, _ := revtree.DecodeHaveSetVersionVector(request.HaveSet)
	current, err := r.loadVersionVector(request.ID, pointer)
	hasDiscardedEdit := slices.ContainsFunc(discarded, func(dot revtree.Dot) bool {
		return current.Counter(dot.Writer) < min(dot.Counter, claimed.Counter(dot.Writer))
	})
	// Until an upstream answers, an earlier state may be the one that it has accepted.
	if err != nil || !hasDiscardedEdit || len(current) == 0 && !claimed.Dominates(discarded) {
		return nil, nil, err
	}
	return discarded, current, nil
}
