package replicate

import (
	"cmp"
	"slices"
	"time"
)

// GetCompleteTime returns the time before which every change of either side has reached the other,
// or zero. It advances under continuous writes, when CaughtUp may never be set. In an idle continuous
// session it advances with each heartbeat.
func (p Progress) GetCompleteTime() time.Time {
	if len(p.MissingChannels) > 0 || p.contact == nil {
		return time.Time{}
	}
	contactTime := p.contact.getTime()
	if p.pullContact != nil {
		contactTime = selectEarlier(contactTime, p.pullContact.getTime())
	}
	completeTime := contactTime
	if !p.oneShotStartTime.IsZero() {
		completeTime = selectEarlier(contactTime, p.oneShotStartTime)
	}
	for _, d := range []*Direction{&p.Pull, &p.Push} {
		if (!d.Settled || d.DeferredCount > 0 || contactTime.Before(d.drainTime)) && d.completeTime.Before(completeTime) {
			completeTime = d.completeTime
		}
	}
	return completeTime
}

// GetContactTime returns the last time at which the peer is known to have been reachable, or zero.
func (p Progress) GetContactTime() time.Time {
	if p.contact == nil {
		return time.Time{}
	}
	return p.contact.getTime()
}

// HasInitialChanges tells that a pull has merged or refused every change that preceded its session.
// Unless it has also settled, Deferred then lists every refusal.
func (d *Direction) HasInitialChanges() bool {
	listed, _ := d.ListRefusals()
	return d.Settled || d.hasInitialChanges && len(listed) == d.refusedCount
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

// JoinResults returns the result of a sync that had the consecutive parts results, such as one for each peer or shard.
func JoinResults(results []Result) (joined Result) {
	for index, result := range results {
		if index == 0 {
			joined = result
		} else {
			joined = joined.add(result)
		}
	}
	return joined
}

func (r Result) add(next Result) Result {
	r.Pull.addConcurrent(&next.Pull, r.Pull.Settled && next.Pull.Settled)
	r.Push.addConcurrent(&next.Push, r.Push.Settled && next.Push.Settled)
	r.BytesReceived, r.BytesSent = r.BytesReceived+next.BytesReceived, r.BytesSent+next.BytesSent
	r.MissingChannels, r.UnsubscribedChannels = uniteChannels(r.MissingChannels, next.MissingChannels), uniteChannels(r.UnsubscribedChannels, next.UnsubscribedChannels)
	r.CaughtUp, r.Peer = r.CaughtUp && next.CaughtUp, cmp.Or(next.Peer, r.Peer)
	r.Seconds, r.FeedSeconds = r.Seconds+next.Seconds, r.Seconds+next.FeedSeconds
	return r
}

func uniteChannels(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func (d *Direction) addConcurrent(other *Direction, isSettled bool) {
	d.Total, d.Done, d.Changed = d.Total+other.Total, d.Done+other.Done, d.Changed+other.Changed
	d.TotalBytes, d.DoneBytes, d.lacksTotal = d.TotalBytes+other.TotalBytes, d.DoneBytes+other.DoneBytes, d.lacksTotal && other.lacksTotal
	d.Settled, d.Deferred, d.DeferredCount = isSettled, slices.Concat(d.Deferred, other.Deferred), d.DeferredCount+other.DeferredCount
	if other.completeTime.After(d.completeTime) {
		d.completeTime, d.drainTime = other.completeTime, other.drainTime
	}
}

func (p *Progress) updateCaughtUp() {
	p.CaughtUp = p.Pull.Settled && p.Push.Settled && p.Pull.DeferredCount+p.Push.DeferredCount+len(p.MissingChannels) == 0
}

// ListFailures returns some of the count documents that are deferred and that no transfer in progress will deliver.
func (d *Direction) ListFailures() (listed []Deferral, count int) {
	if d.Settled {
		return d.Deferred, d.DeferredCount
	}
	listed, _ = d.ListRefusals()
	return listed, d.refusedCount
}

func (p Progress) HasDeliveredSince(t time.Time) bool {
	return p.Pull.hasDeliveredSince(t) && p.Push.hasDeliveredSince(t)
}

func (p Progress) HasRefusals() bool {
	return p.Pull.refusedCount+p.Push.refusedCount > 0 || p.CaughtUp && p.hasRelayedRefusals
}
