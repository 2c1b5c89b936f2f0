package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const statusKey = store.SyncStatusKey

// storedStatus is what a link remembers across restarts.
type storedStatus struct {
	ReplicaID uint64 `json:"replica_id"`
	// UploadedSequence is the highest that any server has acknowledged. It only selects the edits
	// that a session sends first; Ledger tells what the servers hold.
	UploadedSequence uint64         `json:"uploaded_sequence"`
	Ledger           uploads.Ledger `json:"ledger"`
	// Replicas is the highest that a session has proven. It permits no deletion.
	Replicas protocol.Replicas `json:"replicas"`
	// Evictable covers the states whose attachments may be evicted, as of the latest session with an upstream.
	Evictable protocol.Replicas `json:"evictable,omitzero"`
	// Deferred lists some of the DeferredCount documents that this node has not merged.
	Deferred      []replicate.Deferral `json:"set_aside"`
	DeferredCount int                  `json:"set_aside_count"`
	Unsubscribed  unsubscribedChannels `json:"unsubscribed"`
	LastComplete  time.Time            `json:"last_complete"`
	// CaughtUpScope is link.computeScopeHash if the latest sessions of a manual link have caught up, and otherwise 0.
	CaughtUpScope uint64 `json:"caught_up_scope,omitzero"`
}

// format1Status adds the members that disk format 1 has in place of a ledger.
type format1Status struct {
	storedStatus
	Refused        []replicate.Deferral `json:"refused"`
	UpstreamEpochs []uint64             `json:"upstream_epochs"`
}

func (s *format1Status) convert() storedStatus {
	for _, epoch := range s.UpstreamEpochs {
		s.Ledger = append(s.Ledger, uploads.Record{Epoch: epoch, IsUnverified: true, Through: s.UploadedSequence, Unmerged: s.Refused, UnmergedCount: len(s.Refused)})
	}
	s.DeferredCount = max(s.DeferredCount, len(s.Deferred))
	return s.storedStatus
}

func (l *link) loadStatus(database *store.Database) error {
	var stored format1Status
	if _, err := database.DecodeMetadata(l.shard.QualifyName(statusKey), &stored); err != nil {
		return err
	}
	l.stored = stored.convert()
	if !l.attachments.isOnDemand() {
		l.stored.Evictable = protocol.Replicas{} // No session keeps it up to date.
	}
	l.announceUploadedSequence()
	if l.stored.ReplicaID != 0 {
		for _, group := range l.groups {
			group.completeTime = l.stored.LastComplete
			group.progress.CaughtUp = l.isManual() && l.stored.CaughtUpScope == l.computeScopeHash() && !database.NeedsRecovery()
		}
		l.settledLedger = l.stored.Ledger
		l.relayRefusals()
		return nil
	}
	// The ID must be durable before a peer sees it.
	l.stored.ReplicaID = database.CurrentEpoch().ID
	entries := []store.MetadataEntry{store.EncodeMetadata(l.shard.QualifyName(statusKey), l.stored)}
	if isNewDatabase(database) {
		entries = append(entries, store.EncodeMetadata(emptyKey, true))
		if l.node.options.Role == RoleDepot && l.node.lacksCredentials() {
			entries = append(entries, store.EncodeMetadata(emptyDiskKey, true))
		}
	}
	return database.PutMetadata(entries...)
}

func (l *link) markDirtyLocked() {
	l.dirty = true
	l.node.requestFlush()
}

func (l *link) flushStatus() {
	l.flushMutex <- struct{}{}
	defer func() { <-l.flushMutex }()
	l.mutex.Lock()
	dirty, stored := l.dirty, l.stored
	l.dirty = false
	l.mutex.Unlock()
	if !dirty {
		return
	}
	l.relayRefusals()
	if err := l.database.PutMetadata(store.EncodeMetadata(l.shard.QualifyName(statusKey), stored)); err != nil {
		l.node.logger.Warn("cannot store the sync status", "database", l.settings.Database, "error", err)
	}
}

// storeStatusLazily causes no fsync. The commit of any later download makes the status durable, and with it the epoch
// of the server that sent the download, so that a crash cannot turn that into a pending edit.
func (l *link) storeStatusLazily() {
	l.flushMutex <- struct{}{}
	defer func() { <-l.flushMutex }()
	l.mutex.Lock()
	stored := l.stored
	l.mutex.Unlock()
	_ = l.database.PutMetadataLazily(store.EncodeMetadata(l.shard.QualifyName(statusKey), stored)) // flushStatus repeats it, and logs an error.
}

// computeScopeHash identifies the servers and channels with which the link catches up.
func (l *link) computeScopeHash() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%#v", [][]string{l.settings.Upstreams, l.settings.Peers, l.settings.Channels}))
}

// storeCaughtUpLocked follows each change of a group's progress. A restart interrupts the session of a continuous link, so that stores 0.
func (l *link) storeCaughtUpLocked() {
	var scope uint64
	if l.isManual() && !slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return !group.progress.CaughtUp }) {
		scope = l.computeScopeHash()
	}
	if scope != l.stored.CaughtUpScope {
		l.stored.CaughtUpScope = scope
		l.markDirtyLocked()
	}
}
