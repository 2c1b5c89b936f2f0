package coppice

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/replicate"
)

// Link says with which servers a database syncs.
type Link struct {
	// Upstreams are base URLs of depots or hubs, in failover order.
	Upstreams []string
	// FollowGroups puts the upstreams of the credential's groups before Upstreams, once a server has named them. It needs Token.
	FollowGroups bool
	// Channels selects the documents that this device holds. Empty selects all that the credential may read.
	// Every local edit is uploaded, whatever its channels.
	Channels []string
	// Token is the device's credential. Without one, each URL carries a user and password.
	Token string
	// Authority holds the PEM certificates that the upstreams must chain to. If it is empty, [Options.TLS] decides.
	Authority string
	// Manual restricts syncing to calls of [DB.Sync]. Otherwise the database syncs
	// continuously in the background, and reconnects by itself.
	Manual bool
	// OnDemand syncs documents without the content of their attachments, which is downloaded when
	// it is opened or pinned. Turning it off downloads the rest.
	OnDemand bool
	// AttachmentBudgetBytes is the size beyond which OnDemand evicts the least recently used attachments,
	// if they are not pinned and two hubs hold them. Zero selects 256 MiB.
	AttachmentBudgetBytes int64
}

// SetLink stores link in the database, so that it survives restarts, and starts it. It needs no
// network. A new token or upstream loses no pending edit. Changed channels are fetched or dropped.
func (db *DB) SetLink(link Link) error {
	err := db.node.SetLink(node.Link{
		Database: db.name, Upstreams: link.Upstreams, Channels: link.Channels, Token: link.Token, Authority: link.Authority, Manual: link.Manual,
		FollowGroups: link.FollowGroups, OnDemand: link.OnDemand, AttachmentBudgetBytes: link.AttachmentBudgetBytes,
	})
	if errors.Is(err, node.ErrInvalidRequest) {
		return wrapInvalid(err)
	}
	return err
}

// RemoveLink stops syncing and forgets the link. The documents stay.
func (db *DB) RemoveLink() error { return db.node.RemoveLink(db.name) }

// SetOnline(false) returns once all connections have ended, and opens none until SetOnline(true), for example on a
// metered network. A database starts online. Call SetOnline(true) also whenever the device gains or
// changes its network: the link then dials at once, and replaces a connection that no longer works.
func (db *DB) SetOnline(online bool) { db.node.SetOnline(online) }

// Progress describes one sync.
type Progress struct {
	// Percent is an estimate that is 100 exactly when both directions have caught up.
	Percent int
	// Each direction counts documents across reconnections, and one is done once it has arrived
	// with its attachments. A total rises or falls as changes are compared.
	Uploaded, UploadTotal     int64
	Downloaded, DownloadTotal int64
	BytesSent, BytesReceived  int64
}

func convertProgress(p replicate.Progress) Progress {
	return Progress{
		Percent: p.Percent(), Uploaded: p.Push.Done, UploadTotal: p.Push.Total, Downloaded: p.Pull.Done, DownloadTotal: p.Pull.Total,
		BytesSent: p.BytesSent, BytesReceived: p.BytesReceived,
	}
}

// Sync uploads local edits and downloads missed ones. It returns nil once both are on disk on
// both sides. An interrupted sync keeps its progress. onProgress may be nil. It runs on the calling
// goroutine with the latest progress, does not hold up the sync, and may call any method of db.
func (db *DB) Sync(ctx context.Context, onProgress func(Progress)) (Progress, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		result replicate.Result
		err    error
		latest atomic.Pointer[Progress]
	)
	updates := make(chan struct{}, 1)
	go func() {
		defer close(updates)
		result, err = db.node.Sync(ctx, db.name, func(p replicate.Progress) {
			latest.Store(new(convertProgress(p)))
			notify.Send(updates)
		})
	}()
	for range updates {
		if progress := latest.Swap(nil); progress != nil && onProgress != nil {
			onProgress(*progress)
		}
	}
	return convertProgress(result.Progress), auth.ClassifyRejection(err)
}

// SetAside names a document that one side could not accept. It is retried in every sync.
type SetAside struct {
	ID     string
	Reason string
}

