package routing

import "slices"

// SelectForLeaf returns s with only the deletion mark of leaf, which keeps an export linear in the number of leaves.
func (s State) SelectForLeaf(leaf Revision) State {
	return s.PruneDeletions(func(revision Revision) bool { return revision == leaf })
}

// OmitAssignments returns what the node of s has asked for: its deletion marks, and its provisional moves and requests as requests.
func (s State) OmitAssignments() State {
	asked := State{Deletions: s.Deletions}
	if s.IsAssigned() {
		s.visitChain(func(a Assignment) {
			if !a.IsFinal {
				asked.Requests = append(asked.Requests, Assignment{Number: a.Number, Source: a.Source, Channels: a.Channels, Revision: a.Revision})
			}
		})
	}
	asked.Requests = append(asked.Requests, s.listActiveRequests()...)
	return asked
}

// RestrictHistory returns s if isVisible accepts its whole history. Otherwise it returns a state that names only the current
// channels and the visible ones.
func (s State) RestrictHistory(isVisible func(channel string) bool) State {
	visible := slices.DeleteFunc(slices.Clone(s.History), func(channel string) bool { return !isVisible(channel) })
	if len(visible) == len(s.History) {
		return s
	}
	return Join(NewRecoveredState(visible, s.Channels()), State{Deletions: s.Deletions})
}

// PrepareImport returns the state that is pushed for an exported leaf with channels. An export without assignments creates an
// absent document. If isTrusted, an export of another creation of the id is united with the stored document.
func PrepareImport(stored, exported State, leaf Revision, channels []string, isTrusted bool) State {
	switch {
	case !stored.IsAssigned() && len(stored.Requests) == 0 && !exported.IsAssigned() && len(exported.Requests) == 0:
		exported.Requests = []Assignment{{Channels: channels, Revision: leaf}}
	case isTrusted && HaveDistinctCreations(stored, exported):
		exported.Assignments = Join(exported, State{Assignments: stored.listCreations()}).Assignments
		exported.History = uniteChannels(exported.History, stored.History)
	}
	return exported
}

// Adopt returns the state of a depot or tablet that has imported exported. The requests of stored come first.
func Adopt(stored, exported State) State {
	merged := Join(stored, exported)
	if !merged.IsAssigned() && len(stored.Requests) == 0 {
		merged.Requests = exported.Requests
		return merged
	}
	merged.Requests = stored.Requests
	if merged.IsAssigned() {
		merged.Requests = selectRequests(stored.Requests, merged.Current())
	}
	return merged.ExtendRequests(exported.Requests)
}

// ExtendRequests returns s with those of another node's requests that continue its last request or its current assignment.
func (s State) ExtendRequests(requests []Assignment) State {
	s.Requests = slices.Concat(s.Requests, selectRequests(requests, s.getLatest()))
	return s
}
