package replicate

import (
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
)

// acknowledger tells the peer what is durable on this node.
type acknowledger struct {
	*session
	checkpoint *checkpointer
	// receiveLock is nil except between hubs.
	receiveLock *receiveLock

	// sent is the last acknowledgement, and deliveredThrough the highest delivered position in any.
	sent             protocol.Acknowledgement
	sendTime         time.Time
	deliveredThrough uint64
	// sentRefusals is the last list that exceeded protocol.MaxReportedDeferred.
	sentRefusals []protocol.Deferral
	// comparedVersion is the deferralSet.version that was last compared with it.
	comparedVersion uint64
	// On reportTimer a server repeats sent, until the hubs hold what it acknowledged.
	reportTimer <-chan time.Time
	reportDelay time.Duration
	// unsentRanges holds deferred documents that sent omits. The first is due on rangeTimer.
	unsentRanges   [][]protocol.Deferral
	rangeTimer     <-chan time.Time
	sentRangeCount uint64
	// replicaLoss is set when the last report may claim too much.
	replicaLoss     latchWatch
	exclusionFilter exclusionFilter
}

// listChangedRefusals returns a list longer than protocol.MaxReportedDeferred, once after each change.
// A peer needs every ID to tell its own clients. A resumed session has no room for it.
func (a *acknowledger) listChangedRefusals(isSettled bool) []protocol.Deferral {
	if len(a.checkpoint.deferred) <= protocol.MaxReportedDeferred {
		a.sentRefusals = nil
	} else if isSettled && !a.isResumed && a.comparedVersion != a.checkpoint.version {
		a.comparedVersion = a.checkpoint.version
		if entries := protocol.TruncateRefusals(a.checkpoint.listDeferred(a.peer.GetRefusalLimit())); !slices.Equal(entries, a.sentRefusals) {
			a.sentRefusals = entries
			return entries
		}
	}
	return nil
}

// acknowledge stores the checkpoint and reports it, if a page was completed, the delivered position
// has advanced or the direction has settled.
func (a *acknowledger) acknowledge(settled bool, delivery *protocol.Delivery) error {
	// An acknowledgement without a merged page of this session would report no position.
	hasDelivered := delivery != nil && delivery.Through > a.deliveredThrough && a.checkpoint.position.PageCount > 0
	mayLackDownloads := a.mayLackDownloads()
	newlySettled := settled && (a.checkpoint.isReportStale || !a.sent.Settled || mayLackDownloads != a.sent.MayLackDownloads)
	hasStaleCount := uint64(a.checkpoint.countDeferred()) < a.sent.DeferredCount && time.Since(a.sendTime) >= countRefreshInterval
	if a.checkpoint.position.PageCount == a.sent.PageCount && !newlySettled && !hasStaleCount && !hasDelivered {
		return nil
	}
	mergedSequence := a.mergedSequence.Load()
	if err := a.checkpoint.save(false); err != nil {
		return err
	}
	if mergedSequence > a.database.DurableSequence() {
		if err := a.database.WaitUntilDurable(); err != nil {
			return err
		}
	}
	if a.checkpoint.feedComplete && !a.checkpoint.feedAcknowledged {
		a.checkpoint.feedAcknowledged = true
		a.recordFeedEnd()
	}
	message := a.checkpoint.position
	message.Settled, message.MergedSequence = settled, a.announceMerges(mergedSequence)
	message.HasSupersededLeaf = message.HasSupersededLeaf || message.MergedSequence != mergedSequence // A tablet of 0.4.0 syncs again.
	message.Deferred = a.listReportedDeferred(settled)
	message.DeferredCount = uint64(a.checkpoint.countDeferred())
	if settled && uint64(len(message.Deferred)) < message.DeferredCount {
		message.PendingCount = new(uint64(a.checkpoint.countPending()))
	}
	message.HasRanges = a.sendsRanges() && a.checkpoint.unlistedCount == 0
	message.NeedsWholeIDs = a.isBetweenServers() && a.database.NeedsWholeIDs()
	message.MayLackDownloads = mayLackDownloads
	a.addReplicaReport(&message)
	message.Delivery = delivery
	if hasDelivered {
		a.deliveredThrough = delivery.Through
	}
	hasInitialChanges := !a.checkpoint.awaitsLatestChange() && a.checkpoint.initialPosition.recordDelivery(delivery)
	a.sent, a.sendTime, a.checkpoint.isReportStale = message, time.Now(), false
	if settled {
		a.planRanges()
		message.DeferredRange = a.takeRange()
	}
	// The acknowledgement is queued first, because a settled pull lets the sender end the session.
	if err := tryEnqueue(a.outbox, new(message)); err != nil {
		return err
	}
	var allDeferred []Deferral
	if sources, _ := a.database.UnrecoveredSources(); a.isClient && len(message.Deferred) < len(a.checkpoint.deferred) && (sources != nil || a.database.NeedsRecovery()) {
		allDeferred = ConvertDeferred(a.checkpoint.listDeferred(len(a.checkpoint.deferred)))
	}
	a.updateProgress(func(p *Progress) {
		p.Pull.allDeferred, p.pulledSequence = allDeferred, message.Through
		p.Pull.Settled, p.Pull.hasInitialChanges, p.Pull.drainTime = settled, hasInitialChanges, time.Now().Add(bufferDrainDelay)
		a.deliveries.recordDelivery(&a.deliveries.pull, &p.Pull, delivery)
		p.Pull.Deferred, p.Pull.DeferredCount = ConvertDeferred(message.Deferred), a.checkpoint.countDeferred()
	})
	if (settled || hasInitialChanges && delivery.RefusedCount == 0) && a.receiveLock != nil {
		a.receiveLock.markCaughtUp()
	}
	a.senderWake.Wake()
	return nil
}

