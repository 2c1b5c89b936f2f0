package replicate

import (
	"sync"

	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// translationRegistry holds the positions of each database in the feeds of its peers or, on a depot, its upstreams.
type translationRegistry struct {
	mutex  sync.Mutex
	tables map[*store.Database]*feedposition.Table
}

func (r *translationRegistry) findTable(database *store.Database, creates bool) *feedposition.Table {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tables[database] == nil && creates {
		tables := map[*store.Database]*feedposition.Table{database: {}}
		for other, table := range r.tables {
			select {
			case <-other.Closed():
			default:
				tables[other] = table
			}
		}
		r.tables = tables
	}
	return r.tables[database]
}

// ListTranslations is feedposition.Table.List for database.
func (e *Engine) ListTranslations(database *store.Database) []feedposition.Translation {
	if table := e.translations.findTable(database, false); table != nil {
		return table.List()
	}
	return nil
}

// GetUpload is feedposition.Table.GetUpload for database.
func (e *Engine) GetUpload(database *store.Database) feedposition.Acknowledgement {
	if table := e.translations.findTable(database, false); table != nil {
		return table.GetUpload()
	}
	return feedposition.Acknowledgement{}
}

// recordTranslation follows a save of the checkpoint. Unlike a hint, a translation is not verified,
// so it requires the peer's whole feed unless it is partial, and stays where it was while any document is refused.
func (c *checkpointer) recordTranslation() {
	through, isPartial := c.delivery.getThrough(), c.isDepotLink()
	if isPartial {
		c.engine.translations.findTable(c.database, true).RecordPendingDocuments(c.peer.Name, c.countDeferred() > 0)
	}
	if !isPartial && (!c.local.Peer || !c.options.Handle.Access().IsFull() || c.peer.SentChannels != nil || through == 0) ||
		c.hint != nil || c.unlistedCount > 0 || len(c.deferred) > len(c.delivery.pending) {
		return
	}
	c.engine.translations.findTable(c.database, true).Record(feedposition.Translation{
		Position: feedposition.NewPosition(c.peer.Epochs, through, max(through, c.highWatermark)), PeerName: c.peer.Name, PeerEpochs: c.peer.Epochs,
		IsPartial: isPartial,
	})
}

// recordPeerAcknowledgement ignores m while the peer lacks a document. A hub of 0.4.0 reports no StoredSequence to its peers.
func (s *sender) recordPeerAcknowledgement(m *protocol.Acknowledgement) {
	if m.Delivery == nil || m.Delivery.RefusedCount > 0 || m.Report == nil || m.Report.StoredSequence == 0 {
		return
	}
	acknowledgement := feedposition.Acknowledgement{
		Through: m.Delivery.Through, Stored: feedposition.NewPosition(s.peer.Epochs, m.Report.StoredSequence, m.Report.StoredSequence),
	}
	if s.isDepotLink() && s.local.SentChannels == nil {
		s.engine.translations.findTable(s.database, true).RecordUpload(acknowledgement)
	} else if s.local.Peer && s.isBetweenFullReplicas() && len(m.Report.Replicas.Excluded) == 0 {
		s.engine.translations.findTable(s.database, true).RecordAcknowledgement(s.peer.Name, acknowledgement)
	}
}
