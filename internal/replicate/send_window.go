package replicate

import "time"

// sendWindow keeps bulk data out of socket and proxy buffers, where it would delay small documents
// and the control messages of the other direction. It admits what the peer has confirmed in about
// two round trips, plus a constant.
type sendWindow struct {
	unconfirmed, confirmed           []sentFrame
	unconfirmedBytes, confirmedBytes int
	minRoundTrip                     time.Duration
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
	for len(w.confirmed) > 0 && now.Sub(w.confirmed[0].time) > interval {
		w.confirmed, w.confirmedBytes = w.confirmed[1:], w.confirmedBytes-w.confirmed[0].byteCount
	}
}

func (w *sendWindow) isOpen(initialBytes int) bool {
	return w.unconfirmedBytes < initialBytes+w.confirmedBytes
}
