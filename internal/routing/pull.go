package routing

import "slices"

// Pull returns the state of a client with access after it has received served from its upstream. The assignments unite,
// or are replaced if the server's document covers the client's. Requests stay while they continue the current assignment,
// and dormant ones until the server has seen their revisions.
//
// isTreeCovered tells that the server has seen every local revision, and isTombstone reports whether a revision is
// a deleted leaf of the merged tree. If displacesLocal is set, the local document is another creation of the id:
// the caller moves it into a pending record, and stores the served document in its place.
func Pull(local, served State, access Access, isTreeCovered bool, isTombstone func(Revision) bool) (_ State, displacesLocal bool) {
	served.Requests = nil
	isUnassigned := !local.IsAssigned() && len(local.Requests) > 0
	if HaveDistinctCreations(local, served) || isUnassigned && served.IsAssigned() && !access.MayEdit(served) {
		return served, true
	}
	merged := served
	if !isTreeCovered || !served.Covers(local, isTombstone) {
		merged = Join(local, served).PruneDeletions(isTombstone)
	}
	// A lagging depot's provisional copy must not displace or join a final assignment, which no server would send again.
	// A migrated copy with the current move need not lag: its digest stays 0 when a hub makes it final, so the depot never hears of that.
	mayLag := !served.isMigrated() || local.IsAhead(served)
	if local.Current().IsFinal && !served.Current().IsFinal && mayLag && !served.IsAhead(local) && served.IsAssigned() {
		merged.Assignments = normalizeAssignments(slices.Concat(local.Assignments, served.listMovesAbove(local.Current().Number)))
	}
	if !merged.IsAssigned() {
		merged.Requests = local.Requests
		return merged, false
	}
	current := merged.Current()
	for _, request := range selectRequests(local.Requests, current) {
		if isTreeCovered && served.mayHaveDeleted(request.Revision) {
			continue // The server has merged the deletion, and skipped the request: see issueMoves.
		}
		request.Number = min(current.Number+1+uint64(len(merged.Requests)), MaxNumber)
		merged.Requests = append(merged.Requests, request)
	}
	if dormant := merged.selectDormantRequests(local.Requests); len(dormant) > 0 && !isTreeCovered {
		merged.Requests = dormant
	}
	return merged, false
}

// listMovesAbove returns the moves of s whose Number is greater than number.
func (s State) listMovesAbove(number uint64) []Assignment {
	return slices.DeleteFunc(slices.Clone(s.Assignments), func(move Assignment) bool { return move.Number <= number })
}
