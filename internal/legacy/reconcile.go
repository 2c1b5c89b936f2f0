package legacy

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// A depot or tablet cannot tell whether a hub has accepted the assignment that it has derived. So a migrated assignment of a client
// is a claim. The functions of this file remove a claim that has lost, which would otherwise keep its document pending.
// They grant nothing: routing.Admit judges what remains.

// A Side is the document of one node before a merge.
type Side struct {
	Tree    Tree
	Routing routing.State
}

// HasMigratedAssignment reports whether ReconcilePush or ReconcilePull could change a client's state.
func HasMigratedAssignment(state routing.State) bool {
	return slices.ContainsFunc(state.Assignments, func(assignment routing.Assignment) bool { return assignment.IsMigrated })
}

// ReconcilePush returns the state that routing.Admit gets in place of client.Routing. isHub describes the server, and
// hasEveryEdit is that of the routing.Push.
func ReconcilePush(client, server Side, sender routing.Access, isHub, hasEveryEdit bool) routing.State {
	switch {
	case routing.HaveDistinctCreations(client.Routing, server.Routing):
		return client.Routing
	case isHub && sender.CanAssign && client.Routing.Current().IsFinal:
		return reconcileHubs(client, server)
	case !server.Routing.IsAssigned():
		return limitMove(claimCreation(client.Routing, sender), 0, sender)
	}
	if own := attributeCreation(client, server, sender); routing.HaveDistinctCreations(own, server.Routing) {
		return own
	}
	current := server.Routing.Current()
	mayMove := sender.IsHolder(current.Channels) || hasEveryEdit && current.Author != "" && current.Author == sender.Name
	state := reconcileClient(client, server, sender, mayMove)
	if move, isFound := findMoveBelowRestatement(client, server); isFound && mayMove {
		state.Assignments = append(slices.Clip(state.Assignments), move)
		state = routing.Normalize(state)
	}
	if !sender.IsHolder(server.Routing.History) { // A removal reaches the sender only in a channel of the history.
		state.History = revtree.UnionChannels(state.History, selectHeldChannels(client.Routing.Channels(), sender))
	}
	return limitMove(state, current.Number, sender)
}

// findMoveBelowRestatement returns the move of the highest entries of client that server lacks, below a restatement that both have.
func findMoveBelowRestatement(client, server Side) (move routing.Assignment, isFound bool) {
	r := client.Tree.readRegister()
	if !client.Routing.Current().IsDerived() || r.number%tabletIncrement == 0 || !hasEqualRegisters(client.Tree, server.Tree) ||
		client.Tree.VersionVector.GetReservedNumber(entryMarked) != r.number {
		return move, false
	}
	for _, channel := range client.Tree.History {
		entry := client.Tree.VersionVector.GetReservedNumber(channel)
		switch number := entry / tabletIncrement; {
		case entry%tabletIncrement != 0 || entry <= max(r.rank, server.Tree.VersionVector.GetReservedNumber(channel), client.Tree.VersionVector.GetReservedNumber(entryJudgedPrefix+channel)):
		case number > move.Number:
			move = routing.Assignment{Number: number, Channels: []string{channel}, IsMigrated: true}
		case number == move.Number:
			move.Channels = append(move.Channels, channel)
		}
	}
	return move, move.Number > 0
}

func selectHeldChannels(channels []string, access routing.Access) []string {
	return slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return !access.IsHolder([]string{channel}) })
}

// hasJudgedMove reports whether server has merged the register entries of move, a migrated move of client. Equal registers do not show
// that, because a pull may have brought a restatement above those entries. A restatement of the same channels also raises them.
func hasJudgedMove(client Tree, server Side, move routing.Assignment) bool {
	return server.Tree.includesRegister(tabletIncrement*move.Number, move.Channels) &&
		(!containsAll(server.Routing.Channels(), move.Channels) || server.Tree.VersionVector.Dominates(client.VersionVector))
}

// hasEqualRegisters reports whether both trees have the same latest assignment.
func hasEqualRegisters(first, second Tree) bool {
	left, right := first.readRegister(), second.readRegister()
	return left.number > 0 && left.number == right.number && slices.Equal(left.channels, right.channels)
}

// limitMove lowers the number of a migrated move to what routing.Admit issues after storedNumber, so that any number of moves on a
// server of 0.4.0 is accepted. A move that follows an unknown write on a hub keeps its number, and is pending until that write arrives.
func limitMove(state routing.State, storedNumber uint64, sender routing.Access) routing.State {
	move, limit := state.Current(), storedNumber+routing.MaxMigratedStep
	if sender.CanAssign || !move.IsMigrated || move.Number <= limit || move.Number/routing.HubStep > storedNumber/routing.HubStep {
		return state
	}
	state.Assignments = slices.DeleteFunc(slices.Clone(state.Assignments), func(other routing.Assignment) bool { return other.Number > storedNumber })
	return renumberMove(state, move, limit)
}

