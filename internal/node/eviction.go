package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A reportSource is the upstream, by its redacted URL and its epoch, that has reported the hubs to hold its database up to sequence.
type reportSource struct {
	server          string
	epoch, sequence uint64
}

// An earlierReport is what an upstream had confirmed when a download failed over to another one.
type earlierReport struct {
	reportSource
	evictable           protocol.Replicas
	replicatedSequences map[string]uint64
}

// errReportUnconfirmed makes a manual link ask again, until manualReportLifetime has passed. An upstream's own link may have a short outage.
var errReportUnconfirmed = errors.New("the upstream has not confirmed that two hubs hold the attachments")

// evictionState is guarded by link.mutex.
type evictionState struct {
	// reportSource is the upstream that has answered last.
	reportSource
	// replicatedSequences holds, by document, the sequence of a state that a download has shown to be on two hubs.
	// A link that syncs only on request would otherwise learn that in a later sync.
	replicatedSequences map[string]uint64
	// earlierReports holds at most one entry for each other upstream, until the next session.
	earlierReports []earlierReport
	// A manual link evicts once after each answer of an upstream: while answerCount exceeds handledAnswerCount.
	answerCount, handledAnswerCount int
	// answerTime has no monotonic reading, which would stop while the device is suspended.
	answerTime time.Time
}

// followReplicasLocked derives storedStatus.Evictable from the session with the upstream.
func (m *attachmentManager) followReplicasLocked() {
	l := m.link
	if !m.isOnDemand() || !l.groups[0].connected {
		return
	}
	m.eviction.earlierReports = nil
	r, pull := l.groups[0].recorder, &l.groups[0].progress.Pull
	var evictable protocol.Replicas
	// The pull sets aside a document that the upstream has acknowledged and then discarded.
	if !r.replicas.IsSingleCopy && pull.HasInitialChanges() && pull.DeferredCount <= len(pull.Deferred) {
		var deferredIDs []string
		for _, entry := range slices.DeleteFunc(slices.Clone(pull.Deferred), replicate.Deferral.IsInTransfer) {
			deferredIDs = append(deferredIDs, entry.ID)
		}
		evictable = r.replicas.Exclude(deferredIDs)
	}
	source := reportSource{server: l.groups[0].server, epoch: r.epoch}
	if evictable.Sequence > 0 { // Before the first acknowledgement, the tracker may be that of another epoch.
		source.sequence = r.tracker.proven.storedSequence
	}
	if m.eviction.epoch == r.epoch && reflect.DeepEqual(evictable, l.stored.Evictable) {
		m.eviction.setSource(source)
		return
	}
	if m.eviction.epoch != r.epoch || evictable.Sequence < l.stored.Evictable.Sequence {
		clear(m.eviction.replicatedSequences)
	}
	for _, id := range evictable.Excluded {
		delete(m.eviction.replicatedSequences, id)
	}
	l.stored.Evictable = evictable
	m.recordAnswerLocked(source)
}

func (e *evictionState) setSource(source reportSource) {
	if e.epoch == source.epoch {
		source.sequence = max(source.sequence, e.sequence)
	}
	e.reportSource, e.answerTime = source, time.Now().Round(0)
}

func (m *attachmentManager) recordAnswerLocked(source reportSource) {
	m.eviction.setSource(source)
	m.eviction.answerCount++
	m.link.markDirtyLocked()
	notify.Send(m.wake)
}

// recordReplicatedState takes the result of findReplicatedState from source, whose epoch is 0 before 0.4.0.
func (m *attachmentManager) recordReplicatedState(id, digest string, source reportSource) {
	l := m.link
	if digest == "" || !m.isOnDemand() {
		return
	}
	sequence, localDigest := readStateDigest(l.getUploadHandle(), id)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if source.epoch == 0 {
		source.epoch = m.eviction.epoch
	} else if source.epoch != m.eviction.epoch && l.groups[0].connected {
		return
	} else if source.epoch != m.eviction.epoch {
		m.switchSourceLocked(source)
	}
	if localDigest == digest {
		m.eviction.replicatedSequences[id] = sequence
	}
	m.recordAnswerLocked(source)
}

