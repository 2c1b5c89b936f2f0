package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// SyncStatus answers "is my work uploaded?" for one database.
type SyncStatus struct {
	Database  string `json:"database"`
	Online    bool   `json:"online"`
	Connected bool   `json:"connected"`
	Server    string `json:"server"`
	// PendingEdits counts the documents whose state no upstream or peer is known to hold, and those
	// that one of them, or its own upstream, has refused.
	PendingEdits int `json:"pending_edits"`
	// LastComplete is the time before which every change had been exchanged with a server.
	LastComplete time.Time `json:"last_complete,omitzero"`
	// Lag is the age of that time for the upstream list or peer that is furthest behind.
	Lag time.Duration `json:"-"`
	// CaughtUp tells that the latest session caught up, that no edit is pending, and that no channel
	// was granted after the subscription was set.
	CaughtUp bool               `json:"caught_up"`
	Percent  int                `json:"percent"`
	Progress replicate.Progress `json:"progress"`
	// Refused lists some of the RefusedCount documents that a server has refused, and Deferred some
	// of the DeferredCount that this node has.
	Refused       []replicate.Deferral `json:"refused"`
	RefusedCount  int                  `json:"refused_count"`
	Deferred      []replicate.Deferral `json:"set_aside"`
	DeferredCount int                  `json:"set_aside_count"`
	// UnsubscribedChannels lists channels that the credential names and the subscription lacks.
	UnsubscribedChannels []string `json:"unsubscribed_channels"`
	LastError            string   `json:"last_error,omitempty"`
	// LastFailure holds the errors of LastError.
	LastFailure error             `json:"-"`
	Attachments *AttachmentStatus `json:"attachments,omitzero"`
	// AwaitingBackupCount counts the hidden documents that this node drops once a backup of the only hub holds them.
	AwaitingBackupCount int `json:"awaiting_backup_count,omitzero"`
	// NotReady is the reason why clients are refused, if they are.
	NotReady string `json:"not_ready,omitempty"`
}

// SyncStatus describes the link of a database. Its cost grows with the changes since the last upload.
func (n *Node) SyncStatus(name string) (SyncStatus, error) {
	if n.IsRouted(name) {
		return n.joinReplicaStatuses(name)
	}
	database, err := n.store.Database(name)
	if err != nil {
		return SyncStatus{}, err
	}
	status, err := n.buildSyncStatus(database)
	status.Refused = nameRecordDocuments(database, status.Refused)
	return status, err
}

// buildSyncStatus lists a refused pending record by its storage id.
func (n *Node) buildSyncStatus(database *store.Database) (SyncStatus, error) {
	name := database.Name()
	l := n.getLink(name)
	if l == nil {
		return SyncStatus{}, fmt.Errorf("%w: %q", ErrNoLink, name)
	}
	status, err := l.buildStatus(database)
	for _, member := range l.members[1:] {
		memberStatus, memberError := member.buildStatus(database)
		status.addShard(memberStatus)
		err = errors.Join(err, memberError)
	}
	return status, err
}

// addShard extends the status of a gateway by that of another link. The first link that is behind describes the session.
func (s *SyncStatus) addShard(other SyncStatus) {
	if s.CaughtUp && !other.CaughtUp {
		s.Server, s.Progress = other.Server, other.Progress
	}
	s.Connected, s.CaughtUp = s.Connected && other.Connected, s.CaughtUp && other.CaughtUp
	s.Percent, s.Lag, s.PendingEdits = min(s.Percent, other.Percent), max(s.Lag, other.Lag), s.PendingEdits+other.PendingEdits
	s.Refused, s.RefusedCount = slices.Concat(s.Refused, other.Refused), s.RefusedCount+other.RefusedCount
	s.Deferred, s.DeferredCount = slices.Concat(s.Deferred, other.Deferred), s.DeferredCount+other.DeferredCount
	s.LastError, s.LastFailure = cmp.Or(s.LastError, other.LastError), cmp.Or(s.LastFailure, other.LastFailure)
	if other.LastComplete.Before(s.LastComplete) {
		s.LastComplete = other.LastComplete
	}
}