// attributeCreation returns the state of client with sender as the author of its creation, if the trees have no writer in common.
// Its creation is then not the server's, and a shared channel must not give the author of either a read of the other.
func attributeCreation(client, server Side, sender routing.Access) routing.State {
	if !client.Routing.IsAssigned() || !client.Routing.Assignments[0].IsDerived() ||
		client.Tree.VersionVector.SharesWriter(server.Tree.VersionVector, client.Tree.History) {
		return client.Routing
	}
	state := claimCreation(client.Routing, sender)
	state.Assignments = slices.Clone(state.Assignments)
	creation := &state.Assignments[0]
	creation.Author, creation.IsReadByAuthor = sender.Name, sender.IsHolder(creation.Channels)
	creation.Time = 1 // Any time ends IsDerived.
	return state
}

// ReconcilePull returns the state that routing.Pull gets in place of client.Routing. access is the client's.
func ReconcilePull(client, server Side, access routing.Access) routing.State {
	if !server.Routing.IsAssigned() || routing.HaveDistinctCreations(client.Routing, server.Routing) {
		return client.Routing
	}
	return reconcileClient(client, server, access, true)
}

// isClaimUnanswered reports whether a claim above the server's number may yet hold. It does if it follows the server's register and
// the client mayMove the document, or if the server lags behind one that the client has met. Otherwise it is concurrent, and arrives second.
func isClaimUnanswered(client Tree, server Side, mayMove bool) bool {
	stored, claimed := server.Tree.readRegister(), client.readRegister()
	if client.includesRegister(stored.rank, stored.channels) && (mayMove || claimed.rank/serverIncrement > stored.number/serverIncrement) {
		return true
	}
	// Two servers of 0.4.0 give concurrent moves one number, and a tablet's move follows either.
	if mayMove && stored.rank > 0 && stored.rank%serverIncrement == 0 && claimed.rank/serverIncrement == stored.rank/serverIncrement {
		return true
	}
	return hasUnknownAssignment(client, server.Tree, func(rank uint64) bool { return rank >= stored.rank })
}

// hasUnknownAssignment reports whether client has an assignment that an upgraded server has issued, that server lacks, and whose rank isMatch.
func hasUnknownAssignment(client, server Tree, isMatch func(rank uint64) bool) bool {
	return slices.ContainsFunc(append([]string{entryNoChannel}, client.History...), func(name string) bool {
		rank := client.getIssuedRank(name)
		return isMatch(rank) && rank > server.VersionVector.GetReservedNumber(name)
	})
}

// HasUnknownHubMove reports whether client, which has only a migrated assignment, has a hub's move with the number of the server's
// current one. Only their times order the two, and the register has none, so the push must wait until the server has both.
func HasUnknownHubMove(client, server Side) bool {
	number := server.Routing.Current().Number
	return number > 0 && number%routing.HubStep == 0 && client.Routing.Current().IsDerived() &&
		hasUnknownAssignment(client.Tree, server.Tree, func(rank uint64) bool { return rank == tabletIncrement*number })
}

// reconcileClient keeps the migrated moves of client that may yet hold. mayMove is that of isClaimUnanswered.
func reconcileClient(client, server Side, access routing.Access, mayMove bool) routing.State {
	state, currentNumber, isUnanswered := client.Routing, server.Routing.Current().Number, isClaimUnanswered(client.Tree, server, mayMove)
	isKept := func(move routing.Assignment) bool {
		// A final move is no claim. A server that lacks it must not merge the bodies that follow it.
		return move.IsFinal || move.Number > currentNumber && isUnanswered && !hasJudgedMove(client.Tree, server, move)
	}
	isClaimedCreation := func(assignment routing.Assignment) bool {
		return assignment.IsMigrated && assignment.Number == 0 && !assignment.IsFinal
	}
	state.Assignments = slices.DeleteFunc(slices.Clone(state.Assignments), func(assignment routing.Assignment) bool {
		return isClaimedCreation(assignment) || assignment.IsMigrated && assignment.Number > 0 && !isKept(assignment)
	})
	if slices.ContainsFunc(client.Routing.Assignments, isClaimedCreation) {
		state.Assignments = append(state.Assignments, server.Routing.Assignments[0])
		// The history of a tree also has the channels that only a leaf has named.
		state.History = slices.DeleteFunc(slices.Clone(state.History), func(channel string) bool {
			return !mayWrite(access, channel) || slices.Contains(server.Tree.History, channel)
		})
		state.Deletions = selectDeletions(client, server)
	}
	if hasUnnumberedMove(client, server) {
		state = renumberMove(state, client.Routing.Current(), server.Routing.Current().Number+1)
	}
	return routing.Normalize(state)
}

