package replicate

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

// The link delivers 8,000 bytes a second with a round trip of 500 ms, so 4,000 bytes in flight fill it.
func TestResumedSessionQueuesLittleOnASlowLink(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const frameBytes, frameDuration, roundTrip = 2000, 250 * time.Millisecond, 500 * time.Millisecond
		const minBytes, maxBytes = 4000, 16_000
		w := &bulkWriter{session: &session{isResumed: true}}
		var writtenBytes int64
		var receiptTimes []time.Time
		freeTime := time.Now()
		for receiptCount := range 100 {
			for ; w.isWindowOpen(); writtenBytes += frameBytes {
				w.window.recordWrite(writtenBytes, frameBytes)
				freeTime = selectLater(freeTime, time.Now()).Add(frameDuration)
				receiptTimes = append(receiptTimes, freeTime.Add(roundTrip))
			}
			if byteCount := w.window.unconfirmedBytes; receiptCount > 20 && (byteCount < minBytes || byteCount > maxBytes) {
				t.Fatalf("%d bytes are unconfirmed after %d receipts, expected %d to %d", byteCount, receiptCount, minBytes, maxBytes)
			}
			time.Sleep(time.Until(receiptTimes[receiptCount]))
			w.window.recordReceipt(int64(receiptCount+1) * frameBytes)
		}
	})
}
