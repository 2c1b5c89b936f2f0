package routing

import "slices"

// A request is dormant if it follows a creation or a move that does not hold here, but that another server may have issued.
// That assignment may yet hold, and the request with it. So a node discards a request only once a final assignment outranks it.

// selectDormantRequests returns the requests that neither continue s, nor have been issued or overruled in it.
func (s State) selectDormantRequests(requests []Assignment) []Assignment {
	if len(requests) == 0 || len(requests) > MaxAssignments || len(selectRequests(requests, s.Current())) > 0 {
		return nil
	}
	finalNumber := s.getBase().Number
	for index, request := range slices.Backward(requests) {
		isAnswered := request.Number <= finalNumber
		s.visitChain(func(issued Assignment) {
			isAnswered = isAnswered || request.isBasedOn(issued) || request.isIssuedAs(issued)
		})
		if isAnswered {
			return requests[index+1:]
		}
	}
	return requests
}

// keepDormantRequests adds the sender's dormant requests as provisional moves, up to the first that it may not make.
func (a *admitter) keepDormantRequests() Reason {
	var kept State
	for _, move := range a.merged.selectDormantRequests(a.push.State.Requests) {
		if slices.ContainsFunc(a.merged.Assignments, func(known Assignment) bool { return compareEffects(known, move) == 0 }) {
			continue
		} else if !a.sender.IsHolder(move.Source) || !a.sender.mayWriteEach(subtractChannels(move.Channels, a.merged.History)) {
			break // The source is only claimed, so its channels need a grant too.
		} else if !a.server.Access.mayMove(move, a.merged.History) {
			return ReasonNotServed
		}
		move.Author, move.Time = a.sender.getAuthor(), a.server.Time
		kept.Assignments = append(kept.Assignments, move)
	}
	if kept.IsAssigned() {
		a.merged = Normalize(Join(a.merged, kept))
	}
	return ReasonNone
}