// Status answers "is my work uploaded?".
type Status struct {
	// PendingEdits counts the documents whose state no server is known to hold, and the refused ones.
	PendingEdits int
	// CaughtUp tells that the latest sync completed, that no edit or attachment is pending, that no document
	// is set aside, and that no channel was granted after Link.Channels was last changed.
	CaughtUp bool
	// LastComplete is when both directions last caught up, or zero.
	LastComplete time.Time
	// Server is the URL of the current or latest upstream, without credentials.
	Server    string
	Connected bool
	Progress  Progress
	// Refused lists documents that the server or its own upstream did not accept, and SetAside those
	// that this device did not. A long list is truncated; the counts are not.
	Refused, SetAside           []SetAside
	RefusedCount, SetAsideCount int
	// UnsubscribedChannels lists channels that the credential names and Link.Channels lacks.
	UnsubscribedChannels []string
	// MissingChannels lists subscribed channels that the server does not hold or grant.
	MissingChannels []string
	// Attachments is zero unless the link is on demand or paused, or has attachments left to download.
	Attachments AttachmentStatus
	// LastError says why the latest connection failed, or is "".
	LastError string
	// Err is LastError as an error, for [errors.Is] with [ErrRevoked] and others, or nil.
	Err error
}

// Status returns the state of syncing. It needs no network. Without a link, every document is pending.
func (db *DB) Status() (Status, error) {
	s, err := db.node.SyncStatus(db.name)
	if errors.Is(err, ErrNoLink) {
		handle, err := db.getHandle()
		if err != nil {
			return Status{}, err
		}
		info := handle.Database().Info()
		return Status{PendingEdits: int(info.DocumentCount + info.DeletedCount)}, nil
	}
	status := Status{
		PendingEdits: s.PendingEdits, CaughtUp: s.CaughtUp, LastComplete: s.LastComplete, Server: s.Server, Connected: s.Connected,
		Progress: convertProgress(s.Progress), Refused: convertDeferred(s.Refused), SetAside: convertDeferred(s.Deferred),
		RefusedCount: s.RefusedCount, SetAsideCount: s.DeferredCount, UnsubscribedChannels: slices.Clone(s.UnsubscribedChannels),
		MissingChannels: s.Progress.MissingChannels, LastError: s.LastError, Err: auth.ClassifyRejection(s.LastFailure),
	}
	status.Progress.Percent = s.Percent
	if s.Attachments != nil {
		status.Attachments = AttachmentStatus(*s.Attachments)
	}
	return status, err
}

// UploadState tells where the current state of a document is.
type UploadState string

// The values of [UploadState].
const (
	// UploadPending means that no server is known to hold it.
	UploadPending = UploadState(uploads.StatePending)
	// Uploaded means that a server has it on disk, with its attachments.
	Uploaded = UploadState(uploads.StateUploaded)
	// UploadRefused means that a server did not accept it; see [DB.DiscardRefused].
	UploadRefused = UploadState(uploads.StateRefused)
)

// UploadStatus is the part of [Status] that concerns one document.
type UploadStatus struct {
	State UploadState
	// Reason is set for [UploadRefused], and for [UploadPending] if an attachment cannot move yet.
	Reason string
}

// GetUploadStatus needs no network. It also knows deleted documents, and returns [ErrNotFound] for absent ones.
func (db *DB) GetUploadStatus(id string) (UploadStatus, error) {
	status, err := db.node.GetUploadStatus(db.name, id)
	return UploadStatus{UploadState(status.State), status.Reason}, wrapDocumentError("get", id, err)
}

// WaitUntilReplicated blocks until two hubs durably hold the current state of the document id and its attachments, so that
// it survives the loss of any one disk. It starts no sync: with a manual link, call [DB.Sync] first. It returns [ErrNotReplicated]
// when ctx ends, and at once if the fleet has one hub or a server has refused the document. The write stays stored either way.
// Like [DB.GetUploadStatus], it returns [ErrNotFound] for a document that is absent, or was dropped after a reassignment.
func (db *DB) WaitUntilReplicated(ctx context.Context, id string) error {
	handle, err := db.getHandle()
	if err == nil {
		_, err = db.node.GetUploadStatus(db.name, id)
	}
	if err == nil {
		err = db.node.WaitUntilReplicated(ctx, handle.Database(), id)
	}
	return wrapDocumentError("replicate", id, err)
}

func convertDeferred(entries []replicate.Deferral) []SetAside {
	var converted []SetAside
	for _, entry := range entries {
		converted = append(converted, SetAside{ID: entry.ID, Reason: entry.Reason})
	}
	return converted
}

// WaitUntilReady blocks while listings return [ErrNotReady]. An empty database is not
// ready from [DB.SetLink] until it has caught up or has found no server reachable. One that a server has
// shown to be old or empty stays so until it has caught up; with a manual link, call [DB.Sync].
func (db *DB) WaitUntilReady(ctx context.Context) error {
	if _, err := db.getHandle(); errors.Is(err, ErrClosed) {
		return err
	}
	return db.node.WaitUntilReady(ctx, db.name)
}

// OverrideRecovery makes the database ready although it has not caught up. Edits made on
// stale documents then become explicit conflicts.
func (db *DB) OverrideRecovery() error { return db.node.OverrideRecovery(db.name) }
