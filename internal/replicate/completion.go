package replicate

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// completePage is the oldest unacknowledged page that reached the end of the feed, or zero.
type completePage struct {
	number   uint64
	sendTime time.Time
}

// recordAcknowledgement advances the complete time of push if m covers the page.
func (c *completePage) recordAcknowledgement(m *protocol.Acknowledgement, push *Direction) {
	if c.number == 0 || m.PageCount < c.number {
		return
	}
	if c.number = 0; m.SetAsideCount == 0 {
		push.completeTime = c.sendTime
	}
}

// getCompleteTime returns the latest time at which the receiver had everything, or zero.
func (d *Direction) getCompleteTime(now time.Time) time.Time {
	if d.Settled && d.SetAsideCount == 0 {
		return now
	}
	return d.completeTime
}

// GetCompleteTime returns the time before which every change of either side has reached the other,
// or zero. It advances under continuous writes, when CaughtUp may never be set.
func (p Progress) GetCompleteTime(now time.Time) time.Time {
	if len(p.MissingChannels) > 0 {
		return time.Time{}
	}
	return slices.MinFunc([]time.Time{p.Pull.getCompleteTime(now), p.Push.getCompleteTime(now)}, time.Time.Compare)
}

// CombineWithReverse returns the progress of the two sessions between a pair of hubs. Each direction
// runs in one of them. In the other, the pull settles once and the push never does.
func (p Progress) CombineWithReverse(reverse Progress) Progress {
	p.Pull.addConcurrent(&reverse.Pull, p.Pull.Settled && reverse.Pull.Settled)
	p.Push.addConcurrent(&reverse.Push, p.Push.Settled || reverse.Push.Settled)
	p.BytesReceived, p.BytesSent = p.BytesReceived+reverse.BytesReceived, p.BytesSent+reverse.BytesSent
	p.settledWork += reverse.settledWork
	p.updateCaughtUp()
	return p
}

func (d *Direction) addConcurrent(other *Direction, isSettled bool) {
	d.Total, d.Done, d.Changed = d.Total+other.Total, d.Done+other.Done, d.Changed+other.Changed
	d.TotalBytes, d.DoneBytes, d.lacksTotal = d.TotalBytes+other.TotalBytes, d.DoneBytes+other.DoneBytes, d.lacksTotal && other.lacksTotal
	d.Settled, d.SetAside, d.SetAsideCount = isSettled, slices.Concat(d.SetAside, other.SetAside), d.SetAsideCount+other.SetAsideCount
	if other.completeTime.After(d.completeTime) {
		d.completeTime = other.completeTime
	}
}

func (p *Progress) updateCaughtUp() {
	p.CaughtUp = p.Pull.Settled && p.Push.Settled && p.Pull.SetAsideCount+p.Push.SetAsideCount+len(p.MissingChannels) == 0
}
