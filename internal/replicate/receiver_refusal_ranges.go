package replicate

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
)

// A depot needs the ID of every refusal, or it must report the rest to all of its clients. A resumed session has
// no room for the whole list, so it sends one range at a time, and the depot accumulates them across sessions.

const rangeInterval = 250 * time.Millisecond

// receivesRefusalRanges tells that this node is a depot whose continuous session gets its refusals in ranges.
func (s *session) receivesRefusalRanges() bool {
	return s.isResumed && s.local.Continuous && s.local.Role == depotRole &&
		s.getProgress().Push.refusedCount > protocol.MaxReportedDeferred
}

func (a *acknowledger) sendsRanges() bool {
	return a.isResumed && a.peer.Role == depotRole
}

// planRanges follows a settled acknowledgement. Each session begins at another range, since it may not reach the last.
func (a *acknowledger) planRanges() {
	listedCount := len(a.sent.Deferred)
	if !a.sendsRanges() || listedCount == len(a.checkpoint.deferred) {
		a.unsentRanges = nil
		return
	}
	var ranges [][]protocol.Deferral
	// The ranges overlap by one entry, so that together they cover every ID.
	for rest := a.checkpoint.listDeferred(len(a.checkpoint.deferred))[listedCount-1:]; len(rest) > 1; {
		next := truncateToIDBytes(rest, firstSegmentBytes)
		ranges, rest = append(ranges, next), rest[len(next)-1:]
	}
	start := (xxh3.HashStringSeed("", uint64(a.startTime.UnixNano()))>>1 + a.sentRangeCount) % uint64(len(ranges))
	a.unsentRanges = slices.Concat(ranges[start:], ranges[:start])
}

// takeRange returns nil if every range is sent.
func (a *acknowledger) takeRange() (next []protocol.Deferral) {
	a.rangeTimer = nil
	if len(a.unsentRanges) > 0 {
		next, a.unsentRanges, a.sentRangeCount = a.unsentRanges[0], a.unsentRanges[1:], a.sentRangeCount+1
	}
	if len(a.unsentRanges) > 0 {
		a.rangeTimer = time.After(rangeInterval)
	}
	return next
}

// sendRange repeats the last acknowledgement with the next range, without the documents that have been merged since.
func (a *acknowledger) sendRange() error {
	message := a.sent
	message.DeferredRange = slices.DeleteFunc(slices.Clone(a.takeRange()), func(entry protocol.Deferral) bool { return a.checkpoint.deferred[entry.ID].code == "" })
	return tryEnqueue(a.outbox, &message)
}

// truncateToIDBytes returns the leading entries, up to the one whose ID passes maxBytes. Reasons repeat, so compression leaves little of them.
func truncateToIDBytes(entries []protocol.Deferral, maxBytes int) []protocol.Deferral {
	for index, entry := range entries {
		if maxBytes -= len(entry.ID); maxBytes < 0 {
			return entries[:index+1]
		}
	}
	return entries
}
