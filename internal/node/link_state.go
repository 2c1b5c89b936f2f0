package node

import (
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const statusKey = store.SyncMetadataPrefix + "status"

// storedStatus is what a link remembers across restarts.
type storedStatus struct {
	ReplicaID uint64 `json:"replica_id"`
	// Another node durably holds every document up to UploadedSequence, except those in Refused.
	UploadedSequence uint64               `json:"uploaded_sequence"`
	Refused          []replicate.SetAside `json:"refused"`
	SetAside         []replicate.SetAside `json:"set_aside"`
	// UpstreamEpochs tells pulled feed entries from those that are still to be uploaded.
	UpstreamEpochs []uint64  `json:"upstream_epochs"`
	LastComplete   time.Time `json:"last_complete"`
}

func (l *link) loadStatus(database *store.Database) error {
	if _, err := readJSON(database, statusKey, &l.stored); err != nil || l.stored.ReplicaID != 0 {
		return err
	}
	// The ID must be durable before a peer sees it.
	l.stored.ReplicaID = getCurrentEpoch(database)
	entries := []store.MetadataEntry{encodeMetadata(statusKey, l.stored)}
	if database.DurableSequence() == 0 {
		entries = append(entries, encodeMetadata(emptyKey, true))
	}
	return database.PutMetadata(entries...)
}

// encodeMetadata replaces invalid UTF-8, which a peer may have supplied; nothing else can fail.
func encodeMetadata(key string, value any) store.MetadataEntry {
	encoded, _ := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	return store.MetadataEntry{Key: key, Value: encoded}
}

func (l *link) markDirtyLocked() {
	l.dirty = true
	l.node.requestFlush()
}

func (l *link) flushStatus() {
	l.mutex.Lock()
	dirty, stored := l.dirty, l.stored
	l.dirty = false
	l.mutex.Unlock()
	if !dirty {
		return
	}
	if err := l.database.PutMetadata(encodeMetadata(statusKey, stored)); err != nil {
		l.node.logger.Warn("cannot store the sync status", "database", l.settings.Database, "error", err)
	}
}

func (l *link) recordConnection(group *serverGroup, server string, peer *protocol.Hello) {
	l.recordUpstreamEpoch(peer)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group.connected, group.server, group.lastError = true, server, ""
}

func (l *link) recordDisconnection(group *serverGroup) {
	l.mutex.Lock()
	group.connected = false
	l.mutex.Unlock()
	l.observeDisconnection(group)
}

func (l *link) recordFailure(group *serverGroup, err error) {
	l.node.counters.failedSessions.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if group.connected || group.lastError == "" {
		l.node.logger.Warn("sync failed; retrying", "database", l.settings.Database, "error", err)
	}
	group.connected, group.lastError, group.progress.CaughtUp = false, err.Error(), false
}

func (l *link) recordProgress(group *serverGroup, progress replicate.Progress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// With a peer hub, the push may run in the session that the peer opened.
	caughtUp := progress.CaughtUp || group.isPeer && progress.Pull.Settled && progress.Pull.SetAsideCount == 0
	group.progress, group.progress.CaughtUp = progress, caughtUp
	if caughtUp {
		l.stored.LastComplete = time.Now()
	}
	if progress.Pull.Settled {
		l.stored.SetAside = progress.Pull.SetAside
		l.markDirtyLocked()
	}
}
