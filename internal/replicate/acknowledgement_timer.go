package replicate

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

const (
	// An acknowledgement is late after twice the shortest one of its session, plus one of these margins.
	clientAcknowledgementMargin = 50 * time.Millisecond
	peerAcknowledgementMargin   = 100 * time.Millisecond
	// maxPeerAcknowledgementTime bounds that between hubs, whose session may have begun with a slow peer.
	maxPeerAcknowledgementTime = 400 * time.Millisecond
	// maxIdleUploadBytes is the largest unacknowledged upload that does not explain a server's silence.
	maxIdleUploadBytes = 16 << 10
)

// An acknowledgementTimer reports when the peer is late to make a page durable. A nil timer records nothing.
type acknowledgementTimer struct {
	margin, maxTimeout time.Duration
	// onLate is repeated at doubling intervals until onTimely. Both run under mutex.
	onLate, onTimely func()

	mutex sync.Mutex
	// pages lists the unacknowledged ones, oldest first.
	pages       []timedPage
	minDuration time.Duration
	timer       *time.Timer
	isLate      bool
	// uploadStart is the session's count of written bytes when it last had nothing outstanding, if isUploading.
	uploadStart            int64
	isUploading, isStopped bool
}

type timedPage struct {
	number   uint64
	sendTime time.Time
}

func (t *acknowledgementTimer) recordPage(number uint64, writtenBytes int64) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isUploading {
		t.isUploading, t.uploadStart = true, writtenBytes
	}
	if t.pages = append(t.pages, timedPage{number, time.Now()}); len(t.pages) == 1 {
		t.evaluateLocked()
	}
}

func (t *acknowledgementTimer) recordAcknowledgement(m *protocol.Acknowledgement) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := len(t.pages)
	t.pages = slices.DeleteFunc(t.pages, func(page timedPage) bool {
		if duration := max(1, time.Since(page.sendTime)); page.number <= m.PageCount {
			t.minDuration = min(duration, cmp.Or(t.minDuration, duration))
		}
		return page.number <= m.PageCount
	})
	t.isUploading = len(t.pages) > 0 || t.isUploading && !m.Settled
	if len(t.pages) < count {
		t.evaluateLocked()
	}
}

func (t *acknowledgementTimer) evaluateLocked() {
	if t.isStopped {
		return
	}
	var age time.Duration
	if len(t.pages) > 0 {
		age = time.Since(t.pages[0].sendTime)
	}
	timeout := min(t.margin+2*t.minDuration, t.maxTimeout)
	wasLate, delay := t.isLate, timeout-age
	if t.isLate = age >= timeout; t.isLate {
		delay = age
		t.onLate()
	} else if wasLate {
		t.onTimely()
	}
	switch {
	case t.timer == nil:
		t.timer = time.AfterFunc(delay, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.evaluateLocked()
		})
	case len(t.pages) > 0:
		t.timer.Reset(delay)
	default:
		t.timer.Stop()
	}
}

// limitRoundTrip returns estimate, or the time of the fastest acknowledgement if that is shorter.
func (t *acknowledgementTimer) limitRoundTrip(estimate time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(estimate, cmp.Or(t.minDuration, estimate))
}

// hasLargeUpload tells that a ping may wait behind unacknowledged data.
func (t *acknowledgementTimer) hasLargeUpload(writtenBytes int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isUploading && writtenBytes-t.uploadStart > maxIdleUploadBytes
}

func (t *acknowledgementTimer) stop() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped = true; t.timer != nil {
		t.timer.Stop()
	}
}
