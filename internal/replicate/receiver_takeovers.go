package replicate

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
)

// One fetch at a time downloads the content of a digest. The others of its session follow it. That of another
// session waits until the download ends, or takes it over, so that no session is held to the speed of a slower link.

const (
	// takeoverDelay is the time for which a fetch observes the download of another session. It doubles with each interruption
	// of the fetch, so that a turn eventually outlasts the latency of any link.
	takeoverDelay = 2 * time.Second
	// takeoverRateRatio is the factor by which a session must be faster to take a download back.
	takeoverRateRatio    = 2
	maxTakeoverDoublings = 8
)

// fetchWaits holds the fetches that wait for downloads outside the session.
type fetchWaits struct {
	entries []*fetchWait
	// wake signals that a holder has ended, or that an upload of this session was interrupted. It is nil until either is possible.
	wake chan struct{}
	// timer runs while there are entries.
	timer <-chan time.Time

	// chunkBytes arrived within activeDuration, the time up to activeTime in which a fetch was unanswered.
	chunkBytes     int64
	activeDuration time.Duration
	activeTime     time.Time
}

type fetchWait struct {
	fetch    *fetch
	holder   *blob.Upload
	stopWake func() bool
	// startOffset is the offset of holder at startTime.
	startOffset int64
	startTime   time.Time
}

func (w *fetchWaits) getWakeFunction() func() {
	if w.wake == nil {
		w.wake = make(chan struct{}, 1)
	}
	wake := w.wake
	return func() { notify.Send(wake) }
}

func (w *fetchWaits) recordChunk(byteCount int) {
	now := time.Now()
	w.chunkBytes, w.activeDuration, w.activeTime = w.chunkBytes+int64(byteCount), w.activeDuration+now.Sub(w.activeTime), now
}

// isFasterThanHolders compares the rate of the session with the total rate of the downloads for which it waits.
func (w *fetchWaits) isFasterThanHolders() bool {
	var holderRate float64
	for _, wait := range w.entries {
		holderRate += float64(wait.holder.Offset()-wait.startOffset) / max(time.Since(wait.startTime), takeoverDelay).Seconds()
	}
	return float64(w.chunkBytes) > takeoverRateRatio*holderRate*w.activeDuration.Seconds()
}

func (f *fetch) isInterrupted() bool { return f.upload != nil && f.upload.IsInterrupted() }

func (q *fetchQueue) hasActiveFetches() bool {
	for index := range q.streams {
		if len(q.streams[index].active) > 0 {
			return true
		}
	}
	return false
}

// recordFetchStart precedes the request of f. A sender that cannot cancel a fetch would send the content a second time.
func (q *fetchQueue) recordFetchStart(f *fetch) {
	if !q.hasActiveFetches() {
		q.waits.activeTime = time.Now()
	}
	if f.takesOver = false; f.upload != nil && q.hasCapability(protocol.CapabilityVersion6) {
		f.upload.AllowInterrupt(q.waits.getWakeFunction())
	}
}

// waitForHolder handles a fetch whose content holder is receiving.
func (q *fetchQueue) waitForHolder(f *fetch, holder *blob.Upload) {
	f.failure = nil
	if leader := q.findLeader(f); leader != nil {
		leader.followers, f.followers = append(append(leader.followers, f), f.followers...), nil
		return
	}
	if f.takesOver {
		f.takesOver = false
		holder.Interrupt()
		q.requeueFetch(f)
		return
	}
	w := &q.waits
	w.entries = append(w.entries, &fetchWait{f, holder, holder.AfterRelease(w.getWakeFunction()), holder.Offset(), time.Now()})
	if w.timer == nil {
		w.timer = time.After(takeoverDelay)
	}
}

// findLeader returns the fetch of this session that receives the content of f or waits for it, or nil.
func (q *fetchQueue) findLeader(f *fetch) *fetch {
	for _, active := range q.streams[f.stream].active {
		if active.upload != nil && active.attachment.SHA256 == f.attachment.SHA256 {
			return active
		}
	}
	for _, wait := range q.waits.entries {
		if wait.fetch.stream == f.stream && wait.fetch.attachment.SHA256 == f.attachment.SHA256 {
			return wait.fetch
		}
	}
	return nil
}

// endWaits requeues the fetch of each wait for which isOver returns true.
func (q *fetchQueue) endWaits(isOver func(*fetchWait) bool) {
	q.waits.entries = slices.DeleteFunc(q.waits.entries, func(wait *fetchWait) bool {
		if !isOver(wait) {
			return false
		}
		wait.stopWake()
		q.requeueFetch(wait.fetch)
		return true
	})
	if len(q.waits.entries) == 0 {
		q.waits.timer = nil
	}
}

// handleWake requeues the fetches whose holders have ended, and cancels those that another session has taken over.
func (q *fetchQueue) handleWake() error {
	q.endWaits(func(wait *fetchWait) bool { return notify.IsClosed(wait.holder.Released()) })
	for index := range q.streams {
		for _, f := range q.streams[index].active {
			if f.isInterrupted() && !f.isCancelled {
				f.isCancelled = true
				if err := tryEnqueue(q.outbox, &protocol.Fetch{ID: f.download.id, SHA256: f.attachment.SHA256, Stream: f.stream, IsCancellation: true}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// startTakeovers runs when the timer of the waits expires. A fetch takes over only if its stream has nothing else to request:
// the first time as a trial, and after an interruption only if this session has proved to be faster.
func (q *fetchQueue) startTakeovers() {
	isFaster := q.waits.isFasterThanHolders()
	var hasQueue [protocol.StreamCount]bool
	for index := range q.streams {
		hasQueue[index] = len(q.streams[index].queued) > 0
	}
	q.waits.timer = time.After(takeoverDelay)
	q.endWaits(func(wait *fetchWait) bool {
		f := wait.fetch
		if time.Since(wait.startTime) < takeoverDelay<<min(f.interruptionCount, maxTakeoverDoublings) {
			return false
		}
		f.takesOver = !hasQueue[f.stream] && (f.interruptionCount == 0 || isFaster)
		wait.startOffset, wait.startTime = wait.holder.Offset(), time.Now() // A holder that stalls later must not keep its earlier rate.
		return f.takesOver
	})
}