func (l *link) buildStatus(database *store.Database) (SyncStatus, error) {
	n, name := l.node, database.Name()
	status := SyncStatus{Database: name, Online: n.IsOnline(), CaughtUp: true, AwaitingBackupCount: database.CountRetainedDocuments()}
	if err := n.CheckReady(name); err != nil {
		status.NotReady = err.Error()
	} else if cause := n.buildUnrecoveredPolicy(database).Cause; cause != nil {
		status.NotReady = cause.Error()
	}
	var failures []string
	l.mutex.Lock()
	l.advanceCompletionLocked()
	stored := l.stored
	for _, group := range slices.Backward(l.groups) {
		progress := l.getProgressLocked(group)
		// The first group that is behind describes the link.
		if isCaughtUp := progress.CaughtUp || group.oneShot.isCaughtUp(); status.CaughtUp || !isCaughtUp {
			status.Server, status.Progress, status.CaughtUp = group.server, progress, isCaughtUp
		}
		status.Connected = status.Connected || group.connected
		if !group.connected || !progress.CaughtUp {
			status.Lag = max(status.Lag, time.Since(cmp.Or(group.completeTime, l.startTime)))
		}
		if group.lastError != nil {
			failures, status.LastFailure = append(failures, group.lastError.Error()), errors.Join(status.LastFailure, group.lastError)
		}
	}
	l.mutex.Unlock()
	status.LastError = strings.Join(failures, "; ")
	status.LastComplete, status.Deferred, status.DeferredCount = stored.LastComplete, stored.Deferred, stored.DeferredCount
	backlog, err := stored.Ledger.AddDiscards(stored.Deferred).MeasureBacklog(database.WithAccess(store.FullAccess).WithHidden().WithShard(l.shard), nil)
	status.PendingEdits, status.Refused, status.RefusedCount = backlog.Count, backlog.Refusals.Listed, backlog.Refusals.Count()
	var hasNewGrant bool
	status.UnsubscribedChannels, hasNewGrant = stored.Unsubscribed.list(l.settings.Channels)
	if err == nil {
		status.Attachments, err = l.attachments.getStatus()
	}
	status.CaughtUp = status.CaughtUp && (status.Attachments == nil || status.Attachments.PendingCount == 0)
	status.CaughtUp = status.CaughtUp && err == nil && status.PendingEdits == 0 && !hasNewGrant && status.NotReady == ""
	if status.Percent = 100; !status.CaughtUp {
		status.Percent = min(status.Progress.Percent(), 99)
	}
	return status, err
}

// listRefusedIDs returns the ids of SyncStatus.Refused, and none for a database without a link.
func (n *Node) listRefusedIDs(name string) (ids []string, err error) {
	if n.getLink(name) == nil {
		return nil, nil
	}
	status, err := n.SyncStatus(name)
	for _, refusal := range status.Refused {
		ids = append(ids, refusal.ID)
	}
	return ids, err
}

// GetUploadStatus tells whether a server holds the state of one document. Without a link, none does.
func (n *Node) GetUploadStatus(name, id string) (uploads.DocumentStatus, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return uploads.DocumentStatus{}, err
	}
	var ledger uploads.Ledger
	if l := n.getLink(name); l != nil {
		l = l.findMember(id)
		l.mutex.Lock()
		ledger = l.stored.Ledger.AddDiscards(l.stored.Deferred)
		l.mutex.Unlock()
	}
	handle := database.WithAccess(store.FullAccess).WithHidden()
	// A creation that another one has displaced is the node's own record.
	for _, record := range database.ListPendingRecordsOf(id) {
		if status, err := ledger.GetDocumentStatus(handle, record.GetStorageID()); len(record.Senders) == 0 && err == nil && status.State != uploads.StateUploaded {
			return status, nil
		}
	}
	return ledger.GetDocumentStatus(handle, id)
}

// checkNotices adds to the result of a sync what the server's notice reported.
func (l *link) checkNotices(result *replicate.Result) error {
	l.mutex.Lock()
	stored := l.stored
	l.mutex.Unlock()
	var hasNewGrant bool
	result.UnsubscribedChannels, hasNewGrant = stored.Unsubscribed.list(l.settings.Channels)
	result.CaughtUp = result.CaughtUp && !hasNewGrant
	refusals, err := uploads.Ledger{{Relayed: stored.Ledger.GetNewest().Relayed}}.ListRefusals(l.getUploadHandle())
	if err != nil || refusals.Count() == 0 {
		return err
	}
	example := ""
	if len(refusals.Listed) > 0 {
		example = fmt.Sprintf(", such as %q: %s", refusals.Listed[0].ID, refusals.Listed[0].Reason)
	}
	return fmt.Errorf("%w: the server's own upstream refuses %d documents%s", ErrIncomplete, refusals.Count(), example)
}
