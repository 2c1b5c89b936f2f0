package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// unrecoveredPullDelay separates the pulls from a peer that has not yet supplied every document of a recovery.
const unrecoveredPullDelay = 10 * time.Second

// maxUpstreamRecoveryPullDelay bounds how long a connected tablet refuses a document after its server has recovered it.
const maxUpstreamRecoveryPullDelay = 2 * time.Minute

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
	// Each link of a gateway has one source.
	ownSource := o.source + l.shard.Index
	var err error
	if isRecovering {
		err = l.database.AddUnrecovered(ownSource, failedIDs)
	}
	for _, source := range sources {
		// The first source stands in for one that the link no longer has.
		if hasEveryChannel && isWholeList && (source == ownSource || ownSource == 0 && source >= len(l.groups)*len(l.members)) {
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
	if o.link.isShardLink() && len(announced)+len(database.GetUpstreamUnrecovered()) > 0 {
		o.link.gateMutex <- struct{}{}
		defer func() { <-o.link.gateMutex }()
	}
	stored := database.GetUpstreamUnrecovered()
	switch {
	case len(announced) > 0 && o.link.gate.verdict.Load().RefusesAbsence:
		o.link.combineLackingHashes(nil, false)
		defer o.link.node.gates.announceChange()
		return database.SetUpstreamUnrecovered(slices.Concat(stored, announced))
	case len(stored) == 0 || !hasEveryChannel:
	case o.session.delivery.Coverage == nil || len(announced) > 0 && !slices.Contains(announced, store.AnyIDHash):
		deferred, isWholeList := pull.ListAllDeferred()
		if !isWholeList {
			return nil
		}
		lacking := slices.Clone(announced)
		for _, entry := range deferred {
			lacking = append(lacking, xxh3.HashString(entry.ID))
		}
		lacking, isKnown := o.link.combineLackingHashes(lacking, true)
		if !isKnown {
			return nil
		}
		defer o.link.node.gates.announceChange()
		// After an error, as on a full disk, the documents stay refused until the next progress.
		_ = database.SetUpstreamUnrecovered(slices.DeleteFunc(lacking, func(hash uint64) bool {
			_, isStored := slices.BinarySearch(stored, hash)
			return !isStored && stored[len(stored)-1] != store.AnyIDHash
		}))
	}
	return nil
}

// runUpstreamRecoveryPulls pulls from the connected server of group while the tablet refuses documents that an upstream
// has lacked. Only the Hello of a new session tells that the server has recovered those of other channels.
func (l *link) runUpstreamRecoveryPulls(group *serverGroup) {
	delays := backoff.Backoff{Min: unrecoveredPullDelay, Max: maxUpstreamRecoveryPullDelay}
	for delay := time.Duration(0); l.lifetime.Err() == nil; {
		if changed := l.node.WatchReadiness(); len(l.database.GetUpstreamUnrecovered()) == 0 {
			delay = 0
			select {
			case <-changed:
			case <-l.lifetime.Done():
			}
			continue
		}
		if delay = delays.Double(delay); !notify.Sleep(l.lifetime, delay) {
			return
		}
		l.mutex.Lock()
		index := slices.IndexFunc(group.urls, func(serverURL string) bool {
			return group.connected && group.progress.Pull.Settled && remote.RedactURL(serverURL) == group.server
		})
		l.mutex.Unlock()
		if index >= 0 {
			l.pullOnce(group, group.urls[index])
		}
	}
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

// hasNeverSynced tells that a fleet's depot may be on a replaced disk, and has not synced the database called name.
// A continuous link that is added after the credentials have arrived belongs to a new database, which must work offline.
func (n *Node) hasNeverSynced(name string) bool {
	g := n.gates.getGates()[name]
	if g == nil || name == authDatabase || !g.getDatabaseVerdict().AwaitsFirstSync {
		return false
	}
	return g.link.isManual() || n.GetVerdict(authDatabase).LacksCredentialRecords || hasEmptyDiskMarker(g.database)
}

// hasEmptyDiskMarker counts an unreadable marker as set.
func hasEmptyDiskMarker(database *store.Database) bool {
	marker, err := database.GetMetadata(emptyDiskKey)
	return marker != nil || err != nil
}

// recordDatabaseAbsence takes the result of an upgrade at serverURL. A database that every server lacks is new.
func (l *link) recordDatabaseAbsence(serverURL string, upgradeError error) {
	// A proxy's 404 has another Kind.
	response, isResponse := errors.AsType[*remote.StatusError](upgradeError)
	if !isResponse || response.Kind != "not_found" || !hasEmptyDiskMarker(l.database) {
		return
	}
	l.serversWithoutDatabase.Store(serverURL, true)
	for _, otherURL := range slices.Concat(l.settings.Upstreams, l.settings.Peers) {
		if _, lacksDatabase := l.serversWithoutDatabase.Load(otherURL); !lacksDatabase {
			return
		}
	}
	_ = l.database.PutMetadata(store.MetadataEntry{Key: emptyDiskKey}) // After a failure, the next attempt to connect repeats it.
	l.node.gates.announceChange()
}

// buildUnrecoveredPolicy returns a policy without a Cause if the database awaits no document.
func (n *Node) buildUnrecoveredPolicy(database *store.Database) store.StaleReadPolicy {
	if n.hasNeverSynced(database.Name()) {
		return store.StaleReadPolicy{
			Cause:          fmt.Errorf("%w: database %q was empty, and has not synced with an upstream since", ErrNotReady, database.Name()),
			RefusesAbsence: true, RefusesListings: true, AllowsCreation: true,
		}
	}
	sources, hasLostState := database.UnrecoveredSources()
	if database.AreUpstreamListingsIncomplete() {
		return store.StaleReadPolicy{
			Cause:           fmt.Errorf("%w: at the last sync, the upstream of database %q had not recovered every document of its channels", ErrNotReady, database.Name()),
			RefusesListings: true, AllowsCreation: true,
		}
	}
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
