package routing

// Pull returns the state of a client with access after it has received served from its upstream. The assignments unite,
// or are replaced if the server's document covers the client's. Requests stay while they continue the current assignment.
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
	if !merged.IsAssigned() {
		merged.Requests = local.Requests
		return merged, false
	}
	current := merged.Current()
	for index, request := range selectRequests(local.Requests, current) {
		request.Number = min(current.Number+1+uint64(index), MaxNumber)
		merged.Requests = append(merged.Requests, request)
	}
	return merged, false
}
