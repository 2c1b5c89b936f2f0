package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// unrecoveredPullDelay separates the pulls from a peer that has not yet supplied every document of a recovery.
const unrecoveredPullDelay = 10 * time.Second

// recordUnrecovered lets a recovery end although pull, which has its initial changes, has deferred documents: those
// stay refused until their source supplies them. hasEveryChannel tells that the server would offer each of them.
func (o *sessionObserver) recordUnrecovered(pull *replicate.Direction, hasEveryChannel bool) error {
	l, session := o.link, &o.session
	isRecovering := l.database.NeedsRecovery() || l.gate.verdict.Load().RefusesAbsence
	sources, _ := l.database.UnrecoveredSources()
	// The pull of a shared session may run in another one, and then lists nothing.
	if l.settings.Database == authDatabase || session.delivery.IsShared || !isRecovering && sources == nil {
		return nil
	}
	deferred, isWholeList := pull.ListAllDeferred()
	if session.hasRecordedDeferred && session.wasSettled == pull.Settled && slices.Equal(deferred, session.recordedDeferred) {
		return nil
	}
	var deferredIDs, failedIDs []string
	for _, entry := range deferred {
		deferredIDs = append(deferredIDs, entry.ID)
		if pull.Settled || !entry.IsInTransfer() { // Any other is a change that followed the start of the session.
			failedIDs = append(failedIDs, entry.ID)
		}
	}
	var err error
	if isRecovering {
		err = l.database.AddUnrecovered(o.source, failedIDs)
	}
	for _, source := range sources {
		// The first source stands in for one that the link no longer has.
		if hasEveryChannel && isWholeList && (source == o.source || o.source == 0 && source >= len(l.groups)) {
			err = errors.Join(err, l.database.RetainUnrecovered(source, deferredIDs))
			l.node.gates.announceChange()
		}
	}
	session.recordedDeferred, session.wasSettled, session.hasRecordedDeferred = deferred, pull.Settled, err == nil
	return err
}

// recordUpstreamUnrecovered keeps an empty tablet, which completes from an incomplete server, from denying the documents
// that the server lacks. It forgets each once a server that does not lack it has delivered everything.
func (o *sessionObserver) recordUpstreamUnrecovered(pull *replicate.Direction, hasEveryChannel bool) error {
	database, announced := o.link.database, o.session.unrecoveredHashes
	stored := database.GetUpstreamUnrecovered()
	isWholeList := o.session.delivery.Coverage == nil || len(announced) > 0 && len(announced) < protocol.MaxUnrecoveredHashes
	switch {
	case len(announced) > 0 && o.link.gate.verdict.Load().RefusesAbsence:
		return database.SetUpstreamUnrecovered(slices.Concat(stored, announced))
	case len(stored) > 0 && isWholeList && hasEveryChannel && pull.DeferredCount == 0:
		// After an error, as on a full disk, the documents stay refused until the next progress.
		_ = database.SetUpstreamUnrecovered(slices.DeleteFunc(slices.Clone(announced), func(hash uint64) bool {
			_, isStored := slices.BinarySearch(stored, hash)
			return !isStored
		}))
	}
	return nil
}

// scheduleUnrecoveredPull returns nil unless source is a peer from which documents are awaited. Only a pull of
// its own tells when they have arrived.
func (l *link) scheduleUnrecoveredPull(source int) <-chan time.Time {
	if sources, _ := l.database.UnrecoveredSources(); l.groups[source].isPeer && !l.isManual() &&
		slices.ContainsFunc(sources, func(awaited int) bool { return awaited == source || source == 0 && awaited >= len(l.groups) }) {
		return time.After(unrecoveredPullDelay)
	}
	return nil
}

// buildUnrecoveredPolicy returns a policy without a Cause if the database awaits no document.
func (n *Node) buildUnrecoveredPolicy(database *store.Database) store.StaleReadPolicy {
	sources, hasLostState := database.UnrecoveredSources()
	if sources == nil {
		return store.StaleReadPolicy{}
	}
	return store.StaleReadPolicy{
		Cause: fmt.Errorf("%w: database %q has caught up except for documents that its status lists as set aside", ErrNotReady, database.Name()),
		// A new tablet must work although an attachment is paused or does not fit.
		RefusesListings: hasLostState || n.options.Role != RoleTablet,
		AllowsCreation:  n.options.Role == RoleTablet,
	}
}
