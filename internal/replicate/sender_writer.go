package replicate

import (
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// bulkWriter writes documents and chunks within the send window.
type bulkWriter struct {
	*session
	window sendWindow
	// receiptOffset is the number of bytes that had been read at the last receipt, or when the window was last empty.
	receiptOffset int64
	// chunkCredit is the number of bytes that chunks may send ahead of waiting documents.
	chunkCredit int
}

func (w *bulkWriter) recordReceipt(receivedBytes int64) {
	w.receiptOffset = w.connection.bytesRead.Load()
	w.window.recordReceipt(receivedBytes)
}

func (w *bulkWriter) isWindowOpen() bool {
	limits := w.getTransferLimits()
	windowBytes := limits.windowBytes
	if w.isResumed && w.window.isSaturated {
		// A reset wastes what is queued, and the next handshake waits behind it.
		windowBytes = limits.receiptBytes
	} else if !w.isResumed {
		// Receipts may be queued behind all the peer's documents, so chunks keep up with those.
		windowBytes += int(w.connection.bytesRead.Load() - w.receiptOffset)
	}
	return w.window.isOpen(windowBytes)
}

// writeBulkFrame counts frame against the window if the peer will confirm it with a receipt.
func (w *bulkWriter) writeBulkFrame(frame *protocol.Buffer, isConfirmed bool) error {
	if isConfirmed {
		if w.window.unconfirmedBytes == 0 {
			w.receiptOffset = w.connection.bytesRead.Load()
		}
		w.window.recordWrite(w.connection.bytesWritten.Load(), len(frame.Data))
	}
	w.connection.monitor.expectAnswer()
	if err := w.connection.writeFrame(frame, false); err != nil || !w.isResumed {
		return err
	}
	return w.connection.flush() // A TLS record that is cut off is lost whole.
}

// computeChunkBytes follows the measured rate, because small chunks cost processor time.
func (w *bulkWriter) computeChunkBytes() int {
	limits := w.getTransferLimits()
	size := min(limits.maxChunkBytes, max(limits.minChunkBytes, w.window.confirmedBytes/16))
	return min(size, max(1, w.engine.tuning.FrameBytes/2))
}

// sendWindow keeps bulk data out of socket and proxy buffers, where it would delay small documents
// and the control messages of the other direction. It admits what the peer has confirmed in about
// two round trips, plus a constant.
type sendWindow struct {
	unconfirmed, confirmed           []sentFrame
	unconfirmedBytes, confirmedBytes int
	minRoundTrip                     time.Duration
	// isSaturated tells that a frame has queued for longer than the window is meant to allow.
	isSaturated bool
}

type sentFrame struct {
	offset    int64
	byteCount int
	// time is that of the write, and then that of the receipt.
	time time.Time
}

func (w *sendWindow) recordWrite(offset int64, byteCount int) {
	w.unconfirmed = append(w.unconfirmed, sentFrame{offset, byteCount, time.Now()})
	w.unconfirmedBytes += byteCount
}

func (w *sendWindow) recordReceipt(receivedBytes int64) {
	now, roundTrip := time.Now(), time.Duration(0)
	for len(w.unconfirmed) > 0 && w.unconfirmed[0].offset < receivedBytes {
		frame := w.unconfirmed[0]
		roundTrip, frame.time = max(1, now.Sub(frame.time)), now
		w.unconfirmed, w.unconfirmedBytes = w.unconfirmed[1:], w.unconfirmedBytes-frame.byteCount
		w.confirmed, w.confirmedBytes = append(w.confirmed, frame), w.confirmedBytes+frame.byteCount
	}
	if w.minRoundTrip == 0 || roundTrip > 0 && roundTrip < w.minRoundTrip {
		w.minRoundTrip = roundTrip
	}
	const minQueueDelay, maxQueueDelay = 100 * time.Millisecond, 500 * time.Millisecond
	interval := w.minRoundTrip + min(max(w.minRoundTrip, minQueueDelay), maxQueueDelay)
	w.isSaturated = w.isSaturated || roundTrip > interval
	for len(w.confirmed) > 0 && now.Sub(w.confirmed[0].time) > interval {
		w.confirmed, w.confirmedBytes = w.confirmed[1:], w.confirmedBytes-w.confirmed[0].byteCount
	}
}

func (w *sendWindow) isOpen(initialBytes int) bool {
	return w.unconfirmedBytes < initialBytes+w.confirmedBytes
}
