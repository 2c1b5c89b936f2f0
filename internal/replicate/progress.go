package replicate

import (
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// documentWorkBytes is the number of fetched bytes that weigh as much as one document in Progress.Percent.
const documentWorkBytes = 1 << 10

// Direction is the progress of one direction. A Client carries its counts across reconnections.
type Direction struct {
	// Done counts the documents that the receiver has merged or refused. Total adds those that are
	// being transferred, and those that remain to be compared, so it may also fall.
	Total int64 `json:"total"`
	Done  int64 `json:"done"`
	// TotalBytes and DoneBytes count the bytes of attachments and of large documents.
	TotalBytes int64 `json:"total_bytes"`
	DoneBytes  int64 `json:"done_bytes"`
	// Changed counts the documents whose state changed.
	Changed int64 `json:"changed"`
	// Settled tells that the direction has reached the end of the feed, durably.
	Settled bool `json:"settled"`
	// Deferred lists some of the DeferredCount documents that the receiver has not merged.
	Deferred      []Deferral `json:"set_aside"`
	DeferredCount int        `json:"set_aside_count"`

	// allDeferred is set in a pull while Deferred is truncated and the database recovers.
	allDeferred []Deferral
	// lacksTotal is set until the receiver knows how much is offered.
	lacksTotal bool
	// unreportedCount counts the documents that the latest session sent, but that Done does not include.
	unreportedCount int64
	// Every change before completeTime has arrived, although the direction may never have settled.
	completeTime time.Time
	// deliveryTime is like completeTime, but also advances while documents are refused.
	deliveryTime time.Time
	// A message that arrives before drainTime may have waited behind the documents of the pull.
	drainTime time.Time
	// refusedCount is the part of DeferredCount that is not in transfer.
	refusedCount int
	// hasInitialChanges tells that the changes from before the session have arrived, and
	// hasOnlyLaterChanges that a one-shot sync need not wait for the rest.
	hasInitialChanges, hasOnlyLaterChanges bool
	// hasSupersededLeaf tells that the peer has discarded a pushed leaf that this node may pull, perhaps after the end of the pull.
	hasSupersededLeaf bool
}

func (d *Direction) measureDone() int64  { return d.Done*documentWorkBytes + d.DoneBytes }
func (d *Direction) measureTotal() int64 { return d.Total*documentWorkBytes + d.TotalBytes }

// addEarlier adds the work of earlier sessions. Their estimate of the rest stands until this one has its own.
func (d *Direction) addEarlier(earlier *Direction) {
	d.Done, d.DoneBytes, d.Changed = d.Done+earlier.Done, d.DoneBytes+earlier.DoneBytes, d.Changed+earlier.Changed
	d.Total, d.TotalBytes = d.Total+earlier.Done, d.TotalBytes+earlier.DoneBytes
	if d.lacksTotal && !d.Settled {
		d.unreportedCount += earlier.unreportedCount
		d.Total, d.TotalBytes, d.lacksTotal = max(d.Total, earlier.Total), max(d.TotalBytes, earlier.TotalBytes), earlier.lacksTotal && !earlier.Settled
	}
}

// estimateCounts serves the push to a peer that reports no counts.
func (d *Direction) estimateCounts(requestedCount, unofferedCount int) {
	d.Total, d.lacksTotal = int64(requestedCount+unofferedCount), false
	d.Done = max(d.Done, min(d.Changed, d.Total))
	if d.Settled {
		d.Done = d.Total
	}
}

// addEarlier returns the state of p with the counts of p and earlier.
func (p Progress) addEarlier(earlier *Progress) Progress {
	p.Pull.addEarlier(&earlier.Pull)
	p.Push.addEarlier(&earlier.Push)
	// A reset loses the peer's last report, so what was sent and has left the total since then is done.
	unreportedCount, unreportedBytes := max(0, min(earlier.Push.Total-p.Push.Total, earlier.Push.unreportedCount)), max(0, earlier.Push.TotalBytes-p.Push.TotalBytes)
	p.Push.Done, p.Push.Total = p.Push.Done+unreportedCount, p.Push.Total+unreportedCount
	p.Push.DoneBytes, p.Push.TotalBytes = p.Push.DoneBytes+unreportedBytes, p.Push.TotalBytes+unreportedBytes
	p.BytesReceived, p.BytesSent = p.BytesReceived+earlier.BytesReceived, p.BytesSent+earlier.BytesSent
	if p.hasSettled {
		p.settledWork += earlier.Pull.measureDone() + earlier.Push.measureDone()
	} else {
		p.settledWork = earlier.settledWork
	}
	return p
}

// Percent estimates the completion of the work since both directions were last settled. It is 0
// while the amount is unknown, and 100 exactly when the session has caught up.
func (p Progress) Percent() int {
	if p.CaughtUp {
		return 100
	}
	// A hub that never subscribes leaves the push without a total, and without work.
	if p.Pull.lacksTotal && !p.Pull.Settled || p.Push.lacksTotal && !p.Push.Settled && !p.isPeer {
		return 0
	}
	// The peer has not yet counted what this node has sent.
	if !p.Push.Settled && p.Push.Total == 0 && p.Push.unreportedCount > 0 {
		return 0
	}
	done, total := p.Pull.measureDone()+p.Push.measureDone(), max(p.Pull.measureTotal(), p.expectedCount*documentWorkBytes)+p.Push.measureTotal()
	return int(min(max(99*(done-p.settledWork)/max(1, total-p.settledWork), 0), 99))
}

func (s *session) getPullCounts() protocol.Counts {
	pull := s.getProgress().Pull
	return protocol.Counts{
		Done: uint64(pull.Done), Total: uint64(pull.Total), DoneBytes: uint64(pull.DoneBytes), TotalBytes: uint64(pull.TotalBytes),
		HasTotal: !pull.lacksTotal,
	}
}

// recordPushCounts takes the peer's view, because the sender cannot tell what has left its buffers.
// The next updateProgress publishes it.
func (s *session) recordPushCounts(counts *protocol.Counts) {
	if counts.Done+counts.DoneBytes > 0 {
		s.hasAdvanced.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.Push.setCounts(counts)
}

func (d *Direction) setCounts(counts *protocol.Counts) {
	d.Done, d.Total, d.DoneBytes, d.TotalBytes = int64(counts.Done), int64(counts.Total), int64(counts.DoneBytes), int64(counts.TotalBytes)
	d.lacksTotal = !counts.HasTotal
}
