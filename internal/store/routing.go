package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
		CanAssign: a.CanAssign || a.Tier == TierHub && a.IsFull(),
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
// A former Access counts if it admits a replicated change, or its move, and the present one does not.
func (h *Handle) admitChange(server routing.Server, c *change, push routing.Push) (routing.Admission, error) {
	admission := routing.Admit(server, h.access.buildRoutingAccess(), c.state.Routing(), push)
	requested := push.State.Channels()
	if len(push.NewLeaves) > 0 {
		requested = push.NewLeaves[0].Channels
	}
	isAsRequested := func(a routing.Admission) bool {
		return a.Reason == routing.ReasonNone && slices.Equal(a.State.Channels(), requested)
	}
	if push.Kind != routing.KindWrite && h.listFormerAccess != nil && !h.isTrusted() && !isAsRequested(admission) {
		former, err := h.listFormerAccess()
		if err != nil {
			return routing.Admission{}, err
		}
		for _, access := range former {
			access.Name = h.access.Name
			other := routing.Admit(server, access.buildRoutingAccess(), c.state.Routing(), push)
			if isAsRequested(other) || other.Reason == routing.ReasonNone && admission.Reason != routing.ReasonNone {
				admission = other
			}
		}
	}
	switch admission.Reason {
	case routing.ReasonNone:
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
		return routing.Admission{}, &RefusalError{admission.Reason}
	}
}
