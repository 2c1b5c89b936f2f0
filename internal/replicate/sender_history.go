package replicate

import (
	"context"
	"math"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	// Each answer lets the next message be four times as long, so that a short connection carries the first.
	firstHistoryBytes, maxHistoryBytes = 8 << 10, 1 << 20
	// historyInterval lets the records of a stream of edits share a message and an fsync.
	historyInterval = time.Second
	// uploadedHistoryPrefix, followed by the shard, holds the position that an upstream has answered.
	uploadedHistoryPrefix = store.SyncMetadataPrefix + "history/uploaded/"
)

// historySender sends history records whenever the sender has nothing else to do.
type historySender struct {
	*session
	isStarted bool
	// position is that of the last record read. isUnanswered tells that the message up to there is in flight.
	position     uint64
	isUnanswered bool
	// pageBytes is the length of the next message. followsLoss tells that the previous session has ended during one.
	pageBytes   int
	followsLoss bool
	// change is nil while the log may have records above position. timer, if not nil, then delays the next read.
	change <-chan struct{}
	timer  <-chan time.Time
}

// isBetweenHubs tells that each side keeps a checkpoint in the other's history log.
func (s *session) isBetweenHubs() bool {
	access := s.options.Handle.Access()
	return s.local.Role == "hub" && s.sendsPendingRecords() && access.IsFull() && access.Tier == store.TierHub
}

// uploadsHistory is true on the link of a tablet or depot whose upstream keeps history.
func (s *session) uploadsHistory() bool {
	return s.local.Sends && s.peer.KeepsHistory && s.hasCapability(protocol.CapabilityVersion6) && s.sendsPendingRecords() && s.local.Role != "hub"
}

// getUploadedKey separates a depot's position in another depot, which may have this one as its own upstream.
func (h *historySender) getUploadedKey() string {
	key := uploadedHistoryPrefix + h.options.Handle.Shard().String()
	if h.local.Role == depotRole && h.peer.Role == depotRole {
		key += "/" + h.peer.Name
	}
	return key
}

// HasUploadedHistory reports whether a hub has answered each record of the shard of handle up to position.
func HasUploadedHistory(handle *store.Handle, position uint64) (bool, error) {
	var uploaded uint64
	if _, err := handle.Database().DecodeMetadata(uploadedHistoryPrefix+handle.Shard().String(), &uploaded); err != nil || uploaded >= position {
		return err == nil, err
	}
	// No message follows the last record that belongs to the shard. The origin 0 would omit the records of this node.
	page, err := handle.ReadHistoryPage(store.HistoryRequest{After: uploaded, PeerOrigin: math.MaxUint64, MaxBytes: 1})
	return err == nil && len(page.Items) == 0 && (page.IsComplete || page.Through >= position), err
}

// start follows the handshake. A hub starts with its peer's first HistoryPosition instead.
func (h *historySender) start() error {
	h.pageBytes, h.followsLoss = firstHistoryBytes, h.server != nil && h.server.hasUnansweredHistory.Load()
	if h.options.Linked && h.peer.Role != tabletRole {
		_ = h.database.SetUpstreamKeepsHistory(h.peer.KeepsHistory) // A tablet on a full disk must sync.
	}
	if !h.uploadsHistory() {
		return nil
	}
	h.isStarted = true
	_, err := h.database.DecodeMetadata(h.getUploadedKey(), &h.position)
	return err
}

func (h *historySender) handlePosition(m *protocol.HistoryPosition) error {
	switch {
	case !h.isStarted && h.isBetweenHubs():
		h.isStarted, h.position = true, m.Through
		return nil
	case !h.isStarted && h.peer.Role == "hub":
		return nil // The peer has the role of a hub, but not its credential, and gets no records.
	case !h.isUnanswered || m.Through != h.position:
		return newUnexpectedError(m)
	}
	h.setUnanswered(false)
	h.hasAdvanced.Store(true)
	if !h.isBetweenHubs() {
		// After a failure the records are sent again, which changes nothing.
		_ = h.database.PutMetadataLazily(store.EncodeMetadata(h.getUploadedKey(), m.Through))
		_ = h.options.Handle.ReleaseHistory(m.Through)
	}
	return nil
}

func (h *historySender) setUnanswered(isUnanswered bool) {
	if h.isUnanswered = isUnanswered; h.server != nil {
		h.server.hasUnansweredHistory.Store(isUnanswered)
	}
}

// isDone tells that the peer has answered every record up to the last end of the log.
func (h *historySender) isDone() bool {
	return !h.isStarted || h.change != nil && !h.isUnanswered
}

// getChanges returns nil unless a new record must end the sender's wait.
func (h *historySender) getChanges() <-chan struct{} {
	if h.timer != nil || !h.local.Continuous {
		return nil
	}
	return h.change
}

// pollEvents does for a busy sender what its wait does for an idle one.
func (h *historySender) pollEvents() {
	select {
	case <-h.timer:
		h.timer = nil
	case <-h.getChanges():
		h.change = nil
	default:
	}
}

// sendRecords sends one message, unless none is due. In a resumed session the documents are acknowledged first.
func (h *historySender) sendRecords(ctx context.Context) (hasRead bool, _ error) {
	h.pollEvents()
	if !h.isStarted || h.change != nil || h.isUnanswered || h.isResumed && !h.getProgress().Push.Settled || h.options.isOvertaken() {
		return false, nil
	}
	maxBytes, maxDeltaBytes := h.pageBytes, maxHistoryBytes
	if h.isResumed || h.followsLoss {
		maxDeltaBytes = maxBytes
	}
	change := h.database.WatchHistory()
	var page store.HistoryPage
	if err := h.schedule(ctx, func() (err error) {
		page, err = h.options.Handle.ReadHistoryPage(store.HistoryRequest{
			After: h.position, PeerOrigin: h.peer.GetCurrentEpochID(), MaxBytes: maxBytes, MaxDeltaBytes: maxDeltaBytes,
		})
		return err
	}); err != nil {
		return false, err
	}
	isCheckpointDue := page.Through != h.position && (h.isBetweenHubs() || !page.IsComplete)
	if h.position = page.Through; page.IsComplete {
		h.change = change
	}
	if len(page.Items) == 0 && !isCheckpointDue {
		return true, nil
	}
	if page.IsComplete && notify.IsClosed(h.caughtUp) {
		h.timer = time.After(historyInterval)
	}
	message := &protocol.History{Items: make([]protocol.HistoryItem, len(page.Items)), Through: page.Through}
	for index, item := range page.Items {
		message.Items[index] = protocol.HistoryItem(item)
	}
	if h.setUnanswered(true); !page.IsComplete && !h.isResumed {
		h.pageBytes = min(4*h.pageBytes, maxHistoryBytes)
	}
	return true, h.connection.writeMessage(message)
}
