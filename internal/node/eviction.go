package node

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// evictionState is guarded by link.mutex.
type evictionState struct {
	// epoch is that of the upstream that has answered last.
	epoch uint64
	// replicatedSequences holds, by document, the sequence of a state that a download has shown to be on two hubs.
	// A link that syncs only on request would otherwise learn that in a later sync.
	replicatedSequences map[string]uint64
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
	r, pull := l.groups[0].recorder, &l.groups[0].progress.Pull
	var evictable protocol.Replicas
	// The pull sets aside a document that the upstream has acknowledged and then discarded.
	if r.servesAttachments && !r.replicas.IsSingleCopy && pull.HasInitialChanges() && pull.DeferredCount <= len(pull.Deferred) {
		var deferredIDs []string
		for _, entry := range slices.DeleteFunc(slices.Clone(pull.Deferred), replicate.Deferral.IsInTransfer) {
			deferredIDs = append(deferredIDs, entry.ID)
		}
		evictable = r.replicas.Exclude(deferredIDs)
	}
	m.eviction.answerTime = time.Now().Round(0)
	if m.eviction.epoch == r.epoch && reflect.DeepEqual(evictable, l.stored.Evictable) {
		return
	}
	if m.eviction.epoch != r.epoch || evictable.Sequence < l.stored.Evictable.Sequence {
		clear(m.eviction.replicatedSequences)
	}
	for _, id := range evictable.Excluded {
		delete(m.eviction.replicatedSequences, id)
	}
	l.stored.Evictable = evictable
	m.recordAnswerLocked(r.epoch)
}

func (m *attachmentManager) recordAnswerLocked(epoch uint64) {
	m.eviction.epoch, m.eviction.answerTime = epoch, time.Now().Round(0)
	m.eviction.answerCount++
	m.link.markDirtyLocked()
	notify.Send(m.wake)
}

// recordReplicatedState takes the result of findReplicatedState from the server with epoch, which is 0 before 0.4.0.
func (m *attachmentManager) recordReplicatedState(id, digest string, epoch uint64) {
	l := m.link
	if digest == "" || !m.isOnDemand() {
		return
	}
	sequence, localDigest := readStateDigest(l.getUploadHandle(), id)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if epoch == 0 {
		epoch = m.eviction.epoch
	} else if epoch != m.eviction.epoch && l.groups[0].connected {
		return
	} else if epoch != m.eviction.epoch {
		l.stored.Evictable = protocol.Replicas{}
		clear(m.eviction.replicatedSequences)
	}
	if localDigest == digest {
		m.eviction.replicatedSequences[id] = sequence
	}
	m.recordAnswerLocked(epoch)
}

// enforceBudget evicts only while an upstream is connected, or has just answered a manual link.
func (m *attachmentManager) enforceBudget(ctx context.Context) error {
	l := m.link
	l.mutex.Lock()
	answerCount := m.eviction.answerCount
	isCurrent := l.groups[0].connected || l.isManual() && answerCount > m.eviction.handledAnswerCount
	l.mutex.Unlock()
	if !isCurrent {
		return nil
	}
	if err := m.evictAttachments(ctx, 0); err != nil {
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
	l.mutex.Lock()
	isCurrent := l.groups[0].connected || l.isManual() && time.Since(m.eviction.answerTime).Abs() < manualReportLifetime
	l.mutex.Unlock()
	if !isCurrent {
		return nil
	}
	return m.evictAttachments(l.lifetime, missingBytes)
}

// evictAttachments calls store.Database.EvictAttachments with the latest report of an upstream.
func (m *attachmentManager) evictAttachments(ctx context.Context, missingBytes int64) error {
	l := m.link
	l.mutex.Lock()
	maps.DeleteFunc(m.eviction.replicatedSequences, l.stored.Evictable.Covers)
	l.mutex.Unlock()
	// A report may be withdrawn during the pass.
	return l.database.EvictAttachments(ctx, m.getBudget(), missingBytes, func(id string, sequence uint64) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.stored.Evictable.Covers(id, sequence) || m.eviction.replicatedSequences[id] == sequence
	})
}

// findReplicatedState returns the digest of the document id if two hubs hold its state, and otherwise "".
func (n *Node) findReplicatedState(handle *store.Handle, id string) string {
	sequence, digest := readStateDigest(handle, id)
	if replicas := n.getReplicas(handle.Database()); replicas.IsSingleCopy || !replicas.Covers(id, sequence) || !handle.Database().HasOnDemandNodes() {
		return ""
	}
	return digest
}

// readStateDigest returns "" for a document that cannot be read.
func readStateDigest(handle *store.Handle, id string) (sequence uint64, digest string) {
	_ = handle.View(id, func(document *store.Document) error {
		sequence, digest = document.Sequence, store.FormatDigest(document.State.Digest())
		return nil
	})
	return sequence, digest
}

// isRetentionAnnounced tells whether the server of r knows of every need to retain removed attachments that this node knows of.
func (r *uploadRecorder) isRetentionAnnounced() bool {
	return r.announcesOnDemand || r.peer.HasOnDemandNodes || !r.link.database.HasOnDemandNodes()
}

// noteOnDemandNodes records what peer has announced before any change is merged. It replaces the
// sessions of l, which may be nil, whose servers have not been told.
func (n *Node) noteOnDemandNodes(database *store.Database, l *link, peer *protocol.Hello) error {
	if !peer.HasOnDemandNodes {
		return nil
	}
	if !database.HasOnDemandNodes() {
		if err := database.NoteOnDemandNodes(); err != nil {
			return err
		}
	}
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, r := range l.listSessionsLocked() {
		if !r.isRetentionAnnounced() && r.interrupt != nil {
			r.interrupt(errReconnect)
		}
	}
	l.followReplicasLocked()
	return nil
}
