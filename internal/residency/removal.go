package residency

import "github.com/portmere/coppice/internal/revtree"

// A Location is what a node with a subscription keeps of a document.
type Location uint8

const (
	// Absent: the node has no state. It may keep the version vector of one that it has dropped.
	Absent Location = iota
	// Visible: the node reads and serves the state.
	Visible
	// Hidden: the state reads as missing, and is still uploaded.
	Hidden
)

// A Removal is an upstream's report that its state of a document is outside the node's subscription.
type Removal struct {
	// CoversState is set if the upstream's state includes every edit of the node's.
	CoversState bool
	// IsComplete is set if the upstream holds every subscribed channel, so that the document has moved into none of them.
	IsComplete bool
	// IsDurable is set if the hubs hold the upstream's state, and no restore can need the node's copy.
	IsDurable bool
}

// ApplyRemoval returns the location that follows l.
//
// A removal that changes nothing needs no record. The node offers each of its states to each
// upstream, and an upstream answers the offer of a document outside the subscription with a removal.
// That also corrects a stale state which another upstream delivers later.
func (l Location) ApplyRemoval(removal Removal) Location {
	switch {
	case l == Absent || !removal.CoversState || !removal.IsComplete:
		return l
	case removal.IsDurable:
		return Absent
	default:
		return Hidden
	}
}

// StaysRemoved reports whether state, which a client has pushed, cannot return a document that left the subscription with the
// version vector removed. Only an assignment that follows the removal can. For any other state the upstream decides.
func StaysRemoved(state *revtree.State, removed revtree.VersionVector) bool {
	return len(removed) > 0 && (!state.VersionVector().Dominates(removed) || removed.IncludesAssignment(state.Assignment()))
}
