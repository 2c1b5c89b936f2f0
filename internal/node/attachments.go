package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// ErrAttachmentsPaused reports a transfer that SetAttachmentsPaused prevents.
var ErrAttachmentsPaused = replicate.ErrAttachmentsPaused

var defaultAttachmentBudgets = map[Role]int64{RoleTablet: 256 << 20, RoleDepot: 16 << 30}

const (
	// parallelDownloadCount applies to pinned attachments. One that is opened does not wait for them.
	parallelDownloadCount = 4
	// A pass over the pins and files waits for minPassDelay, or passPauseFactor times as long as the previous one took.
	minPassDelay    = 250 * time.Millisecond
	passPauseFactor = 10
	// idlePassInterval finds what no signal announces: a pinned file that a reader has found damaged, or a disk that others have filled.
	idlePassInterval = 5 * time.Minute
	// allUpstreamsInterval separates the passes of runRecoveryFromAllUpstreams.
	allUpstreamsInterval = 50 * time.Second
)

var (
	attachmentRetryBackoff = backoff.Backoff{Min: time.Second, Max: time.Minute}
	retentionRetryBackoff  = backoff.Backoff{Min: time.Second, Max: retentionCopyInterval}
)

// An attachmentManager downloads the attachments that a link has left upstream, and evicts them.
type attachmentManager struct {
	link *link
	wake chan struct{}
	// peerAnswers wakes runRetentionCopies.
	peerAnswers chan struct{}
	// recoveryCopies parallels link.groups.
	recoveryCopies []recoveryCopy

	mutex     sync.Mutex
	downloads map[downloadKey]*download
	lastError string

	eviction evictionState
}

func (m *attachmentManager) initialize(l *link) {
	m.link, m.wake, m.downloads, m.eviction.replicatedSequences = l, make(chan struct{}, 1), map[downloadKey]*download{}, map[string]uint64{}
	m.peerAnswers, m.recoveryCopies = make(chan struct{}, 1), make([]recoveryCopy, len(l.groups))
}

func (m *attachmentManager) mayLackContent() bool {
	l := m.link
	return l.node.options.Role != RoleHub && l.settings.Database != authDatabase && len(l.settings.Upstreams) > 0
}

func (m *attachmentManager) isOnDemand() bool { return m.mayLackContent() && m.link.settings.OnDemand }

func (m *attachmentManager) getBudget() int64 {
	return cmp.Or(m.link.settings.AttachmentBudgetBytes, defaultAttachmentBudgets[m.link.node.options.Role])
}

// start runs no task for a link that has never been on demand.
func (m *attachmentManager) start() {
	l := m.link
	if l.settings.Database != authDatabase {
		l.database.SetAttachmentSource(m.waitForDownload)
		if !l.isManual() {
			l.sessions.Go(m.runContentRecovery)
		}
		if !l.isManual() && m.mayLackContent() && len(l.settings.Upstreams) > 1 {
			l.sessions.Go(m.runRecoveryFromAllUpstreams)
		}
	}
	if m.copiesRetentions() && !l.isManual() {
		l.sessions.Go(m.runRetentionCopies)
	}
	if l.database.SetEvictor(nil); m.isOnDemand() {
		l.database.SetEvictor(m.evictForSpace)
	}
	if !m.mayLackContent() {
		return
	}
	if hasMarkers, err := l.database.HasUpstreamAttachments(); hasMarkers || err != nil || m.isOnDemand() {
		l.sessions.Go(m.runPasses)
	}
}

// waitForDownload implements store.AttachmentSource.
func (m *attachmentManager) waitForDownload(ctx context.Context, handle *store.Handle, request store.AttachmentRequest) error {
	m = &m.link.findMember(request.ID).attachments
	d, err := m.joinDownload(handle, downloadKey{handle.Access().Name, request.ID, request.Channel, request.Attachment.SHA256, request.Attachment.Length, request.StopsAtVerdict})
	if err != nil {
		return err
	}
	select {
	case <-d.done:
		if errors.Is(d.err, errLinkChanged) {
			if next := m.link.waitForSuccessor(ctx); next != nil {
				return next.attachments.waitForDownload(ctx, handle, request)
			}
		}
		return d.err
	case <-ctx.Done():
	}
	if m.link.node.options.Role != RoleTablet {
		time.AfterFunc(downloadStallTimeout, func() { m.leaveDownload(d) }) // Its client polls or reconnects.
	} else {
		m.leaveDownload(d)
	}
	return context.Cause(ctx)
}

func (m *attachmentManager) joinDownload(handle *store.Handle, key downloadKey) (*download, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.link.node.areAttachmentsPaused.Load() {
		return nil, ErrAttachmentsPaused
	}
	d := m.downloads[key]
	if d == nil {
		ctx, cancel := context.WithCancelCause(m.link.lifetime)
		d = &download{downloadKey: key, link: m.link, handle: handle, cancel: cancel, done: make(chan struct{})}
		m.downloads[key] = d
		go m.runDownload(ctx, d)
	}
	d.waiterCount++
	return d, nil
}

