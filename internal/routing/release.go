package routing

import (
	"fmt"
	"slices"
)

// Release returns the state of a hub's document after an administrator has released the pending record push into it.
// The caller merges the trees, and then calls PruneDeletions. time is the hub's clock, in Unix milliseconds.
//
// The record's history and requested channels join the history. The current channels stay, under a number that outranks the record's, unless acceptsMove
// is set: then those that the record claims become current. A document that the hub lacks gets the record's creation or,
// if that is missing or was not recorded, no channel.
func Release(stored State, push Push, acceptsMove bool, time uint64) (State, error) {
	claimed := push.State
	history := uniteChannels(claimed.History, claimed.Channels()) // The sender needs the removal.
	hub := admitter{server: Server{IsHub: true, Time: time}, merged: Join(stored, State{History: history, Deletions: claimed.Deletions})}
	claim, hasClaim := push.FindClaim()
	acceptsMove = acceptsMove && hasClaim
	switch {
	case HaveDistinctCreations(stored, claimed):
		// The two are one document from now on, so the sender's later edits merge.
		creation := claimed.Assignments[0]
		creation.IsFinal = false
		hub.merged = hub.merged.addAssignment(creation)
	case stored.IsAssigned():
	case claimed.IsAssigned():
		creation := claimed.Assignments[0]
		hub.issueAssignment(creation)
		// The migrated creation of a moved document has its whole history as channels, whose readers must not all get it.
		if creation.IsMigrated && !claimed.isUnmoved() && !acceptsMove {
			hub.issueAssignment(Assignment{Number: computeHubNumber(min(claimed.Current().Number, MaxNumber/2)), Source: creation.Channels})
		}
	case acceptsMove:
		hub.issueAssignment(newCreation(claim, "", true))
	default:
		hub.issueAssignment(Assignment{IsReadByAuthor: true})
	}
	current, highest := hub.merged.Current(), Join(claimed, hub.merged).Current()
	// A forged number must not use up the numbers of later moves.
	if highest.Number > MaxNumber/2 {
		return State{}, fmt.Errorf("%w: the record claims assignment number %d", ErrLimitExceeded, highest.Number)
	}
	isAhead, nextNumber := claimed.IsAhead(hub.merged), computeHubNumber(highest.Number)
	switch {
	case acceptsMove && highest.Number > current.Number && slices.Equal(highest.Channels, claim.Channels):
		// The move keeps its number, so that the moves and requests that other nodes have based on it still apply.
		hub.issueAssignment(highest)
	case acceptsMove && !slices.Equal(current.Channels, claim.Channels):
		hub.issueAssignment(Assignment{Number: nextNumber, Source: current.Channels, Channels: claim.Channels, Revision: claim.Revision})
	case isAhead, len(selectRequests(claimed.Requests, current)) > 0:
		// A request that stayed valid would move the document, because its channels are now in the history.
		hub.issueAssignment(Assignment{Number: nextNumber, Source: current.Source, Channels: current.Channels, Revision: current.Revision})
	}
	if hub.merged.exceedsLimits(DecodeLimitFactor / 2) {
		return State{}, fmt.Errorf("%w: the document would have had %d channels", ErrLimitExceeded, len(hub.merged.History))
	}
	return hub.merged, nil
}

// FindClaim returns the assignment or request that the sender of p regards as current. For a stock push, that is its winner if it is live.
func (p Push) FindClaim() (claim Assignment, isFound bool) {
	if p.Kind != KindStock {
		return p.State.getLatest(), p.State.IsAssigned() || len(p.State.Requests) > 0
	}
	if len(p.NewLeaves) == 0 || p.NewLeaves[0].IsDeleted {
		return Assignment{}, false
	}
	return Assignment{Channels: p.NewLeaves[0].Channels, Revision: p.NewLeaves[0].Revision}, true
}