// switchSourceLocked moves the current report to earlierReports, and resumes the one of source if its epoch is unchanged.
func (m *attachmentManager) switchSourceLocked(source reportSource) {
	e, stored := &m.eviction, &m.link.stored
	reports := append(slices.Clip(e.earlierReports), earlierReport{e.reportSource, stored.Evictable, e.replicatedSequences})
	e.earlierReports, stored.Evictable, e.replicatedSequences = nil, protocol.Replicas{}, map[string]uint64{}
	for _, report := range reports {
		switch {
		case !m.link.isManual() || report.epoch == 0:
		case report.server != source.server:
			e.earlierReports = append(e.earlierReports, report)
		case report.epoch == source.epoch:
			e.reportSource, stored.Evictable, e.replicatedSequences = report.reportSource, report.evictable, report.replicatedSequences
		}
	}
}

// enforceBudget evicts while an upstream is connected, and once after it has answered a manual link.
func (m *attachmentManager) enforceBudget(ctx context.Context) error {
	l := m.link
	l.mutex.Lock()
	answerCount := m.eviction.answerCount
	isCurrent := l.groups[0].connected || l.isManual() && answerCount > m.eviction.handledAnswerCount
	l.mutex.Unlock()
	if !isCurrent {
		return nil
	}
	if err := m.evictOnCurrentReport(ctx, 0); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m.eviction.handledAnswerCount = answerCount
	return nil
}

// evictForSpace implements store.Evictor. Without a current report it evicts nothing: a refused write is reported, and a lost attachment is not.
func (m *attachmentManager) evictForSpace(missingBytes int64) error {
	l := m.link
	if l.lifetime.Err() != nil {
		return context.Cause(l.lifetime)
	}
	l.database.TrimPartialDownloads(int64(l.database.AttachmentBytes())-missingBytes, m.isDownloading)
	if err := m.evictOnCurrentReport(l.lifetime, missingBytes); !errors.Is(err, errReportUnconfirmed) {
		return err
	}
	return nil
}

// evictOnCurrentReport evicts nothing unless an upstream is connected, or confirms the report that it has given a manual link.
func (m *attachmentManager) evictOnCurrentReport(ctx context.Context, missingBytes int64) error {
	l := m.link
	l.mutex.Lock()
	isConnected, source := l.groups[0].connected, m.eviction.reportSource
	isRecent := l.isManual() && time.Since(m.eviction.answerTime).Abs() < manualReportLifetime
	hasReport := l.stored.Evictable.Sequence > 0 || len(m.eviction.replicatedSequences)+len(m.eviction.earlierReports) > 0
	l.mutex.Unlock()
	if isConnected {
		return m.evictAttachments(ctx, missingBytes, func(string) bool { return l.groups[0].connected })
	} else if !isRecent || !hasReport || !l.database.NeedsEviction(m.getBudget(), missingBytes) {
		return nil
	}
	excludedIDs, isConfirmed := m.confirmReport(ctx, source)
	if !isConfirmed {
		return errReportUnconfirmed
	}
	isCurrentLocked := func(id string) bool { return m.eviction.epoch == source.epoch && !slices.Contains(excludedIDs, id) }
	targetBytes := int64(l.database.AttachmentBytes()) - missingBytes
	err := m.evictAttachments(ctx, missingBytes, isCurrentLocked)
	l.mutex.Lock()
	earlierReports := m.eviction.earlierReports
	l.mutex.Unlock()
	for _, report := range earlierReports {
		missingBytes = min(missingBytes, max(0, int64(l.database.AttachmentBytes())-targetBytes))
		err = errors.Join(err, m.evictOnEarlierReport(ctx, missingBytes, report, isCurrentLocked))
	}
	return err
}

// confirmReport asks source whether the hubs still hold what it has reported, apart from excludedIDs.
func (m *attachmentManager) confirmReport(ctx context.Context, source reportSource) (excludedIDs []string, isConfirmed bool) {
	report, err := m.link.requestReport(ctx, source.server, url.Values{reportParameter: {fmt.Sprint(source.sequence)}})
	return report.Excluded, err == nil && report.Epoch == source.epoch && report.IsCovered && !report.IsSingleCopy
}

