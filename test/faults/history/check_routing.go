package history

import (
	"slices"
)

// With concurrent reassignments, the current channels of a conflict depend on the order of events. The
// checker then takes them from a hub, bounds them by the edit graph, and requires that every node follows them.

// findOnlyMove returns the revision that reassigns the document, if no other write can affect its channels.
func (g *graph) findOnlyMove() (move *revision) {
	for _, r := range g.preorder {
		switch {
		case r.parent == nil && r.index > 0, r.Deleted && r.attempts[0].Kind != KindResolve:
			return nil
		case r.parent == nil, r.Deleted, slices.Equal(r.channels, r.parent.channels):
		case move != nil:
			return nil
		default:
			move = r
		}
	}
	if move == nil {
		return nil
	}
	for _, r := range g.preorder[move.index:move.subtreeEnd] {
		for _, attempt := range r.attempts {
			if kept := g.byID[computeRevision(attempt.Edits[0])]; kept != move && !move.isAncestorOf(kept) {
				return nil // A resolution has returned the document.
			}
		}
	}
	return move
}

// checkSecrecy requires that only the new holders are shown the only reassignment, or any revision after it.
// The exception is a revision that the node has to upload.
func (d *documentChecker) checkSecrecy(operation *Operation, leaves frontier) {
	node := d.nodes[operation.Node]
	channels := node.Channels
	if operation.Credential != "" {
		channels = d.credentials[operation.Credential].Read
	} else if len(channels) == 0 || node.ForwardsForeignDocuments {
		return
	}
	move := d.onlyMove
	if move == nil || !move.isOutside(channels) {
		return
	}
	d.report.Counts[CountFormerHolderReads]++
	for _, leaf := range leaves {
		for r := leaf; r != nil && (r == move || move.isAncestorOf(r)); r = r.parent {
			if operation.Credential != "" || !d.isUploadedBy(r, node) {
				d.reportViolation("leak", operation, "%v follows the reassignment %s, which is outside %v", leaf, describeWrite(move), channels)
				return
			}
		}
	}
}

// isUploadedBy reports whether r was written on node, or on a client of node.
func (d *documentChecker) isUploadedBy(r *revision, node Node) bool {
	return slices.ContainsFunc(r.attempts, func(attempt *Operation) bool {
		return attempt.Node == node.Name || slices.Contains(d.nodes[attempt.Node].Servers, node.Name)
	})
}

// mayDrop extends graph.canDrop to a revision that returns the document to channels without effect: its
// writer could not read the parent, and another edit is concurrent with it.
func (d *documentChecker) mayDrop(r *revision, channels []string, deadline Time) bool {
	isOutside := func(current *revision) bool { return current != r && current.isOutside(channels) }
	if d.graph.canDrop(r, channels, deadline) || len(channels) > 0 && slices.ContainsFunc(d.listAssignedRevisions(r), isOutside) {
		return true
	}
	move := r
	for move.parent != nil && !move.parent.isOutside(channels) {
		move = move.parent
	}
	return len(channels) > 0 && d.isWrittenByFormerHolder(move) && slices.ContainsFunc(d.graph.preorder, func(other *revision) bool {
		return other != move && !other.isAncestorOf(move) && !move.isAncestorOf(other) && other.attempts[0].Start < deadline
	})
}

// isWrittenByFormerHolder reports whether the parent of r is outside the channels of the node that wrote r.
func (d *documentChecker) isWrittenByFormerHolder(r *revision) bool {
	writerChannels := d.nodes[r.attempts[0].Node].Channels
	return r.parent != nil && len(writerChannels) > 0 && r.parent.isOutside(writerChannels)
}

// listAssignedRevisions returns the revisions whose channels can be current while leaf is the only one, starting with leaf.
// The latest move has no effect if its writer did not read the current channels, unless it corrects the writer's own
// assignment before another node's edit.
func (d *documentChecker) listAssignedRevisions(leaf *revision) []*revision {
	assigned, move := []*revision{leaf}, findLatestMove(leaf)
	if move.parent == nil {
		return assigned
	}
	writer := d.nodes[move.attempts[0].Node]
	if len(writer.Channels) == 0 {
		return assigned
	}
	isOwnCorrection := true
	for r, previous := move.parent, findLatestMove(move.parent); r != previous.parent; r = r.parent {
		isOwnCorrection = isOwnCorrection && r.attempts[0].Node == writer.Name
	}
	for _, earlier := range d.listAssignedRevisions(move.parent) {
		if earlier.isOutside(writer.Channels) && (earlier != move.parent || !isOwnCorrection) {
			assigned = append(assigned, earlier)
		}
	}
	return assigned
}

// findLatestMove returns the oldest revision from which the path to r keeps its channels.
func findLatestMove(r *revision) *revision {
	for r.parent != nil && slices.Equal(r.channels, r.parent.channels) {
		r = r.parent
	}
	return r
}

// mayRouteTo reports whether the current channels of a state with leaves can meet channels. Only in a
// conflict, resolved or not, can they be those of any ancestor.
func (d *documentChecker) mayRouteTo(leaves frontier, channels []string) bool {
	if len(leaves) > 1 || countLive(leaves) == 0 {
		return hasLiveLeafIn(leaves, channels) || d.hasHadChannel(leaves, channels)
	}
	return slices.ContainsFunc(d.listAssignedRevisions(leaves[0]), func(r *revision) bool { return intersects(r.channels, channels) })
}

// checkCurrentChannels checks what a hub has reported for its final leaves.
func (d *documentChecker) checkCurrentChannels(operation *Operation, leaves frontier) {
	var expected []string
	switch move := d.onlyMove; {
	case len(leaves) == 1 && len(leaves[0].channels) > 0:
		assigned := d.listAssignedRevisions(leaves[0])
		isCurrent := func(r *revision) bool {
			return slices.Equal(operation.Channels, slices.Sorted(slices.Values(r.channels)))
		}
		expected = assigned[max(0, slices.IndexFunc(assigned, isCurrent))].channels
	case move != nil && leaves.Covers(move):
		d.report.Counts[CountHeldReassignments]++
		expected = move.channels
	}
	isUnexplained := func(channel string) bool { return !d.hasHadChannel(leaves, []string{channel}) }
	switch actual := operation.Channels; {
	case expected != nil && !slices.Equal(actual, slices.Sorted(slices.Values(expected))):
		d.reportViolation("wrong channels", operation, "%v for the leaves %v, expected %v", actual, leaves, expected)
	case len(actual) == 0 || slices.ContainsFunc(actual, isUnexplained):
		d.reportViolation("wrong channels", operation, "%v for the leaves %v, expected channels of their revisions", actual, leaves)
	}
}
