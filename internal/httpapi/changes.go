package httpapi

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/store"
)

// changesHandler serves the change feed.
type changesHandler struct{ documentRenderer }

// changesFeed is one _changes response. Between pages it holds only its position.
type changesFeed struct {
	*changesHandler
	options changesOptions
	codec   *sequenceCodec

	position      uint64 // the feed has been read through this sequence (down to it, if descending)
	highWatermark uint64
	suffix        string // of the tokens for high watermark
	complete      bool   // position was the end of the feed
	rowCount      int
	readerHash    uint64 // caches computeReaderHash, or is 0
	recordsLeaves bool   // caches isCouchDBReplicator
	// translations were listed before the latest page was read.
	translations []feedposition.Translation
	// heartbeatTime is when the client last heard that the feed is alive.
	heartbeatTime time.Time
}

func (h *changesHandler) getChanges() error {
	options, err := h.parseChangesOptions()
	if err == nil {
		err = h.parseChangesFilter(&options)
	}
	if err != nil {
		return err
	}
	h.server.node.RecordFeedRequest(h.handle.Database(), h.principal)
	feed := &changesFeed{changesHandler: h, options: options, codec: h.newSequenceCodec(), heartbeatTime: time.Now(), recordsLeaves: h.isCouchDBReplicator()}
	// A feed that follows changes lists a missing document when it arrives. Any other claims to be complete.
	if err := h.handle.CheckListing(); err != nil && !feed.isLive() && (h.scope == nil || !h.scope.IsLiveFeed) {
		return err
	}
	if feed.position, err = feed.codec.parseToken(options.since); err != nil {
		return err
	}
	if !feed.isOrderIndependent() {
		feed.codec.Upload = h.server.node.GetFeedUpload(h.handle.Database())
	}
	if feed.codec.Upload != nil && options.removals {
		feed.codec.Upload = new(feedposition.Acknowledgement) // A depot uploads no removals.
	}
	if options.descending {
		feed.position = 0 // as in CouchDB, a descending feed starts at the end
	} else if feed.codec.ResumesAtEnd() || options.limit == math.MaxInt {
		feed.position = feed.codec.TakeRewind(feed.position)
	}
	ctx := h.request.Context()
	feed.appendStart()
	if !feed.isLive() || h.request.Method == http.MethodHead {
		err = feed.appendAvailableRows(ctx)
	} else {
		err = feed.followChanges(ctx)
	}
	if err != nil {
		return err
	}
	feed.appendEnd(feed.estimatePending())
	return h.finish(http.StatusOK)
}

func (f *changesFeed) isLive() bool { return f.options.mode != feedNormal && !f.options.descending }

// isOrderIndependent tells that rows only add to the reader's set of revisions, as a replicator's do. Any other row replaces the earlier ones of its document.
func (f *changesFeed) isOrderIndependent() bool {
	return f.options.allLeaves && !f.options.includeDocuments && !f.options.removals
}

func (f *changesFeed) appendStart() {
	switch f.options.mode {
	case feedEventSource:
		f.writer.Header().Set("Content-Type", "text/event-stream")
	case feedNormal, feedLongPoll:
		f.appendText("{\"results\":[\n")
	case feedContinuous:
	}
}

// followChanges appends rows as they become durable. It ends at the limit, at the timeout, when
// ctx is cancelled, or, for a long poll, once there are rows.
func (f *changesFeed) followChanges(ctx context.Context) error {
	channels := f.options.channels
	if channels == nil && !f.access.ReadAll {
		channels = append([]string{}, f.access.Read...)
	}
	// The watcher precedes the first scan, so no change falls between them.
	watcher := f.handle.Database().Watch(channels)
	defer watcher.Close()
	interval := f.options.timeout
	if f.options.heartbeat > 0 {
		interval = f.options.heartbeat
	}
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		previousCount := f.rowCount
		if err := f.appendAvailableRows(ctx); err != nil {
			return err
		}
		if f.rowCount == f.options.limit || f.options.mode == feedLongPoll && f.rowCount > 0 {
			return nil
		}
		if f.rowCount > previousCount {
			timer.Reset(interval)
		}
		if changed, err := f.waitForChange(ctx, watcher, timer); !changed {
			return err
		}
	}
}