func (m *attachmentManager) leaveDownload(d *download) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if d.waiterCount--; d.waiterCount == 0 && m.downloads[d.downloadKey] == d {
		delete(m.downloads, d.downloadKey)
		d.cancel(nil)
	}
}

func (m *attachmentManager) runDownload(ctx context.Context, d *download) {
	defer close(d.done)
	defer d.cancel(nil)
	d.err = m.link.node.supervisor.RunOnline(ctx, d.run)
	defer notify.Send(m.wake)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.downloads[d.downloadKey] == d {
		delete(m.downloads, d.downloadKey)
	}
	if d.err == nil {
		m.lastError = ""
	} else if !errors.Is(d.err, context.Canceled) {
		m.lastError = fmt.Sprintf("attachment of document %q: %v", d.id, d.err)
	}
}

func (m *attachmentManager) getProgress(id string, sha [32]byte) (progress int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, d := range m.downloads {
		if key.id == id && key.sha == sha {
			progress = max(progress, d.progress.Load())
		}
	}
	return progress
}

func (m *attachmentManager) isDownloading(sha [32]byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.downloads)), func(key downloadKey) bool { return key.sha == sha })
}

func (m *attachmentManager) cancelDownloads(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, d := range m.downloads {
		d.cancel(cause)
	}
	clear(m.downloads)
}

func (m *attachmentManager) listMissing() ([]store.MissingAttachment, error) {
	return m.link.database.ListMissingAttachments(!m.isOnDemand())
}

// downloadMissing ends a sync. It also gets the content that no connected node had, if a server has it now.
func (m *attachmentManager) downloadMissing(ctx context.Context) error {
	recoveryError := m.link.database.RecoverMissingContent(ctx)
	unchecked, err := m.link.database.ListUncheckedContent(!m.isOnDemand())
	if len(unchecked) > 0 { // The continuous session may have overtaken the first attempt.
		recoveryError = m.link.database.RecoverMissingContent(ctx)
		unchecked, err = m.link.database.ListUncheckedContent(!m.isOnDemand())
	}
	if len(unchecked) > 0 {
		err = errors.Join(fmt.Errorf("%w: the server may have attachment %.200q of document %q, which was missing", ErrIncomplete, unchecked[0].Attachment.Name, unchecked[0].ID), recoveryError)
	}
	if !m.mayLackContent() {
		return err
	}
	return errors.Join(err, m.downloadRequired(ctx))
}

// downloadRequired gets the pinned attachments or, once the link is no longer on demand, all of them.
func (m *attachmentManager) downloadRequired(ctx context.Context) error {
	missing, err := m.listMissing()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(parallelDownloadCount)
	handle := m.link.getUploadHandle()
	for _, attachment := range missing {
		group.Go(func() error {
			content, err := handle.FetchAttachment(ctx, attachment.ID, attachment.SHA256)
			if err == nil {
				return content.Close()
			} else if errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrNotDownloaded) {
				return nil // The document has changed.
			}
			return fmt.Errorf("%w: document %q: %w", ErrIncomplete, attachment.ID, err)
		})
	}
	return group.Wait()
}

// runPasses follows changes of documents, pins and replicas. A manual link downloads only in Sync.
func (m *attachmentManager) runPasses() {
	l := m.link
	watcher := l.database.Watch(nil)
	defer watcher.Close()
	// Downloads may take hours, during which the budget still applies.
	downloadWake := make(chan struct{}, 1)
	if !l.isManual() {
		l.sessions.Go(func() { m.repeatOnWake(downloadWake, nil, func() error { return m.downloadRequired(l.lifetime) }) })
	}
	m.repeatOnWake(m.wake, watcher.C, func() error {
		notify.Send(downloadWake)
		if !m.isOnDemand() {
			return l.database.ClearUpstreamMarkers()
		}
		l.database.TrimPartialDownloads(m.getBudget(), m.isDownloading)
		return errors.Join(l.database.RemoveObsoletePins(), m.enforceBudget(l.lifetime))
	})
}

// runContentRecovery repeats the request for content that no connected node had.
func (m *attachmentManager) runContentRecovery() {
	l, wake, stopWake := m.link, make(chan struct{}, 1), func() bool { return false }
	m.repeatOnWake(wake, nil, func() error {
		stopWake()
		stopWake = l.database.WatchMissingContent().AfterSet(func() { notify.Send(wake) })
		return l.database.RecoverMissingContent(l.lifetime)
	})
	stopWake()
}

