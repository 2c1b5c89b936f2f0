package replicate

import (
	"context"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A depot stores no pending record for a tablet without a write grant, so it refuses each state that it lacks. While it is disconnected,
// that is no evidence that the hubs lack the state. It keeps and retries the refusal, and sets Acknowledgement.MayLackDownloads.
// The tablet then omits the refusals of the states that a server has sent. See journal/bug-310-*.md.

// readerSession is a depot's state of a session with a tablet that has no write grant.
type readerSession struct {
	// positions are those of the tablet in the feeds of its servers.
	positions []protocol.ProposedPosition
}

func (s *session) newReaderSession(proposal *protocol.Proposal) *readerSession {
	if s.local.Role != depotRole || s.peer.Role != tabletRole || s.options.IsDisconnected == nil ||
		!s.hasCapability(protocol.CapabilityVersion6) || s.options.Handle.CheckUploadGrant() == nil {
		return nil
	} else if proposal == nil {
		return new(readerSession)
	}
	return &readerSession{positions: proposal.Positions}
}

// mayLackDownloads returns the value of Acknowledgement.MayLackDownloads.
func (a *acknowledger) mayLackDownloads() bool {
	return a.readerSession != nil && a.checkpoint.countDeferred() > 0 && a.options.IsDisconnected() &&
		!a.engine.hints.hasLostPosition(a.database, a.readerSession.positions)
}

func (h *hintRegistry) recordUpstreamEpochs(database *store.Database, upstream *protocol.Hello) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.upstreamEpochs == nil {
		h.upstreamEpochs = map[string]map[string][]protocol.Epoch{}
	}
	if h.upstreamEpochs[database.Name()] == nil {
		h.upstreamEpochs[database.Name()] = map[string][]protocol.Epoch{}
	}
	h.upstreamEpochs[database.Name()][upstream.Name] = upstream.Epochs
}

// hasLostPosition reports whether the latest epoch log of an upstream of database has ended the epoch of one of positions below it.
func (h *hintRegistry) hasLostPosition(database *store.Database, positions []protocol.ProposedPosition) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, epochs := range h.upstreamEpochs[database.Name()] {
		for _, position := range positions {
			isListed := slices.ContainsFunc(epochs, func(epoch protocol.Epoch) bool { return epoch.ID == position.EpochID })
			if isListed && !protocol.ContainsSequence(epochs, position.EpochID, position.HighWatermark) {
				return true
			}
		}
	}
	return false
}

// downloadIndex tells, for the feed up to through, whether a server has sent the state of each document.
type downloadIndex struct {
	through    uint64
	isDownload map[string]bool
}

// omitRefusedDownloads removes the states that a server has sent from the deferrals of m, if m has MayLackDownloads.
func (s *session) omitRefusedDownloads(ctx context.Context, m *protocol.Acknowledgement) error {
	if !m.MayLackDownloads || s.options.IsFromServer == nil || s.local.Role != tabletRole {
		return nil
	}
	index := &s.downloadIndex
	if index.isDownload == nil {
		index.isDownload = make(map[string]bool)
	}
	for isComplete := false; !isComplete; {
		page, err := s.scanPage(ctx, s.options.Handle, []store.Cursor{{After: index.through}})
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if index.isDownload[entry.ID] = s.options.IsFromServer(entry); entry.Dropped {
				delete(index.isDownload, entry.ID)
			}
		}
		index.through, isComplete = page.Through, page.Complete
	}
	unlistedCount := m.DeferredCount - min(m.DeferredCount, uint64(len(m.Deferred)))
	if unlistedCount > 0 {
		unlistedCount = min(unlistedCount, index.countOwnStatesAfter(m.Deferred))
	}
	m.Deferred = slices.DeleteFunc(m.Deferred, func(entry protocol.Deferral) bool { return index.isDownload[entry.ID] })
	m.DeferredCount = uint64(len(m.Deferred)) + unlistedCount
	return nil
}

// countOwnStatesAfter counts the documents that are no downloads, and whose IDs follow the sorted list listed.
func (index *downloadIndex) countOwnStatesAfter(listed []protocol.Deferral) (count uint64) {
	for id, isDownload := range index.isDownload {
		if !isDownload && (len(listed) == 0 || id > listed[len(listed)-1].ID) {
			count++
		}
	}
	return count
}
