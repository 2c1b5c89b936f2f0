package routing

import "slices"

// Server describes the node that judges a push.
type Server struct {
	// Access holds the server's own grants. A hub has full access, whatever this says.
	Access Access
	// IsHub is set on a node without an upstream, whose assignments are final.
	IsHub bool
	// Serves reports whether the server's subscription includes one of channels. Nil serves all, as a hub does.
	Serves func(channels []string) bool
	// IsDocumentHidden tells that a removal has hidden the stored document.
	IsDocumentHidden bool
	// LimitFactor scales the limits of a state, so that a hub accepts what depots have accepted separately. 0 counts as 1.
	LimitFactor int
	// Time is the server's clock, in Unix milliseconds.
	Time uint64
}

func (s Server) isServed(channels []string) bool { return s.Serves == nil || s.Serves(channels) }

// Kind is the way by which a change has arrived.
type Kind uint8

const (
	// KindNative is the whole state of a Coppice node, or of an export.
	KindNative Kind = iota
	// KindWrite is the result of ApplyWrite on this server.
	KindWrite
	// KindStock is revisions without assignments, from which Admit infers the request.
	KindStock
)

// Push is a change of one document.
type Push struct {
	Kind Kind
	// State is the sender's. With KindStock it has only the deletions that the store has inferred.
	State State
	// HasEveryEdit tells that the sender has seen every stored live leaf or, if there is none, every stored leaf.
	// It matters only for a correction of the stored assignment.
	HasEveryEdit bool
	// IsFromDepot tells that the sender has a depot's credential, and so may have issued the corrections of State.
	IsFromDepot bool
	// IsUnserved tells that a KindWrite on a depot changes a document whose current channels that depot does not serve.
	IsUnserved bool
	// StoredLeaves are the leaves before the merge, and NewLeaves the pushed leaves that the server has not seen,
	// winner first. Only KindStock needs them.
	StoredLeaves, NewLeaves []Leaf
	// SharedGeneration is that of the newest stored revision on the path of a stock push, or 0 if there is none.
	SharedGeneration uint64
	// AncestorChannels is set if the stored document is a copied deletion (see State.IsCopiedWithoutChannels), and the push has
	// only revisions that it supersedes. It holds their channels.
	AncestorChannels []string
}

// Admission is the result of Admit.
type Admission struct {
	// Reason is ReasonNone if the caller must merge the whole push. Otherwise the document stays unchanged,
	// and the push becomes a pending record, or is refused if its sender keeps it.
	Reason Reason
	// State is that of the merged document, before PruneDeletions.
	State State
	// DisplacesStored tells that the pushed document is an earlier creation of the id. The caller moves the stored one
	// into a pending record, and merges the push into an empty tree.
	DisplacesStored bool
	// SubstitutesChannel tells that a deleted document is created in a channel of the sender, which may write none that it requests.
	SubstitutesChannel bool
}

// Admit judges a push of sender against stored, which is zero if the server lacks the document.
// Every change of a server's document passes through it, except a pull from its upstream and a Release.
func Admit(server Server, sender Access, stored State, push Push) Admission {
	if server.IsHub {
		server.Access, server.Serves = Access{ReadAll: true, WriteAll: true}, nil
	}
	if server.IsDocumentHidden || stored.IsAssigned() && !server.isServed(stored.Current().Channels) {
		return Admission{Reason: ReasonNotServed}
	}
	if merged, isAdmitted := addAncestorChannels(server, sender, stored, push); isAdmitted {
		return Admission{State: merged}
	}
	isTrusted := server.IsHub && sender.CanAssign && push.State.getBase().IsFinal
	isOtherCreation := HaveDistinctCreations(stored, push.State)
	if isOtherCreation {
		if !isTrusted || compareRanks(stored.Assignments[0], push.State.Assignments[0]) < 0 {
			return Admission{Reason: ReasonOtherCreation}
		}
		stored = State{}
	}
	if server.IsHub && !isTrusted && !stored.IsAssigned() && sender.isCarrier(push.State) {
		return Admission{Reason: ReasonUnverifiedAssignment}
	}
	a := admitter{server: server, sender: sender.restoreCreator(stored, push), stored: stored, push: push, requests: push.State.Requests}
	if isTrusted {
		a.merged = Join(stored, push.State)
	} else {
		a.merged = State{History: stored.History, Assignments: stored.Assignments, Deletions: joinDeletions(stored.Deletions, push.State.Deletions)}
	}
	if push.Kind == KindStock {
		if server.IsHub {
			stored = addFormerChannel(stored, sender, push)
			a.merged.History = stored.History
		}
		a.requests = inferRequests(stored, push)
		if isStockRecreation(push) {
			a.merged = a.merged.overrideDeletions(nil)
		}
	}
	if reason := a.applyRules(); reason != ReasonNone {
		return Admission{Reason: reason}
	}
	// Each hub may have filled the limits, and hubs must still converge.
	limitFactor := max(1, server.LimitFactor)
	if isTrusted && push.Kind != KindWrite {
		limitFactor = DecodeLimitFactor
	}
	hasGrown := len(a.merged.History) > len(a.stored.History) || len(a.merged.Assignments) > len(stored.Assignments)
	if hasGrown && a.merged.exceedsLimits(limitFactor) {
		return Admission{Reason: ReasonLimitExceeded}
	}
	return Admission{State: a.merged, DisplacesStored: isOtherCreation, SubstitutesChannel: a.substitutesChannel}
}