// evictOnEarlierReport needs a confirmation by the server of report, because that of another does not show a restore of it.
func (m *attachmentManager) evictOnEarlierReport(ctx context.Context, missingBytes int64, report earlierReport, isCurrentLocked func(id string) bool) error {
	l := m.link
	if !l.database.NeedsEviction(m.getBudget(), missingBytes) {
		return nil
	}
	excludedIDs, isConfirmed := m.confirmReport(ctx, report.reportSource)
	if !isConfirmed {
		return errReportUnconfirmed
	}
	return l.database.EvictAttachments(ctx, m.getBudget(), missingBytes, func(id string, sequence uint64) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isListed := slices.ContainsFunc(m.eviction.earlierReports, func(listed earlierReport) bool { return listed.reportSource == report.reportSource })
		isReplicated := report.evictable.Covers(id, sequence) || report.replicatedSequences[id] == sequence
		return isListed && isReplicated && !slices.Contains(excludedIDs, id) && isCurrentLocked(id)
	})
}

// evictAttachments calls store.Database.EvictAttachments with the latest report of an upstream. isCurrentLocked,
// unless it is nil, tells under link.mutex whether that report still applies to a document.
func (m *attachmentManager) evictAttachments(ctx context.Context, missingBytes int64, isCurrentLocked func(id string) bool) error {
	l := m.link
	l.mutex.Lock()
	maps.DeleteFunc(m.eviction.replicatedSequences, l.stored.Evictable.Covers)
	l.mutex.Unlock()
	// A report may be withdrawn during the pass.
	return l.database.EvictAttachments(ctx, m.getBudget(), missingBytes, func(id string, sequence uint64) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return (l.stored.Evictable.Covers(id, sequence) || m.eviction.replicatedSequences[id] == sequence) && (isCurrentLocked == nil || isCurrentLocked(id))
	})
}

// findReplicatedState returns the sequence and the digest of the document id if two hubs hold its state, and otherwise 0 and "".
func (n *Node) findReplicatedState(handle *store.Handle, id string) (sequence uint64, digest string) {
	sequence, digest = readStateDigest(handle, id)
	if replicas := n.getReplicas(handle.Database()); replicas.IsSingleCopy || !replicas.Covers(id, sequence) || !handle.Database().HasOnDemandNodes() {
		return 0, ""
	}
	return sequence, digest
}

// readStateDigest omits the routing state, which refers to no attachment, and which a tablet of 0.4.0 lacks.
// It returns "" for a document that cannot be read.
func readStateDigest(handle *store.Handle, id string) (sequence uint64, digest string) {
	_ = handle.View(id, func(document *store.Document) error {
		sequence, digest = document.Sequence, store.FormatDigest(document.State.TreeDigest())
		return nil
	})
	return sequence, digest
}

// isRetentionAnnounced tells whether the server of r knows of every need to retain removed attachments that this node knows of.
func (r *uploadRecorder) isRetentionAnnounced() bool {
	return r.announcesOnDemand || r.peer.HasOnDemandNodes || !r.link.database.HasOnDemandNodes()
}

// noteOnDemandNodes records that database must retain attachments. It replaces the
// sessions of every shard of l, which may be nil, whose servers have not been told.
func noteOnDemandNodes(database *store.Database, l *link) error {
	if !database.HasOnDemandNodes() {
		if err := database.NoteOnDemandNodes(); err != nil {
			return err
		}
	}
	if l == nil {
		return nil
	}
	for _, member := range l.members {
		member.mutex.Lock()
		member.followReplicasLocked()
		member.mutex.Unlock()
	}
	return nil
}

// followOnDemandNodes records what peer has announced before any change is merged.
func followOnDemandNodes(database *store.Database, l *link, peer *protocol.Hello) error {
	if !peer.HasOnDemandNodes {
		return nil
	}
	return noteOnDemandNodes(database, l)
}