// runRecoveryFromAllUpstreams finds content that the connected upstream lacks, because it is cut off from the one that has it.
func (m *attachmentManager) runRecoveryFromAllUpstreams() {
	l := m.link
	for notify.Sleep(l.lifetime, allUpstreamsInterval) {
		if changed := l.database.WatchMissingContent(); !l.database.RequestMissingContentFromAll(l.lifetime) {
			select {
			case <-changed.Done():
			case <-l.lifetime.Done():
			}
		}
	}
}

// repeatOnWake runs pass at once, after each signal, and with backoff after a failure.
func (m *attachmentManager) repeatOnWake(first, second <-chan struct{}, pass func() error) {
	ctx := m.link.lifetime
	for retryDelay := time.Duration(0); ; {
		startTime := time.Now()
		if err := pass(); err == nil {
			retryDelay = 0
		} else {
			retryDelay = attachmentRetryBackoff.Double(retryDelay)
		}
		retryTimer := time.After(cmp.Or(retryDelay, idlePassInterval))
		notify.Sleep(ctx, max(minPassDelay, min(attachmentRetryBackoff.Min*passPauseFactor, passPauseFactor*time.Since(startTime))))
		select {
		case <-first:
		case <-second:
		case <-retryTimer:
		case <-ctx.Done():
			return
		}
	}
}

// AttachmentStatus describes the attachments of a link that is on demand or paused, or has some left to download.
type AttachmentStatus struct {
	OnDemand bool `json:"on_demand"`
	Paused   bool `json:"paused"`
	// StoredBytes exceeds BudgetBytes while files are pinned, or not known to be on two hubs.
	StoredBytes int64 `json:"stored_bytes"`
	BudgetBytes int64 `json:"budget_bytes,omitzero"`
	// PendingCount counts the attachments that the link is to download and has not.
	PendingCount int    `json:"pending_count"`
	LastError    string `json:"last_error,omitempty"`
	// MissingCount counts the attachments that no connected node has, and LastMissing describes one of them.
	MissingCount int    `json:"missing_count,omitzero"`
	LastMissing  string `json:"last_missing,omitempty"`
}

// getStatus returns nil for an ordinary link.
func (m *attachmentManager) getStatus() (*AttachmentStatus, error) {
	l := m.link
	status := &AttachmentStatus{OnDemand: m.isOnDemand(), Paused: l.node.areAttachmentsPaused.Load(), StoredBytes: int64(l.database.AttachmentBytes())}
	missingContent, err := l.database.ListLostContent()
	if err != nil {
		return nil, err
	} else if status.MissingCount = len(missingContent); status.MissingCount > 0 {
		status.LastMissing = store.DescribeMissingContent(missingContent[status.MissingCount-1])
	}
	unchecked, err := l.database.ListUncheckedContent(!m.isOnDemand())
	var missing []store.MissingAttachment
	if m.mayLackContent() && err == nil {
		missing, err = m.listMissing()
	}
	if status.OnDemand {
		status.BudgetBytes = m.getBudget()
	} else if len(missing)+status.MissingCount == 0 && !status.Paused {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status.PendingCount, status.LastError = len(missing)+len(unchecked), m.lastError
	return status, err
}

// SetAttachmentsPaused stops or resumes the transfer of attachment content over all links, in both
// directions. Documents that need none continue to sync. A node starts unpaused.
func (n *Node) SetAttachmentsPaused(isPaused bool) {
	if n.areAttachmentsPaused.Swap(isPaused) == isPaused {
		return
	}
	for _, l := range n.listLinks() {
		if isPaused {
			l.attachments.cancelDownloads(ErrAttachmentsPaused)
		} else if l.settings.Database != authDatabase {
			l.interruptSessions()
			l.interruptPeerSessions()
			notify.Send(l.attachments.wake)
		}
	}
}

// interruptPeerSessions ends the sessions that peer hubs have opened. The next ones retry every deferred document.
func (l *link) interruptPeerSessions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sessions := range l.peerSessions {
		for _, session := range sessions {
			session.interrupt(errReconnect)
		}
	}
}

// SetPin adds or removes a pin of the database.
func (n *Node) SetPin(name string, pin store.Pin, isPinned bool) error {
	database, err := n.store.Database(name)
	if err != nil {
		return err
	}
	if isPinned {
		err = database.AddPin(pin)
	} else {
		err = database.RemovePin(pin)
	}
	if l := n.getLink(name); l != nil {
		notify.Send(l.attachments.wake)
	}
	return err
}

// checkHubAttachments keeps a directory that lacks content from counting as a full replica.
func (n *Node) checkHubAttachments() error {
	if n.options.Role != RoleHub {
		return nil
	}
	for _, name := range n.store.DatabaseNames() {
		database, err := n.store.Database(name)
		if err != nil {
			return err
		}
		if hasMarkers, err := database.HasUpstreamAttachments(); err != nil {
			return err
		} else if hasMarkers {
			return fmt.Errorf("%w: database %q holds attachments on demand, so it cannot run with the role hub; use the role depot or tablet", ErrInvalidRequest, name)
		}
	}
	return nil
}