// listReportedDeferred keeps the acknowledgements of a resumed session small. Only a settled one is not repeated.
func (a *acknowledger) listReportedDeferred(isSettled bool) []protocol.Deferral {
	if entries := a.listChangedRefusals(isSettled); entries != nil {
		return entries
	}
	entries, remainingBytes := a.checkpoint.listDeferred(protocol.MaxReportedDeferred), resumedControlBytes/4
	if isSettled {
		remainingBytes = firstSegmentBytes
	}
	if a.isResumed {
		return truncateToIDBytes(entries, remainingBytes)
	}
	return entries
}

// Bounds of the doubling interval at which a server compares its Replicas with the last report.
const (
	minReportDelay = 100 * time.Millisecond
	maxReportDelay = 10 * time.Second
)

// addReplicaReport completes a new acknowledgement. A tablet has no clients. It needs a report only to evict attachments,
// and to learn whether the hubs hold what a depot without one of its channels has forwarded.
func (a *acknowledger) addReplicaReport(message *protocol.Acknowledgement) {
	message.FeedComplete = a.checkpoint.feedComplete
	isClientOfServer := a.options.GetReplicas != nil && !a.local.Peer && (a.peer.Role != tabletRole || a.peer.HasOnDemandNodes || a.isForeignDepot())
	if (isClientOfServer || a.isBetweenFullReplicas()) && a.peer.ReplicaID != 0 {
		message.Report = a.buildReport(a.database.DurableSequence(), minReportDelay)
	}
}

// isForeignDepot reports whether this node is a depot that lacks a channel of its client, which has CapabilityVersion6.
func (s *session) isForeignDepot() bool {
	return s.local.Role == "depot" && s.local.HeldChannels != nil && s.hasCapability(protocol.CapabilityVersion6) &&
		len(FindMissingChannels(s.peer.RequestedChannels, s.local)) > 0
}

func (s *session) isBetweenFullReplicas() bool {
	return s.local.Role == "hub" && s.peer.Role == "hub" && s.database.Subscription() == nil && s.peer.HeldChannels == nil && s.local.RequestedChannels == nil && s.peer.RequestedChannels == nil
}

// buildReport also arranges the next call of repeatReport: after delay if the report may improve, and when it is withdrawn.
func (a *acknowledger) buildReport(storedSequence uint64, delay time.Duration) *protocol.ReplicaReport {
	a.replicaLoss.follow(a.database.WatchReplicaLoss(), a.receiverWake.Wake)
	report := &protocol.ReplicaReport{StoredSequence: storedSequence}
	isBetweenFullReplicas := a.isBetweenFullReplicas()
	if isBetweenFullReplicas {
		report.Replicas.Excluded = a.database.ListDamagedDocuments(protocol.MaxExclusions)
	} else {
		report.Replicas = a.limitExclusions(a.options.GetReplicas())
	}
	if !a.hasCapability(protocol.CapabilityVersion6) {
		report.Replicas.BackupSequence = 0
	} else if a.peer.Role != "tablet" {
		report.HubEpochID = a.database.GetHubEpochID()
		if a.local.Role == "hub" && a.local.ReplicaID == 0 && report.Replicas.IsSingleCopy {
			report.HubEpochID = a.local.GetCurrentEpochID()
		}
	}
	a.reportTimer, a.reportDelay = nil, delay
	if !isBetweenFullReplicas && report.Replicas.Sequence < report.StoredSequence || len(report.Replicas.Excluded) > 0 {
		a.reportTimer = time.After(delay)
	}
	return report
}

// repeatReport sends the last acknowledgement again if the Replicas have changed.
func (a *acknowledger) repeatReport() error {
	report := a.buildReport(a.sent.Report.StoredSequence, backoff.Backoff{Min: minReportDelay, Max: maxReportDelay}.Double(a.reportDelay))
	if reflect.DeepEqual(report, a.sent.Report) {
		return nil
	}
	a.sent.Report = report
	return tryEnqueue(a.outbox, new(a.sent))
}
