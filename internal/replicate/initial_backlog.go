package replicate

import (
	"maps"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// initialBacklog follows, across the resumed sessions of one RunOnce, the changes that preceded the call.
// No session settles while large documents change faster than they transfer, so the call ends once
// this backlog is durable on both sides and only such documents remain.
// The methods of a nil initialBacklog do nothing.
type initialBacklog struct {
	mutex      sync.Mutex
	pull, push directionBacklog
	// isFinished stays set once hasOnlyLaterChanges was true, because the session then ends.
	isFinished bool
	// freshDigests holds, by document ID, the latest staged state that the server read during the call.
	freshDigests map[string]uint64
	// localSummaries holds, by document ID, a summary that was read during the call.
	localSummaries map[string]revtree.Summary
}

type directionBacklog struct {
	// outstanding is nil until the feed has been acknowledged to its end.
	outstanding map[string]bool
	// isDelivered tells that an acknowledgement found outstanding empty.
	isDelivered bool
	// transferIDs lists the documents in transfer as of that acknowledgement, and hasColdTransfers tells that one was not hot.
	transferIDs      []string
	hasColdTransfers bool
	// deliveryCounts holds, by document ID, the number of states that arrived during the call.
	deliveryCounts map[string]int
}

// A document that is in transfer again after hotDeliveryCount deliveries changes faster than it transfers.
const hotDeliveryCount = 2

func (d *directionBacklog) recordDelivery(id string) {
	delete(d.outstanding, id)
	d.deliveryCounts[id]++
}

// recordAcknowledgement must follow the merges that m makes durable, and precede later ones.
func (d *directionBacklog) recordAcknowledgement(m *protocol.Acknowledgement) {
	listed := make(map[string]bool)
	for _, entry := range m.SetAside {
		if SetAside(entry).IsInTransfer() {
			listed[entry.ID] = true
		}
	}
	if uint64(len(listed)) != m.SetAsideCount {
		d.isDelivered = false // A refusal is reported when a session settles.
	} else if m.FeedComplete {
		if d.outstanding == nil {
			d.outstanding = listed
		}
		d.transferIDs = slices.Collect(maps.Keys(listed))
		d.hasColdTransfers = slices.ContainsFunc(d.transferIDs, func(id string) bool { return d.deliveryCounts[id] < hotDeliveryCount })
		maps.DeleteFunc(d.outstanding, func(id string, _ bool) bool { return !listed[id] })
		d.isDelivered = len(d.outstanding) == 0
	}
}

// selectInitialBacklog runs when the client has read the server's Hello.
func (s *session) selectInitialBacklog() {
	if s.initialBacklogs == nil || !s.isResumed {
		return
	}
	epoch := getCurrentEpoch(s.peer)
	if s.initialBacklogs[epoch] == nil {
		s.initialBacklogs[epoch] = &initialBacklog{
			pull:         directionBacklog{isDelivered: !s.local.Receives, deliveryCounts: make(map[string]int)},
			push:         directionBacklog{isDelivered: !s.local.Sends, deliveryCounts: make(map[string]int)},
			freshDigests: make(map[string]uint64), localSummaries: make(map[string]revtree.Summary),
		}
	}
	s.backlog = s.initialBacklogs[epoch]
}

func (b *initialBacklog) withLock(update func()) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		update()
	}
}

func (b *initialBacklog) recordPullAcknowledgement(m *protocol.Acknowledgement) {
	b.withLock(func() { b.pull.recordAcknowledgement(m) })
}

func (b *initialBacklog) recordPushAcknowledgement(m *protocol.Acknowledgement) {
	b.withLock(func() { b.push.recordAcknowledgement(m) })
}

func (b *initialBacklog) recordFreshState(id string, digest uint64) {
	b.withLock(func() { b.freshDigests[id] = digest })
}

func (b *initialBacklog) recordMergedState(id string, digest uint64) {
	b.withLock(func() {
		if b.freshDigests[id] == digest {
			b.pull.recordDelivery(id)
		}
	})
}

// recordBasis notices when the server, asking for id again, holds every edit that preceded the call.
func (b *initialBacklog) recordBasis(handle *store.Handle, id string, basis []byte) {
	b.withLock(func() {
		if !slices.Contains(b.push.transferIDs, id) {
			return
		}
		if b.localSummaries[id] == nil {
			_ = handle.View(id, func(document *store.Document) error { // An unreadable document stays outstanding.
				b.localSummaries[id] = slices.Clone(document.State.Summary())
				return nil
			})
		}
		if held, err := revtree.DecodeBasisSummary(basis); err == nil && len(b.localSummaries[id]) > 0 && held.Proves(id, b.localSummaries[id]) {
			b.push.recordDelivery(id)
			delete(b.localSummaries, id)
		}
	})
}

// hasOnlyLaterChanges tells that documents are in transfer, but only hot ones, and for no change that preceded the call.
func (b *initialBacklog) hasOnlyLaterChanges() (result bool) {
	b.withLock(func() {
		b.isFinished = b.isFinished || b.pull.isDelivered && b.push.isDelivered &&
			!b.pull.hasColdTransfers && !b.push.hasColdTransfers && len(b.pull.transferIDs)+len(b.push.transferIDs) > 0
		result = b.isFinished
	})
	return result
}
