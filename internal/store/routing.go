package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// This file derives the inputs of package routing from a Handle. Every change computes the next routing state
// under the document's lock before it changes the tree: routing_merge.go for transfers, and routing_write.go for edits.

// RefusalError reports a change that routing.Admit has not admitted. The document is unchanged.
type RefusalError struct{ Reason routing.Reason }

func (e *RefusalError) Error() string { return fmt.Sprintf("%s: %s", ErrForbidden, e.Reason) }

// Unwrap returns ErrForbidden.
func (e *RefusalError) Unwrap() error { return ErrForbidden }

// errDisplacesStored reports a transfer that replaces another creation of its id. See Incoming.displaces.
var errDisplacesStored = fmt.Errorf("%w: %s", ErrForbidden, routing.ReasonOtherCreation)

// errCovered ends a refused change that would add nothing to the stored document. It counts as a success.
var errCovered = errors.New("the stored document covers the change")

func (a Access) buildRoutingAccess() routing.Access {
	return routing.Access{
		Name: a.Name, ReadAll: a.ReadAll, WriteAll: a.WriteAll, Read: a.Read, Write: a.Write,
		CanAssign: a.CanAssign || a.Tier != TierDevice && a.IsFull(),
	}
}

// isTablet reports whether d issues no assignments.
func (d *Database) isTablet() bool { return d.engine.store.options.Profile == ProfileTablet }

// isServed reports whether the subscription includes one of channels.
func (d *Database) isServed(channels []string) bool {
	subscription := *d.subscription.Load()
	return subscription == nil || slices.ContainsFunc(channels, func(channel string) bool { return subscription.Contains([]byte(channel)) })
}

// describeServer returns this node as the judge of a change of the loaded document c. The store does not know the grants of
// a depot's credential. The subscription stands for its read grants, and the hub verifies what it has issued.
func (d *Database) describeServer(c *change) routing.Server {
	server := routing.Server{IsHub: !d.isDownstream(), Time: uint64(time.Now().UnixMilli())}
	if !server.IsHub {
		subscription := d.Subscription()
		server.Access, server.Serves = routing.Access{ReadAll: subscription == nil, Read: subscription, WriteAll: true}, d.isServed
		server.IsDocumentHidden = subscription != nil && c.isRemoved()
	}
	return server
}

// admitChange returns the Admission of push into the loaded document c, or a RefusalError.
// A former Access counts if it admits a replicated change, its move or its creation as claimed, and the present one does not.
// transfer is nil unless push is its routing, whose migrated assignments are then reconciled under each Access.
func (h *Handle) admitChange(server routing.Server, c *change, push routing.Push, transfer *revtree.Transfer) (routing.Admission, error) {
	if server.IsHub {
		server.LimitFactor = mergeLimitFactors[h.access.Tier]
	}
	push.IsFromDepot = h.access.Tier == TierDepot || h.replay.isFromDepot
	requested := push.State.Channels()
	if len(push.NewLeaves) > 0 {
		requested = push.NewLeaves[0].Channels
	}
	claimed := push.State
	push = h.reconcilePush(c, push, transfer, h.access)
	admission := h.replay.admitPush(server, h.access, c.state.Routing(), push)
	isOwnCreation := func(a routing.Admission) bool { return routing.HaveDistinctCreations(a.State, push.State) }
	isAsRequested := func(a routing.Admission) bool {
		return a.Reason == routing.ReasonNone && !isOwnCreation(a) && slices.Equal(a.State.Channels(), requested)
	}
	isWhole := func(a routing.Admission) bool {
		return isAsRequested(a) && (c.state.Routing().IsAssigned() || a.State.PreservesCreation(claimed))
	}
	if push.Kind != routing.KindWrite && h.listFormerAccess != nil && !h.isTrusted() && !isWhole(admission) {
		former, err := h.listFormerAccess()
		if err != nil {
			return routing.Admission{}, err
		}
		for _, access := range former {
			access.Name = h.access.Name
			other := h.replay.admitPush(server, access, c.state.Routing(), h.reconcilePush(c, push, transfer, access))
			if other.Reason == routing.ReasonNone && (h.combinesGrantsToRead(c, access, other.State.Channels()) || h.exposesStoredContent(c, push, other.State.Channels())) {
				continue
			}
			// The sender gets no removal in a channel that it requests and the history lacks. Adding it would combine the two
			// grants, and give the present one lasting access. So such a push stays refused.
			needsBothGrants := len(other.State.AddRequestedChannels(push.State, h.access.buildRoutingAccess()).History) > len(other.State.History)
			if isWhole(other) || isAsRequested(other) && !isWhole(admission) || other.Reason == routing.ReasonNone && admission.Reason != routing.ReasonNone && !needsBothGrants {
				admission = other
			} else if isOwnCreation(admission) && other.Reason == routing.ReasonUnverifiedAssignment {
				admission = other // The sender has pulled the document under this grant, so its creation is yet to arrive.
			}
		}
	}
	switch admission.Reason {
	case routing.ReasonNone:
		if h.replay.isDryRun {
			return routing.Admission{}, errCovered
		}
		if len(admission.State.History) == len(c.state.Routing().History) && !admission.DisplacesStored {
			return admission, nil
		}
		return admission, validateChannels(admission.State.History)
	case routing.ReasonLimitExceeded:
		return routing.Admission{}, fmt.Errorf("%w: %s", ErrLimitExceeded, admission.Reason)
	default:
		if err := h.CheckUploadGrant(); err != nil {
			return routing.Admission{}, err
		}
		return routing.Admission{}, h.buildRefusal(admission.Reason, c, requested)
	}
}

// combinesGrantsToRead reports whether a move of c to channels would make it readable to h through a channel that former
// may not write. The history excuses that for a holder, but the present grants of h can extend the history.
func (h *Handle) combinesGrantsToRead(c *change, former Access, channels []string) bool {
	return !former.WriteAll && !h.read.MeetsCurrentChannels(c.previous.Channels) && slices.ContainsFunc(channels, func(channel string) bool {
		return h.read.Contains([]byte(channel)) && !slices.Contains(former.Write, channel)
	})
}

// exposesStoredContent reports whether a move of c to channels by push would show a device content that it may never have had:
// a leaf that push does not replace, or the history of a document whose revision ids its present grants reveal.
// A depot is trusted with every channel that it has held.
func (h *Handle) exposesStoredContent(c *change, push routing.Push, channels []string) bool {
	gainsRead := c.previous.Exists() && !h.read.MeetsCurrentChannels(c.previous.Channels) &&
		slices.ContainsFunc(channels, func(channel string) bool { return h.read.Contains([]byte(channel)) })
	return gainsRead && !push.IsFromDepot && (!push.HasEveryEdit || h.database.KeepsHistory() && h.read.MeetsHistory(c.previous.Channels))
}

// buildRefusal returns a RefusalError. If reason concerns a new channel among requested, the error names it.
func (h *Handle) buildRefusal(reason routing.Reason, c *change, requested []string) error {
	if !h.access.WriteAll && (reason == routing.ReasonCreationForbidden || reason == routing.ReasonChannelForbidden) {
		for _, channel := range requested {
			if !slices.Contains(h.access.Write, channel) && !slices.Contains(c.state.Routing().Channels(), channel) {
				return fmt.Errorf("%w: no write grant for channel %q", &RefusalError{reason}, channel)
			}
		}
	}
	return &RefusalError{reason}
}