func mayWrite(access routing.Access, channel string) bool {
	return access.WriteAll || slices.Contains(access.Write, channel)
}

// selectDeletions returns the marks of client, except on a tombstone that the server has without one, because DeriveRouting marks the
// tombstones of resolutions too. It returns all if no other tombstone explains a delete conflict that the client has opened.
func selectDeletions(client, server Side) []routing.Deletion {
	if len(client.Routing.Deletions) == 0 {
		return nil
	}
	isUnmarked := map[routing.Revision]bool{}
	for leaf := range server.Tree.Leaves {
		isUnmarked[leaf.ID.RoutingRevision()] = true
	}
	for _, deletion := range server.Routing.Deletions {
		isUnmarked[deletion.Revision] = deletion.IsPresumed
	}
	selected := slices.DeleteFunc(slices.Clone(client.Routing.Deletions), func(deletion routing.Deletion) bool { return isUnmarked[deletion.Revision] })
	if len(selected) == 0 && client.Tree.hasOddDeleteCounter() && client.Tree.getDeleteCounter() > server.Tree.getDeleteCounter() {
		return client.Routing.Deletions
	}
	return selected
}

// hasUnnumberedMove reports whether the derived assignment of mover follows the current one of other, although its number is not higher.
func hasUnnumberedMove(mover, other Side) bool {
	move, current := mover.Routing.Current(), other.Routing.Current()
	if !move.IsDerived() || move.IsSalvaged() || move.Number > current.Number || slices.Equal(move.Channels, current.Channels) {
		return false
	}
	moved, stored := mover.Tree.readRegister(), other.Tree.readRegister()
	if moved.number > 0 && slices.Equal(moved.channels, move.Channels) {
		// The rank of a tablet's move stays below the next multiple of serverIncrement.
		isSaturated := moved.number%tabletIncrement == 0 && moved.rank%serverIncrement == serverIncrement-tabletIncrement
		return isSaturated && move.Number == current.Number && moved.number > stored.number && mover.Tree.includesRegister(stored.number, stored.channels)
	}
	// Releases 0.1.0 and 0.2.0 record no move. The mover has made one if it has seen everything else, names a new channel,
	// or has left a register in which the other still is.
	hasNewChannel := !containsAll(other.Tree.History, move.Channels) && containsAll(mover.Tree.History, other.Tree.History)
	hasLeftRegister := hasEqualRegisters(mover.Tree, other.Tree) && slices.Equal(stored.channels, current.Channels) &&
		!other.Tree.VersionVector.Dominates(mover.Tree.VersionVector)
	return current.IsMigrated && move.Number == current.Number &&
		(hasNewChannel || hasLeftRegister || hasLaterVersion(mover.Tree.VersionVector, other.Tree.VersionVector))
}

func hasLaterVersion(later, earlier revtree.VersionVector) bool {
	return later.Dominates(earlier) && !earlier.Dominates(later)
}

// renumberMove adds move to state under number, and renumbers the requests that follow it.
func renumberMove(state routing.State, move routing.Assignment, number uint64) routing.State {
	state.Requests = slices.Clone(state.Requests)
	for index := range state.Requests {
		state.Requests[index].Number += number - move.Number
	}
	move.Number = number
	state.Assignments = append(slices.Clip(state.Assignments), move)
	return routing.Normalize(state)
}

// reconcileHubs gives the later of two final assignments with one number the next one.
func reconcileHubs(client, server Side) routing.State {
	for _, pair := range [][2]Side{{client, server}, {server, client}} {
		if hasUnnumberedMove(pair[0], pair[1]) {
			return renumberMove(client.Routing, pair[0].Routing.Current(), pair[1].Routing.Current().Number+1)
		}
	}
	return client.Routing
}

// claimCreation prepares a derived state for a server that lacks the document. The sender may have created it in its own channels
// and handed it over, or have corrected a mistyped channel, which it cannot claim.
func claimCreation(state routing.State, sender routing.Access) routing.State {
	if creation := state.Assignments[0]; !creation.IsDerived() || creation.IsFinal {
		return state
	}
	state.History = slices.DeleteFunc(slices.Clone(state.History), func(channel string) bool { return !mayWrite(sender, channel) })
	held := selectHeldChannels(state.History, sender)
	if len(held) > 0 && len(state.Assignments) > 1 && state.Assignments[1].IsMigrated {
		state.Assignments = slices.Clone(state.Assignments)
		state.Assignments[0].Channels = held
	}
	return routing.Normalize(state)
}
