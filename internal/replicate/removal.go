package replicate

import (
	"reflect"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// encodeRemoval confirms the removal in transfer if the hubs hold its state.
func (s *session) encodeRemoval(documentID string, transfer *store.Transfer) protocol.Document {
	removal := *transfer.Removal
	if !removal.Confirmed && transfer.Retained && s.options.GetReplicas != nil {
		replicas := s.options.GetReplicas()
		removal.Confirmed, removal.IsSingleCopy = replicas.Covers(documentID, transfer.Sequence), replicas.IsSingleCopy
	}
	return protocol.Document{
		Kind: protocol.KindRemoval, VersionVector: removal.VersionVector, Channels: removal.Channels, Confirmed: removal.Confirmed,
		Replicated: removal.Confirmed && !removal.IsSingleCopy && s.hasCapability(protocol.CapabilityReplicas),
	}
}

// followsDiscards tells whether client is the link of a node that may give up a state with its upstream.
func followsDiscards(client *protocol.Hello) bool {
	return client.Subscribed || client.ReplicaID != 0 && client.Role != "hub"
}

// canReportDiscard tells whether the peer acts on Document.Discarded.
func (s *session) canReportDiscard() bool {
	return !s.isClient && followsDiscards(s.peer) && s.hasCapability(protocol.CapabilityReplicas)
}

// decodeRemoval takes a confirmation in the base protocol for a single copy: it may have counted a depot.
func (r *receiver) decodeRemoval(document *protocol.Document) *store.Removal {
	return &store.Removal{
		VersionVector: document.VersionVector, Channels: document.Channels, IsDiscarded: document.Discarded,
		Confirmed: document.Confirmed && r.trustsRemovals, IsSingleCopy: !document.Replicated, IsComplete: r.trustsRemovals,
	}
}

// listRequestedIDs returns the documents whose replies are outstanding. Each may be older than a removal that is offered now.
func (r *receiver) listRequestedIDs() map[string]bool {
	ids := make(map[string]bool)
	for _, request := range r.requests {
		for _, item := range request.items[request.mergedCount:] {
			ids[item.ID] = true
		}
	}
	return ids
}

// probeRemovals lets the next round request one hidden document. Its backoff is its own, because every edit restarts that of the rounds.
func (r *receiver) probeRemovals() {
	if r.fromUpstream && time.Since(r.probeTime) >= r.probeDelay {
		r.probeTime, r.probeDelay = time.Now(), backoff.Backoff{Min: minRetryDelay / 2, Max: maxRetryDelay / 2}.Double(r.probeDelay)
		r.database.ProbeUnconfirmedRemoval()
	}
}

// followRemovals requests the other hidden documents in this round, once one is dropped.
func (r *receiver) followRemovals(merge *frameMerge) (hasRemoval bool) {
	for i, result := range merge.results {
		if merge.batch.Documents[i].Removal == nil {
			continue
		}
		hasRemoval = true
		if result.Changed {
			r.probeDelay = 0
		}
		if !result.Dropped {
			continue
		}
		if releasedCount := r.database.ReleaseUnconfirmedRemovals(); releasedCount > 0 {
			r.listsRefetches, r.refetchPosition = true, ""
		}
	}
	return hasRemoval
}

// omitsPastRemovals tells that the feed of client need not list the documents that have left its channels.
func omitsPastRemovals(client *protocol.Hello, cursors []store.Cursor) bool {
	return client.Subscribed && client.DocumentCount == 0 && !client.Resumed && !hasPosition(cursors)
}

// Bounds of the doubling interval at which a server compares its Replicas with the last report.
const (
	minReportDelay = 100 * time.Millisecond
	maxReportDelay = 10 * time.Second
)

// replicaReports holds the timer on which a server repeats its last acknowledgement, until the
// hubs hold what it acknowledged.
type replicaReports struct {
	reportTimer <-chan time.Time
	reportDelay time.Duration
}

// addReplicaReport completes a new acknowledgement. A tablet has no clients, and needs no report.
func (r *receiver) addReplicaReport(message *protocol.Acknowledgement) {
	if !r.hasCapability(protocol.CapabilityReplicas) {
		return
	}
	message.FeedComplete = r.feedComplete
	if r.options.GetReplicas != nil && !r.local.Peer && r.peer.Role != tabletRole && r.peer.ReplicaID != 0 {
		message.Report = &protocol.ReplicaReport{StoredSequence: r.database.DurableSequence(), Replicas: r.options.GetReplicas()}
		r.scheduleReport(message.Report, minReportDelay)
	}
}

func (r *receiver) scheduleReport(sent *protocol.ReplicaReport, delay time.Duration) {
	r.reportTimer, r.reportDelay = nil, delay
	if sent.Replicas.Sequence < sent.StoredSequence || len(sent.Replicas.Excluded) > 0 {
		r.reportTimer = time.After(delay)
	}
}

// repeatReport sends the last acknowledgement again if the Replicas have changed.
func (r *receiver) repeatReport() error {
	report := &protocol.ReplicaReport{StoredSequence: r.sent.Report.StoredSequence, Replicas: r.options.GetReplicas()}
	delay := backoff.Backoff{Min: minReportDelay, Max: maxReportDelay}.Double(r.reportDelay)
	r.scheduleReport(report, delay)
	if reflect.DeepEqual(report, r.sent.Report) {
		return nil
	}
	r.sent.Report = report
	return tryEnqueue(r.outbox, new(r.sent))
}