// admitter holds the arguments of Admit, and the state that its steps build.
type admitter struct {
	server         Server
	sender         Access
	push           Push
	requests       []Assignment
	stored, merged State

	substitutesChannel bool
}

func (a *admitter) applyRules() Reason {
	if reason := a.issueCreation(); reason != ReasonNone {
		return reason
	}
	if reason := a.checkEdit(); reason != ReasonNone {
		return reason
	}
	a.restoreLostMove()
	if reason := a.issueMoves(a.listClaimedMoves()); reason != ReasonNone {
		return reason
	}
	if reason := a.keepDormantRequests(); reason != ReasonNone {
		return reason
	}
	if reason := a.issueMoves(selectRequests(a.requests, a.merged.Current())); reason != ReasonNone {
		return reason
	}
	// Kept moves may continue an issued one. Once they are final, no provisional move of the push outranks them.
	if current := a.merged.Current(); a.server.IsHub && !current.IsFinal {
		a.issueAssignment(current)
	}
	if reason := a.keepOverruledMoves(); reason != ReasonNone {
		return reason
	}
	a.adoptHolderAuthorLeaves()
	history := a.merged.History
	if a.merged = a.merged.AddRequestedChannels(a.push.State, a.sender); !a.server.Access.mayWriteEach(subtractChannels(a.merged.History, history)) {
		return ReasonNotServed
	}
	return ReasonNone
}

func (a *admitter) issueAssignment(assignment Assignment) {
	assignment.IsFinal, assignment.Time = a.server.IsHub, a.server.Time
	assignment.IsCorrection = assignment.IsCorrection && !assignment.IsFinal && !assignment.IsMigrated
	a.merged = a.merged.addAssignment(assignment)
}

// issueCreation gives a new document the creation that the sender claims, or else its first request that it may write.
func (a *admitter) issueCreation() Reason {
	if a.merged.IsAssigned() {
		return ReasonNone
	}
	isStock, isClaimed, candidates := a.push.Kind == KindStock, a.push.State.IsAssigned(), a.requests
	if isClaimed {
		candidates = a.push.State.Assignments[:1]
	}
	if len(candidates) == 0 || isStock && isBareTombstone(a.push) && !a.sender.isFull() {
		return ReasonUnknownDocument
	}
	index := slices.IndexFunc(candidates, func(candidate Assignment) bool { return a.sender.mayCreate(candidate.Channels) })
	if index < 0 && !isClaimed && a.push.State.hasOpenDeletion() && len(a.sender.Write) > 0 {
		// The sender has deleted a document with a mistyped channel.
		a.substitutesChannel = true
		index, candidates = 0, []Assignment{{Channels: []string{a.sender.selectOwnChannel()}, Revision: candidates[0].Revision}}
	} else if index < 0 && !a.server.IsHub && (a.push.State.getBase().IsFinal || isStock && candidates[0].Revision.Generation > 1) {
		return ReasonNotServed // The hubs may have the document, so that the push is an edit.
	} else if index < 0 {
		return ReasonCreationForbidden
	}
	creation := candidates[index]
	isRead := a.sender.ReadAll && a.server.Access.ReadAll ||
		slices.ContainsFunc(creation.Channels, func(channel string) bool { return a.sender.mayRead(channel) && a.server.Access.mayRead(channel) })
	// A stock revision above generation 1 may be a copy of a document that only the hubs have.
	mayBeCopy := isStock && creation.Revision.Generation > 1 && !a.server.IsHub
	if mayBeCopy || !a.server.Access.mayCreate(creation.Channels) || !isRead && a.sender.mayReadAny(creation.Channels) {
		return ReasonNotServed
	}
	// A writer that is no carrier copies another author's creation from outside the fleet, and so creates a document of its own on a hub.
	isForeign := a.server.IsHub && !a.sender.MayEdit(State{History: creation.Channels, Assignments: []Assignment{creation}})
	if isClaimed && !creation.IsDerived() && !isForeign {
		creation.IsReadByAuthor = creation.IsReadByAuthor && isRead
	} else {
		// The author is the client itself, so that its creation is the same through every forwarder.
		author := GetClientName(a.sender.getAuthor())
		if author != "" && !isRead && a.push.hasMove(a.stored) {
			// An unlisted forwarder corrects only a creation under the name from LimitAccess, which merges with no other.
			author = a.sender.Name
		}
		creation = newCreation(creation, author, isRead)
	}
	if creation.isUnrestricted() { // The author has no more rights than its forwarder.
		creation.Author = a.sender.getAuthor()
	}
	a.issueAssignment(creation)
	return ReasonNone
}

