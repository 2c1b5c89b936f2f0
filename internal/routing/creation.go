package routing

import (
	"slices"
	"sort"
)

func (s State) listCreations() []Assignment {
	return s.Assignments[:sort.Search(len(s.Assignments), func(index int) bool { return s.Assignments[index].Number > 0 })]
}

// isUnrestricted reports whether the author of the creation a, and every forwarder, had full access.
func (a Assignment) isUnrestricted() bool { return a.Author == "" && a.IsReadByAuthor && !a.IsMigrated }

// HaveDistinctCreations reports whether left and right are two documents that only share their id, and so must not merge.
// Two creations are the same if their channels are equal, and their authors are equal or both read the document.
// So are any two whose authors have full access, because either could have moved the other's document.
func HaveDistinctCreations(left, right State) bool {
	for _, first := range left.listCreations() {
		for _, second := range right.listCreations() {
			if (first.Author == second.Author || first.IsReadByAuthor && second.IsReadByAuthor) && slices.Equal(first.Channels, second.Channels) {
				return false
			}
			if first.isUnrestricted() && second.isUnrestricted() || isSameMigratedCreation(first, second, left, right) {
				return false
			}
		}
	}
	return left.IsAssigned() && right.IsAssigned()
}

// PreservesCreation reports whether s, the first state that a server has admitted for claimed, keeps what identifies that creation.
// Otherwise HaveDistinctCreations may separate s from the copies of claimed on other nodes.
func (s State) PreservesCreation(claimed State) bool {
	return !claimed.IsAssigned() || len(subtractChannels(claimed.History, s.History)) == 0 &&
		(s.Assignments[0].IsReadByAuthor || !claimed.Assignments[0].IsReadByAuthor)
}

// isCarrier reports whether a may have pulled pushed from a server of this fleet, but cannot vouch for its creation, which it has
// neither made nor may read. The push must wait for the issuer's: under a's grants, a hub would issue a distinct creation.
func (a Access) isCarrier(pushed State) bool {
	if !pushed.IsAssigned() {
		return false
	}
	creation, client := pushed.Assignments[0], Access{Name: GetClientName(a.Name)}
	if creation.IsDerived() || a.mayReadAny(creation.Channels) || client.isAuthor(creation) {
		return false
	}
	// LimitAccess hides the read grants of a client. A depot's own creation has no author, and the write grant * admits it.
	return client.Name != a.Name || !a.WriteAll && a.mayReadAny(pushed.History)
}

// isSecondCreationRequest reports whether a tablet requests the creation of an id that another restricted author has created as
// a distinct document, and that is now outside the tablet's channels. As an edit, its body would go to readers whom that author chose.
func (a *admitter) isSecondCreationRequest() bool {
	if a.push.Kind != KindNative || !a.stored.IsAssigned() || a.push.State.IsAssigned() || len(a.requests) == 0 || a.requests[0].Number > 0 {
		return false
	}
	creation, request, client := a.stored.Assignments[0], a.requests[0], GetClientName(a.sender.getAuthor())
	if creation.Author == "" || creation.IsMigrated || request.IsMigrated || GetClientName(creation.Author) == client || a.sender.mayReadAny(a.stored.Channels()) {
		return false
	}
	return HaveDistinctCreations(a.stored, State{Assignments: []Assignment{newCreation(request, client, a.sender.mayReadAny(request.Channels))}})
}
