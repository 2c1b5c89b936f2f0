package mobile

import "github.com/portmere/coppice"

// Link says with which servers a database syncs. Authority holds PEM certificates, or is "" for the system's.
type Link struct {
	Upstreams, Channels   *StringList
	FollowGroups          bool
	Token, Authority      string
	Manual, OnDemand      bool
	AttachmentBudgetBytes int64
}

// NewLink returns an empty link.
func NewLink() *Link { return new(Link) }

// ParseEnrollment returns the link in an enrollment string.
func (db *DB) ParseEnrollment(text string) (*Link, error) {
	link, err := db.db.ParseEnrollment(text)
	return &Link{Upstreams: &StringList{link.Upstreams}, Channels: &StringList{link.Channels}, Token: link.Token, Authority: link.Authority, FollowGroups: link.FollowGroups}, err
}

// Enroll sets the link in an enrollment string, which syncs continuously.
func (db *DB) Enroll(text string) error { return db.db.Enroll(text) }

// SetLink stores link and starts it.
func (db *DB) SetLink(link *Link) error {
	if link == nil {
		return newNilError("link")
	}
	return db.db.SetLink(coppice.Link{
		Upstreams: link.Upstreams.getItems(), Channels: link.Channels.getItems(), Token: link.Token, Authority: link.Authority, Manual: link.Manual,
		FollowGroups: link.FollowGroups,
		OnDemand:     link.OnDemand, AttachmentBudgetBytes: link.AttachmentBudgetBytes,
	})
}

// RemoveLink stops syncing and forgets the link.
func (db *DB) RemoveLink() error { return db.db.RemoveLink() }

// SetOnline allows or forbids connections. Call it with true whenever the device gains or changes its network.
func (db *DB) SetOnline(online bool) { db.db.SetOnline(online) }

// Progress describes one sync.
type Progress struct {
	Percent                   int
	Uploaded, UploadTotal     int64
	Downloaded, DownloadTotal int64
	BytesSent, BytesReceived  int64
}

// A ProgressListener runs on the thread that called Sync, and may call any method.
type ProgressListener interface{ OnProgress(progress *Progress) }

// Sync uploads local edits and downloads missed ones. listener may be nil.
func (db *DB) Sync(listener ProgressListener, cancellation *Cancellation) (*Progress, error) {
	var onProgress func(coppice.Progress)
	if listener != nil {
		onProgress = func(progress coppice.Progress) { listener.OnProgress(new(Progress(progress))) }
	}
	progress, err := db.db.Sync(cancellation.getContext(), onProgress)
	return new(Progress(progress)), err
}

// Status answers "is my work uploaded?".
type Status struct {
	PendingEdits        int
	CaughtUp, Connected bool
	// LastCompleteMilliseconds is a Unix time, or 0.
	LastCompleteMilliseconds int64
	Server                   string
	Progress                 *Progress
	// RefusedIDs lists some or all of the RefusedCount documents. GetUploadStatus has the reason for each.
	RefusedIDs                            *StringList
	RefusedCount, SetAsideCount           int
	UnsubscribedChannels, MissingChannels *StringList
	Attachments                           *AttachmentStatus
	// LastError and LastErrorCode tell why the latest connection failed, or are "".
	LastError, LastErrorCode string
}

// GetStatus returns the state of syncing.
func (db *DB) GetStatus() (*Status, error) {
	s, err := db.db.Status()
	status := &Status{
		PendingEdits: s.PendingEdits, CaughtUp: s.CaughtUp, Connected: s.Connected, LastCompleteMilliseconds: max(0, s.LastComplete.UnixMilli()),
		Server: s.Server, Progress: new(Progress(s.Progress)), RefusedIDs: NewStringList(), RefusedCount: s.RefusedCount, SetAsideCount: s.SetAsideCount,
		UnsubscribedChannels: &StringList{s.UnsubscribedChannels}, MissingChannels: &StringList{s.MissingChannels},
		LastError: s.LastError, LastErrorCode: GetErrorCode(s.Err), Attachments: new(AttachmentStatus(s.Attachments)),
	}
	for _, refused := range s.Refused {
		status.RefusedIDs.Add(refused.ID)
	}
	return status, err
}

// The values of UploadStatus.State.
const (
	UploadPending = string(coppice.UploadPending)
	Uploaded      = string(coppice.Uploaded)
	UploadRefused = string(coppice.UploadRefused)
)

// UploadStatus tells whether a server holds one document.
type UploadStatus struct{ State, Reason string }

// GetUploadStatus needs no network.
func (db *DB) GetUploadStatus(id string) (*UploadStatus, error) {
	status, err := db.db.GetUploadStatus(id)
	return &UploadStatus{string(status.State), status.Reason}, err
}

// WaitUntilReplicated blocks until two hubs durably hold the document id and its attachments. It starts no sync.
func (db *DB) WaitUntilReplicated(id string, cancellation *Cancellation) error {
	return db.db.WaitUntilReplicated(cancellation.getContext(), id)
}

// DiscardRefused exports a refused document to the new file exportPath, and gives up its local edits.
func (db *DB) DiscardRefused(id, exportPath string, cancellation *Cancellation) error {
	return db.db.DiscardRefused(cancellation.getContext(), id, exportPath)
}

// WaitUntilReady blocks while queries fail with CodeNotReady.
func (db *DB) WaitUntilReady(cancellation *Cancellation) error {
	return db.db.WaitUntilReady(cancellation.getContext())
}

// OverrideRecovery makes the database ready although it has not caught up.
func (db *DB) OverrideRecovery() error { return db.db.OverrideRecovery() }