func (f *changesFeed) waitForChange(ctx context.Context, watcher *store.Watcher, timer *time.Timer) (changed bool, err error) {
	f.endScheduling()
	for {
		if err := f.flushToClient(); err != nil {
			return false, err
		}
		f.releaseBuffer()
		select {
		case <-watcher.C:
			return ctx.Err() == nil && f.resumeScheduling() == nil, nil
		case <-ctx.Done():
			return false, nil
		case <-f.handle.Database().Closed():
			return false, nil
		case <-timer.C:
		}
		if f.options.heartbeat == 0 {
			return false, nil
		}
		timer.Reset(f.options.heartbeat)
		f.appendHeartbeat()
	}
}

func (f *changesFeed) appendHeartbeat() {
	if f.options.mode == feedEventSource {
		f.appendText("event: heartbeat\ndata: \n")
	}
	f.appendText("\n")
	f.heartbeatTime = time.Now()
}

// getScanHeartbeat returns the interval of heartbeats during a scan, or 0 if there are none.
func (f *changesFeed) getScanHeartbeat() time.Duration {
	if f.options.heartbeat == 0 && f.options.mode != feedNormal {
		return f.options.timeout // as in CouchDB
	}
	return f.options.heartbeat
}

// flushDuringScan sends the rows so far and a heartbeat if one is due, and otherwise only a full buffer.
func (f *changesFeed) flushDuringScan() error {
	interval := f.getScanHeartbeat()
	if interval == 0 || time.Since(f.heartbeatTime) < interval || f.request.Method == http.MethodHead {
		return f.flushIfFull()
	}
	f.appendHeartbeat()
	return f.flushToClient()
}

// beginRow appends a row up to and including its id member's name.
func (f *changesFeed) beginRow(sequence uint64) {
	switch {
	case f.options.mode == feedEventSource:
		f.appendText("data: ")
	case f.options.mode != feedContinuous && f.rowCount > 0:
		f.appendText(",\n")
	}
	f.appendText(`{"seq":"`)
	f.appendToken(sequence)
	f.appendText(`","id":`)
}

func (f *changesFeed) endRow(sequence uint64) {
	f.rowCount++
	f.appendText("}")
	switch f.options.mode {
	case feedEventSource:
		f.appendText("\nid: ")
		f.appendToken(sequence)
		f.appendText("\n\n")
	case feedContinuous:
		f.appendText("\n")
	case feedNormal, feedLongPoll:
	}
}

func (f *changesFeed) appendToken(sequence uint64) {
	f.buffer = append(strconv.AppendUint(f.buffer, sequence, 10), f.suffix...)
}

func (f *changesFeed) appendEnd(pendingCount uint64) {
	// A feed whose rows have all been sent ends normally when its caller's access does.
	f.isGuarded = f.isGuarded && len(f.buffer) > 0
	switch f.options.mode {
	case feedEventSource:
		return
	case feedContinuous:
		f.appendText("{")
	case feedNormal, feedLongPoll:
		f.appendText("\n],\n")
	}
	f.appendText(`"last_seq":"`)
	f.appendToken(f.position)
	f.buffer = strconv.AppendUint(append(f.buffer, `","pending":`...), pendingCount, 10)
	f.appendText("}\n")
}

// estimatePending returns an upper bound of the remaining rows; an exact count would need a scan.
func (f *changesFeed) estimatePending() uint64 {
	var remaining uint64
	if !f.complete && f.options.descending && f.position > 0 {
		remaining = f.position - 1
	} else if !f.complete {
		remaining = f.highWatermark - min(f.position, f.highWatermark)
	}
	if rewound := f.codec.PeekRewind(f.position); rewound < f.position && !f.options.descending {
		return 2*remaining + f.position - rewound // The rest of the feed is listed before the rewind, and again after it.
	}
	if f.options.removals {
		return remaining // The counts omit hidden and dropped documents.
	}
	info := f.handle.Database().Info()
	total := info.DocumentCount + info.DeletedCount
	return min(remaining, total-min(total, uint64(f.rowCount)))
}
