package node

import (
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const maxUpstreamEpochs = 16

func (l *link) recordUpstreamEpoch(peer *protocol.Hello) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if epoch, known := peer.Epochs[len(peer.Epochs)-1].ID, l.stored.UpstreamEpochs; !slices.Contains(known, epoch) {
		l.stored.UpstreamEpochs = slices.Concat(known[max(0, len(known)+1-maxUpstreamEpochs):], []uint64{epoch})
		l.markDirtyLocked()
	}
}

// recordAcknowledgement ignores one whose list of refusals is truncated.
func (l *link) recordAcknowledgement(m *protocol.Acknowledgement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if m.Through < l.stored.UploadedSequence || m.SetAsideCount > uint64(len(m.SetAside)) {
		return
	}
	l.stored.UploadedSequence, l.stored.Refused = m.Through, replicate.ConvertSetAside(m.SetAside)
	l.markDirtyLocked()
}

// isReplicated tells whether another node durably holds the document as of sequence.
func (l *link) isReplicated(documentID string, sequence uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sequence <= l.stored.UploadedSequence &&
		!slices.ContainsFunc(l.stored.Refused, func(entry replicate.SetAside) bool { return entry.ID == documentID })
}

func countPendingEdits(database *store.Database, stored storedStatus) (int, error) {
	refused := make(map[string]bool, len(stored.Refused))
	for _, entry := range stored.Refused {
		refused[entry.ID] = true
	}
	count, handle := len(refused), database.WithAccess(store.FullAccess)
	for after := stored.UploadedSequence; ; {
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: after}}, Limit: protocol.MaxPageOffers, SyncOnly: true})
		for _, entry := range page.Entries {
			if !entry.Dropped && !refused[entry.ID] && !slices.Contains(stored.UpstreamEpochs, entry.Origin) {
				count++
			}
		}
		if after = page.Through; err != nil || page.Complete {
			return count, err
		}
	}
}
