package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// OwnEditRetention is how long a node keeps a removed document with edits that it uploaded, if only
// one hub holds them. It is the age of the oldest backup whose restore loses none of those edits.
// A full disk does not shorten it: a refused write is reported, and a lost edit is not.
const OwnEditRetention = 30 * 24 * time.Hour

// hasRetentionExpired takes a recheckMarker.retainedAt, which is 0 before the retention has begun.
func hasRetentionExpired(retainedAt int64) bool {
	return retainedAt != 0 && time.Since(time.Unix(retainedAt, 0)) >= OwnEditRetention
}

// applyRemoval drops c if that is safe. Otherwise it marks c for recheck, and hides it if removal
// covers it. origin is the sender's epoch.
func (t *transaction) applyRemoval(c *change, removal *Removal, origin uint64, result *MergeResult) error {
	if removal.IsDiscarded {
		return t.applyDiscard(c, removal.Summary, result)
	}
	subscription := *t.database.subscription.Load()
	if subscription == nil {
		return nil
	}
	if err := validateChannels(removal.Channels); err != nil {
		return err
	}
	history := c.getHistory()
	extended := revtree.UnionChannels(history, sortChannels(removal.Channels))
	if limit := revtree.MaxChannelHistory * revtree.MergeLimitFactor; len(extended) > limit {
		return fmt.Errorf("%w: removal has %d channels, the limit is %d", ErrLimitExceeded, len(extended), limit)
	}

	isHeld := c.state.LeafCount() > 0
	if isHeld {
		t.noteOwnEdit(c, c.state.ReissueUnproven(removal.Summary, t.buildOptions(c, nil)))
	}
	switch {
	case len(removal.Summary) == 0:
		if isHeld && !c.isHidden {
			return ErrDiscardedUpstream
		}
	case isHeld && isHeldOutsideRemoval(c.state, subscription, removal):
	case !isHeld && c.loadError == nil && len(extended) == len(history) && (len(history) == 0 || c.witness.Dominates(removal.Summary)):
		// The stub already says as much, or there is no channel to announce the removal in.
		c.recheck.action = recheckClear
	case !removal.Confirmed && !removal.IsComplete || isHeld && !removal.Summary.Dominates(c.state.Summary()):
		c.markForRecheck(removal.Summary)
	case !removal.Confirmed || isHeld && t.mustRetain(c, removal):
		if c.markForRecheck(removal.Summary); removal.Confirmed {
			c.recheck.action = recheckRetain
		}
		result.Changed = c.setHidden(isHeld, origin)
	default:
		c.isWitnessReplicated = !removal.IsSingleCopy && (c.isWitnessReplicated || removal.Summary.Dominates(c.witness))
		c.witness, c.stubChannels, c.recheck.action = c.witness.Union(removal.Summary), extended, recheckClear
		result.Changed, result.Dropped = true, isHeld
		t.replaceWithStub(c)
	}
	return nil
}

// replaceWithStub deletes the state of c, if it has one.
func (t *transaction) replaceWithStub(c *change) {
	if c.state.LeafCount() > 0 {
		// The dropped summary holds this writer's counter, so the writer must never edit again.
		t.database.replaceWriter()
		c.state, c.isReplaced = new(revtree.State), true
	}
	c.isModified, c.isHidden, c.origin = true, false, 0
}

// mustRetain reports whether a restore of the only hub could still need the state of c.
func (t *transaction) mustRetain(c *change, removal *Removal) bool {
	return removal.IsSingleCopy && !c.isPulledOnly() && !hasRetentionExpired(t.database.rechecks.find(c.id).retainedAt)
}

// isPulledOnly reports whether every edit in the state of c came from an upstream.
func (c *change) isPulledOnly() bool {
	return !c.hasOwnEdit && (!c.previous.IsHeld() || c.previous.Flags&layout.FlagPulledOnly != 0)
}

// computeRemovalFlags returns the flags of the next header that concern dropping.
func (c *change) computeRemovalFlags(subscription layout.ChannelSet) (flags uint64) {
	isHeld := c.state.LeafCount() > 0
	if isHeld && c.isHidden {
		flags |= layout.FlagHidden
	}
	if isHeld && subscription != nil && c.isPulledOnly() {
		flags |= layout.FlagPulledOnly
	}
	if !isHeld && c.isWitnessReplicated {
		flags |= layout.FlagReplicated
	}
	return flags
}

// relayConfirmation passes on the confirmation that this node has received for a stub or a hidden document.
func (d *Database) relayConfirmation(id string, pointer *layout.Header, removal *Removal) {
	removal.Confirmed = pointer.IsStub() && len(removal.Summary) > 0 || pointer.IsHidden() && d.rechecks.find(id).retainedAt != 0
	removal.IsSingleCopy = removal.Confirmed && pointer.Flags&layout.FlagReplicated == 0
}

// isHeldOutsideRemoval reports whether a removal that covers state leaves it in the subscription
// all the same, which happens if the sender serves only a part of the subscription.
// A removal without channels follows a lost grant, and applies to every channel.
func isHeldOutsideRemoval(state *revtree.State, subscription layout.ChannelSet, removal *Removal) bool {
	if len(removal.Channels) == 0 || !removal.Summary.Dominates(state.Summary()) {
		return false
	}
	return slices.ContainsFunc(state.Audience(), func(channel string) bool {
		return subscription.Contains([]byte(channel)) && !slices.Contains(removal.Channels, channel)
	})
}