func newCreation(request Assignment, author string, isReadByAuthor bool) Assignment {
	creation := Assignment{Channels: request.Channels, Author: author, IsReadByAuthor: isReadByAuthor, IsMigrated: request.IsMigrated}
	if request.Revision.Generation > 1 {
		creation.Revision = request.Revision
	}
	return creation
}

func (a *admitter) checkEdit() Reason {
	if !a.sender.MayEdit(a.merged) {
		if !a.server.IsHub && a.push.State.IsAhead(a.merged) {
			return ReasonUnverifiedAssignment // The sender may hold the document by a move that this depot has yet to pull.
		}
		return ReasonEditForbidden
	}
	if a.isSecondCreationRequest() {
		return ReasonOtherCreation
	}
	// A channel in the history shows the document's revision ids to its readers, so a mere writer of every channel adds none.
	if a.stored.IsAssigned() && !a.sender.isReaderOrCreator(a.merged) && a.namesNewChannel() {
		return ReasonMoveForbidden
	}
	if a.server.IsHub {
		return ReasonNone
	}
	channels := a.merged.Current().Channels
	// A stock device outside the channels may bring a body from after a move that this depot has not heard of.
	mayBeLaterBody := a.push.Kind == KindStock && a.stored.IsAssigned() && !a.sender.IsHolder(channels)
	if mayBeLaterBody || !a.server.isServed(channels) || !a.server.Access.IsHolder(channels) {
		return ReasonNotServed
	}
	return ReasonNone
}

// namesNewChannel reports whether the push has or requests a channel outside the history.
func (a *admitter) namesNewChannel() bool {
	isNew := func(channels []string) bool { return len(subtractChannels(channels, a.merged.History)) > 0 }
	return isNew(a.push.State.History) || slices.ContainsFunc(a.requests, func(request Assignment) bool { return isNew(request.Channels) })
}

// restoreLostMove lets a hub copy a final move that it lacks, and that issueMoves cannot reach, from a sender with full access.
// The move's rank gives such a sender no access that it lacks. Any other could outrank the move that ends its own.
func (a *admitter) restoreLostMove() {
	if !a.server.IsHub || !a.sender.isFull() || !a.push.State.IsAhead(a.merged) {
		return
	}
	move, current := a.push.State.getBase(), a.merged.Current()
	if move.Number > 0 && !move.IsMigrated && !move.isBasedOn(current) && move.Number <= min(current.Number+maxRestoredStep, MaxNumber/2) {
		a.merged = a.merged.addAssignment(move)
	}
}

// listClaimedMoves returns the sender's moves that continue the current assignment.
func (a *admitter) listClaimedMoves() (moves []Assignment) {
	if !a.push.State.IsAhead(a.merged) {
		return nil
	}
	current := a.merged.Current()
	Join(a.merged, a.push.State).visitChain(func(move Assignment) {
		if len(moves) > 0 || move.isBasedOn(current) {
			moves = append(moves, move)
		}
	})
	return moves
}

