package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	statusKey = store.SyncMetadataPrefix + "status"
	// flushDelay batches the writes of status and device records. Losing them only repeats work.
	flushDelay        = time.Second
	maxUpstreamEpochs = 16
)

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

// SyncStatus answers "is my work uploaded?" for one database.
type SyncStatus struct {
	Database  string `json:"database"`
	Online    bool   `json:"online"`
	Connected bool   `json:"connected"`
	Server    string `json:"server"`
	// PendingEdits counts the documents with changes that no upstream or peer has acknowledged.
	PendingEdits int `json:"pending_edits"`
	// LastComplete is when the database was last caught up in both directions.
	LastComplete time.Time `json:"last_complete,omitzero"`
	// CaughtUp tells that the latest session caught up and that no edit is pending.
	CaughtUp bool               `json:"caught_up"`
	Percent  int                `json:"percent"`
	Progress replicate.Progress `json:"progress"`
	// Refused lists documents that the upstream has set aside, and SetAside those that this node has.
	Refused   []replicate.SetAside `json:"refused"`
	SetAside  []replicate.SetAside `json:"set_aside"`
	LastError string               `json:"last_error,omitempty"`
	// NotReady is the reason why clients are refused, if they are.
	NotReady string `json:"not_ready,omitempty"`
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

func (n *Node) requestFlush() { notify.Send(n.flush) }

func (n *Node) runFlushes() {
	for {
		select {
		case <-n.flush:
		case <-n.lifetime.Done():
			return
		}
		select {
		case <-time.After(flushDelay):
			n.flushStatus()
		case <-n.lifetime.Done():
			return
		}
	}
}

func (n *Node) flushStatus() {
	n.mutex.Lock()
	links := slices.Collect(maps.Values(n.links))
	n.mutex.Unlock()
	for _, l := range links {
		l.flushStatus()
	}
	n.flushDevices()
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
	group.connected, group.server, group.lastError, group.hasUnreadyServer = true, server, "", false
	l.mutex.Unlock()
	// A server that lacks a channel cannot tell whether this database is old or empty.
	if len(replicate.FindMissingChannels(l.settings.Channels, peer)) == 0 {
		l.recordContact(group, contactEstablished)
	}
}

func (l *link) recordUpstreamEpoch(peer *protocol.Hello) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if epoch, known := peer.Epochs[len(peer.Epochs)-1].ID, l.stored.UpstreamEpochs; !slices.Contains(known, epoch) {
		l.stored.UpstreamEpochs = slices.Concat(known[max(0, len(known)+1-maxUpstreamEpochs):], []uint64{epoch})
		l.markDirtyLocked()
	}
}

func (l *link) recordDisconnection(group *serverGroup) {
	l.mutex.Lock()
	group.connected = false
	l.mutex.Unlock()
	l.recordContact(group, contactUnreachable)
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

// recordAcknowledgement ignores one whose list of refusals is truncated.
func (l *link) recordAcknowledgement(m *protocol.Acknowledgement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if m.Through < l.stored.UploadedSequence || m.SetAsideCount > uint64(len(m.SetAside)) {
		return
	}
	l.stored.UploadedSequence, l.stored.Refused = m.Through, replicate.ConvertSetAside(m.SetAside)
	l.markDirtyLocked()
}

func (l *link) recordProgress(group *serverGroup, progress replicate.Progress) {
	l.mutex.Lock()
	// With a peer hub, the push may run in the session that the peer opened.
	caughtUp := progress.CaughtUp || group.isPeer && progress.Pull.Settled && progress.Pull.SetAsideCount == 0
	pulled := progress.Pull.Settled && len(progress.MissingChannels) == 0 && group.contact != contactCaughtUp
	group.progress, group.progress.CaughtUp = progress, caughtUp
	if caughtUp {
		isFirst := l.stored.LastComplete.IsZero()
		if l.stored.LastComplete = time.Now(); isFirst {
			l.publishReadinessLocked()
		}
	}
	if progress.Pull.Settled {
		l.stored.SetAside = progress.Pull.SetAside
		l.markDirtyLocked()
	}
	l.mutex.Unlock()
	if pulled {
		if err := l.completeBackfill(); err != nil {
			l.node.logger.Warn("cannot store the end of the backfill", "database", l.settings.Database, "error", err)
		}
		l.recordContact(group, contactCaughtUp)
	}
}

// isReplicated tells whether another node durably holds the document as of sequence.
func (l *link) isReplicated(documentID string, sequence uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sequence <= l.stored.UploadedSequence &&
		!slices.ContainsFunc(l.stored.Refused, func(entry replicate.SetAside) bool { return entry.ID == documentID })
}

// SyncStatus describes the link of a database. Its cost grows with the changes since the last upload.
func (n *Node) SyncStatus(name string) (SyncStatus, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return SyncStatus{}, err
	}
	l := n.getLink(name)
	if l == nil {
		return SyncStatus{}, fmt.Errorf("%w: %q", ErrNoLink, name)
	}
	status := SyncStatus{Database: name, Online: n.IsOnline(), CaughtUp: true}
	if err := n.CheckReady(name); err != nil {
		status.NotReady = err.Error()
	}
	var failures []string
	l.mutex.Lock()
	stored := l.stored
	for _, group := range slices.Backward(l.groups) {
		status.Connected = status.Connected || group.connected
		status.CaughtUp = status.CaughtUp && group.progress.CaughtUp
		status.Server, status.Progress = group.server, group.progress
		if group.lastError != "" {
			failures = append(failures, group.lastError)
		}
	}
	l.mutex.Unlock()
	status.LastError = strings.Join(failures, "; ")
	status.LastComplete, status.Refused, status.SetAside = stored.LastComplete, stored.Refused, stored.SetAside
	if len(status.Refused) == 0 {
		status.Refused = status.Progress.Push.SetAside
	}
	status.PendingEdits, err = countPendingEdits(database, stored)
	status.CaughtUp = status.CaughtUp && status.PendingEdits == 0
	if status.Percent = status.Progress.Percent(); !status.CaughtUp {
		status.Percent = min(status.Percent, 99)
	}
	return status, err
}

func countPendingEdits(database *store.Database, stored storedStatus) (int, error) {
	refused := make(map[string]bool, len(stored.Refused))
	for _, entry := range stored.Refused {
		refused[entry.ID] = true
	}
	count, handle := len(refused), database.WithAccess(store.FullAccess)
	for after := stored.UploadedSequence; ; {
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: after}}, Limit: protocol.MaxPageOffers, SyncOnly: true})
		for _, entry := range page.Entries {
			if !entry.Dropped && !refused[entry.ID] && !slices.Contains(stored.UpstreamEpochs, entry.Origin) {
				count++
			}
		}
		if after = page.Through; err != nil || page.Complete {
			return count, err
		}
	}
}
