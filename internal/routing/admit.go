package routing

import (
	"slices"
	"strings"
)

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
	// State is the sender's. With KindStock it has only the result of InferDeletions.
	State State
	// HasEveryEdit tells that the sender has seen every stored live leaf or, if there is none, every stored leaf.
	// It matters only for a move by a sender that does not hold the current channels.
	HasEveryEdit bool
	// StoredLeaves are the leaves before the merge, and NewLeaves the pushed leaves that the server has not seen,
	// winner first. Only KindStock needs them.
	StoredLeaves, NewLeaves []Leaf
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
	isTrusted := server.IsHub && sender.CanAssign && push.State.getBase().IsFinal
	isOtherCreation := HaveDistinctCreations(stored, push.State)
	if isOtherCreation {
		if !isTrusted || compareRanks(stored.Assignments[0], push.State.Assignments[0]) < 0 {
			return Admission{Reason: ReasonOtherCreation}
		}
		stored = State{}
	}
	a := admitter{server: server, sender: sender, stored: stored, push: push, requests: push.State.Requests}
	if isTrusted {
		a.merged = Join(stored, push.State)
	} else {
		a.merged = State{History: stored.History, Assignments: stored.Assignments, Deletions: joinDeletions(stored.Deletions, push.State.Deletions)}
	}
	if push.Kind == KindStock {
		a.requests = inferRequests(stored, push)
		if isStockRecreation(push) {
			a.merged = a.merged.overrideDeletions(nil)
		}
	}
	if reason := a.applyRules(); reason != ReasonNone {
		return Admission{Reason: reason}
	}
	// Each hub may have filled the limits, and hubs must still converge.
	limitFactor := 1
	if isTrusted && push.Kind != KindWrite {
		limitFactor = DecodeLimitFactor
	}
	hasGrown := len(a.merged.History) > len(stored.History) || len(a.merged.Assignments) > len(stored.Assignments)
	if hasGrown && a.merged.exceedsLimits(limitFactor) {
		return Admission{Reason: ReasonLimitExceeded}
	}
	return Admission{State: a.merged, DisplacesStored: isOtherCreation}
}

// admitter holds the arguments of Admit, and the state that its steps build.
type admitter struct {
	server         Server
	sender         Access
	push           Push
	requests       []Assignment
	stored, merged State
}

func (a *admitter) applyRules() Reason {
	if reason := a.issueCreation(); reason != ReasonNone {
		return reason
	}
	if reason := a.checkEdit(); reason != ReasonNone {
		return reason
	}
	if reason := a.issueMoves(a.listClaimedMoves()); reason != ReasonNone {
		return reason
	}
	if reason := a.issueMoves(selectRequests(a.requests, a.merged.Current())); reason != ReasonNone {
		return reason
	}
	if reason := a.keepOverruledMoves(); reason != ReasonNone {
		return reason
	}
	if current := a.merged.Current(); a.server.IsHub && !current.IsFinal {
		a.issueAssignment(current)
	}
	return ReasonNone
}

func (a *admitter) issueAssignment(assignment Assignment) {
	assignment.IsFinal, assignment.Time = a.server.IsHub, a.server.Time
	a.merged = a.merged.addAssignment(assignment)
}

// getAuthor returns the Assignment.Author of the sender's requests.
func (a *admitter) getAuthor() string {
	if a.sender.isFull() {
		return ""
	}
	return a.sender.Name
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
	if index < 0 {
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
	if isClaimed && !creation.IsDerived() {
		creation.IsReadByAuthor = creation.IsReadByAuthor && isRead
	} else {
		// The author is the client itself, so that its creation is the same through every forwarder.
		author := a.getAuthor()
		creation = newCreation(creation, author[strings.LastIndexByte(author, '/')+1:], isRead)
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
		return ReasonEditForbidden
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

// issueMoves issues each of requests that the sender may make. It skips the others, so that a later request corrects a
// mistyped channel, and a former holder's request becomes a listed conflict.
func (a *admitter) issueMoves(requests []Assignment) (reason Reason) {
	if len(requests) > MaxAssignments {
		return ReasonLimitExceeded
	}
	for _, request := range requests {
		current := a.merged.Current()
		move := Assignment{Number: current.Number + 1, Source: current.Channels, Channels: request.Channels, Revision: request.Revision, Author: request.Author}
		if move.Author == "" {
			move.Author = a.getAuthor()
		}
		if a.server.IsHub && a.push.Kind == KindWrite {
			move.Number = computeHubNumber(current.Number)
		}
		if request.IsMigrated && request.Number > move.Number {
			move.Number, move.IsMigrated = request.Number, true
		}
		reason = ReasonNone
		switch {
		case slices.Equal(move.Channels, move.Source) && !request.IsMigrated:
		case !a.sender.IsHolder(current.Channels) && (!a.sender.isAuthor(current) || !a.push.HasEveryEdit):
			if a.push.Kind == KindWrite || a.push.Kind == KindStock && !a.sender.isAuthor(current) && a.push.isDescendant(move.Revision, current.Revision) {
				return ReasonMoveForbidden
			}
		case !a.sender.mayWriteTarget(move):
			reason = ReasonChannelForbidden
		case !a.server.Access.mayMove(move):
			return ReasonNotServed
		case move.Number > MaxNumber:
			return ReasonLimitExceeded
		default:
			a.issueAssignment(move)
		}
	}
	return reason
}

// keepOverruledMoves adds the sender's history, and as provisional its moves above the highest final number,
// because a hub may yet finalize the move that precedes them.
func (a *admitter) keepOverruledMoves() Reason {
	pushed := a.push.State
	kept := State{History: subtractChannels(pushed.History, a.merged.History)}
	if pushed.IsAhead(a.merged) || !a.sender.mayWriteEach(kept.History) || !a.server.Access.mayWriteEach(kept.History) {
		return ReasonUnverifiedAssignment
	}
	finalNumber := a.merged.getBase().Number
	for _, move := range pushed.Assignments {
		if move.Number <= finalNumber || slices.ContainsFunc(a.merged.Assignments, func(known Assignment) bool { return compareEffects(known, move) == 0 }) {
			continue
		}
		if !a.sender.mayMove(move) || !a.server.Access.mayMove(move) {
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