// issueMoves issues each of requests that the sender may make. It skips the others, so that a later request or a deletion
// corrects a mistyped channel, and a former holder's request becomes a listed conflict.
func (a *admitter) issueMoves(requests []Assignment) (reason Reason) {
	if len(requests) > MaxAssignments {
		return ReasonLimitExceeded
	}
	for _, request := range requests {
		current := a.merged.Current()
		move := Assignment{Number: current.Number + 1, Source: current.Channels, Channels: request.Channels, Revision: request.Revision, Author: request.Author, AuthorLeaves: request.AuthorLeaves}
		move.IsCorrection = a.push.IsUnserved || current.IsCorrection
		if move.Author == "" {
			move.Author = a.sender.getAuthor()
		}
		if a.server.IsHub && a.push.Kind == KindWrite {
			move.Number = computeHubNumber(current.Number)
		}
		// A migrated move has no known source, and each server may have derived other channels for the assignment before it.
		// One to the channels of a provisional creation may follow another creation of the id.
		mayFollowOtherCreation := current.Number == 0 && !current.IsFinal && slices.Equal(move.Channels, move.Source)
		if request.IsMigrated && (request.Number > move.Number || current.IsMigrated || mayFollowOtherCreation) {
			move.Number, move.IsMigrated = max(request.Number, move.Number), true
		}
		reason = ReasonNone
		switch {
		case slices.Equal(move.Channels, move.Source) && !request.IsMigrated && !a.push.State.hasUnchangedMove(request):
		case !a.sender.IsHolder(current.Channels) && !a.mayCorrect(current):
			if a.push.Kind == KindWrite || a.push.Kind == KindStock && !a.sender.isAuthor(current) && a.push.isDescendant(move.Revision, current) {
				return ReasonMoveForbidden
			}
		case !a.sender.mayWriteTarget(move, a.merged.History):
			if a.push.Kind == KindWrite || !a.push.State.mayHaveDeleted(move.Revision) {
				reason = ReasonChannelForbidden
			}
		case !a.server.Access.mayMove(move, a.merged.History):
			return ReasonNotServed
		case move.IsMigrated && !a.sender.CanAssign && move.Number > a.stored.Current().Number+MaxMigratedStep:
			return ReasonUnverifiedAssignment
		case move.Number > MaxNumber:
			return ReasonLimitExceeded
		default:
			if move.IsMigrated && !a.server.IsHub {
				move.Source = a.selectMigratedSource(request, current)
			}
			a.issueAssignment(move)
		}
	}
	return reason
}

// hasUnchangedMove reports whether move is an assignment of s that changes no channel. A depot answers a migrated move with one,
// and stays ahead of a server that skips it.
func (s State) hasUnchangedMove(move Assignment) bool {
	return slices.Equal(move.Source, move.Channels) &&
		slices.ContainsFunc(s.Assignments, func(issued Assignment) bool { return compareEffects(issued, move) == 0 })
}

// keepOverruledMoves adds the sender's history, and as provisional its moves above the highest final number,
// because a hub may yet finalize the move that precedes them.
func (a *admitter) keepOverruledMoves() Reason {
	pushed := a.push.State
	// No other sender would bring a depot's corrections. A device only carries them, so its push waits while they would hold.
	if a.server.IsHub && a.push.IsFromDepot {
		pushed = pushed.overruleCorrections()
	}
	kept := State{History: subtractChannels(pushed.History, a.merged.History)}
	if pushed.IsAhead(a.merged) || !a.sender.mayWriteEach(kept.History) || !a.server.Access.mayWriteEach(kept.History) {
		return ReasonUnverifiedAssignment
	}
	finalNumber := a.merged.getBase().Number
	for _, move := range pushed.Assignments {
		// A migrated move would follow any assignment, so it is issued or has lost.
		if move.Number <= finalNumber || move.IsMigrated || slices.ContainsFunc(a.merged.Assignments, func(known Assignment) bool { return compareEffects(known, move) == 0 }) {
			continue
		}
		switch {
		case move.IsCorrection && a.server.IsHub:
			// Only issueMoves checks that its author has every edit. The hub records its decision, so that no copy of the move is ahead.
			move.IsOverruled = true
		case move.IsOverruled:
			continue // A depot learns that from its upstream.
		case !a.sender.mayMove(move, a.merged.History) || !a.server.Access.mayMove(move, a.merged.History):
			return ReasonUnverifiedAssignment
		}
		move.IsFinal = false
		kept.Assignments = append(kept.Assignments, move)
	}
	if len(kept.History)+len(kept.Assignments) > 0 {
		a.merged = Join(a.merged, kept)
	}
	return ReasonNone
}

// AddRequestedChannels returns s with the channels of the last request of pushed in its history, as far as sender may write them.
// If that request is overruled, the sender may subscribe to no other channel of the history, and would never receive the removal.
func (s State) AddRequestedChannels(pushed State, sender Access) State {
	if len(pushed.Requests) > 0 {
		requested := slices.DeleteFunc(subtractChannels(pushed.getLastClaim().Channels, s.History), func(channel string) bool { return !sender.mayWrite(channel) })
		s.History = uniteChannels(s.History, requested)
	}
	return s
}
