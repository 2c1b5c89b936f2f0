package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// applyRemoval drops c if that is safe, and otherwise marks it for recheck.
func (t *transaction) applyRemoval(c *change, removal *Removal, result *MergeResult) error {
	subscription := *t.database.subscription.Load()
	if subscription == nil {
		return nil
	}
	if err := validateChannels(removal.Channels); err != nil {
		return err
	}
	history := c.getHistory()
	extended := unionChannels(history, removal.Channels)
	if limit := revtree.MaxChannelHistory * revtree.MergeLimitFactor; len(extended) > limit {
		return fmt.Errorf("%w: removal has %d channels, the limit is %d", ErrLimitExceeded, len(extended), limit)
	}

	isHeld := c.state.LeafCount() > 0
	switch {
	case isHeld && isHeldOutsideRemoval(c.state, subscription, removal):
		return nil
	case !isHeld && c.loadError == nil && len(extended) == len(history) && (len(history) == 0 || c.witness.Dominates(removal.Summary)):
		// The stub already says as much, or there is no channel to announce the removal in.
		c.recheck = recheckClear
		return nil
	case !removal.Confirmed || isHeld && !removal.Summary.Dominates(c.state.Summary()):
		c.markForRecheck(removal.Summary)
		return nil
	}
	if isHeld {
		// The dropped summary holds this writer's counter, so the writer must never edit again.
		t.database.replaceWriter()
		c.state, c.isReplaced, result.Dropped = new(revtree.State), true, true
	}
	c.witness, c.stubChannels = c.witness.Union(removal.Summary), extended
	c.isModified, c.origin, c.recheck, result.Changed = true, 0, recheckClear, true
	return nil
}

// isHeldOutsideRemoval reports whether a removal that covers state leaves it in the subscription
// all the same, which happens if the sender serves only a part of the subscription.
// A removal without channels follows a lost grant, and applies to every channel.
func isHeldOutsideRemoval(state *revtree.State, subscription channelSet, removal *Removal) bool {
	if len(removal.Channels) == 0 || !removal.Summary.Dominates(state.Summary()) {
		return false
	}
	return slices.ContainsFunc(state.Audience(), func(channel string) bool {
		return subscription.contains([]byte(channel)) && !slices.Contains(removal.Channels, channel)
	})
}
