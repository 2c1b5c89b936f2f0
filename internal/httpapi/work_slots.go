package httpapi

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/replicate/scheduler"
)

// Each credential has a scheduler of its own for the requests whose work has no small bound. It gets more slots only while
// processors are idle, so a credential's many requests do not delay sync or other credentials, and its long ones block only its own.

// MaxScheduledRequests limits those requests of one credential or user, except an administrator. A shard's part of a request does not count against it.
const MaxScheduledRequests = 256

var scheduledPatterns = []string{
	"/{db}/_all_docs", "/{db}/_bulk_docs", "/{db}/_bulk_get", "/{db}/_changes", "/{db}/_conflicts", "/{db}/_count", "/{db}/_find", "/{db}/_missing_revs", "/{db}/_revs_diff",
}

// credentialSchedulers holds a scheduler for each name that has such a request.
type credentialSchedulers struct {
	mutex  sync.Mutex
	byName map[string]*credentialScheduler
}

type credentialScheduler struct {
	*scheduler.Scheduler
	requestCount int
}

// addRequest returns nil if isLimited and name has MaxScheduledRequests. Otherwise removeRequest must follow.
func (c *credentialSchedulers) addRequest(name string, isLimited bool) *scheduler.Scheduler {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byName == nil {
		c.byName = map[string]*credentialScheduler{}
	}
	if c.byName[name] == nil {
		slotCount := max(scheduler.MinSlotCount, runtime.GOMAXPROCS(0)/2)
		c.byName[name] = &credentialScheduler{Scheduler: scheduler.New(slotCount, scheduler.CountIdleProcessors)}
	}
	own := c.byName[name]
	if isLimited && own.requestCount >= MaxScheduledRequests {
		return nil
	}
	own.requestCount++
	return own.Scheduler
}

func (c *credentialSchedulers) removeRequest(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byName[name].requestCount--; c.byName[name].requestCount == 0 {
		delete(c.byName, name)
	}
}

// A workSlot is a request's share of its credential's scheduler. It is not held across network I/O. The zero value schedules nothing.
type workSlot struct {
	scheduler     *scheduler.Scheduler
	ctx           context.Context
	startTime     time.Time
	isHeld        bool
	removeRequest func()
}

// acquireSlot fails only if the request is cancelled.
func (s *workSlot) acquireSlot() (err error) {
	if s.scheduler != nil {
		err = s.scheduler.Acquire(s.ctx, scheduler.CatchUp, s.startTime)
		s.isHeld = err == nil
	}
	return err
}

func (s *workSlot) releaseSlot() {
	if s.isHeld {
		s.isHeld = false
		s.scheduler.Release()
	}
}

// endScheduling precedes a wait for a change or another server.
func (s *workSlot) endScheduling() {
	if s.releaseSlot(); s.scheduler != nil {
		s.scheduler = nil
		s.removeRequest()
	}
}

// startScheduling waits for a slot if the route needs one.
func (e *exchange) startScheduling() error {
	if e.principal == nil || !slices.Contains(scheduledPatterns, e.route.Pattern) {
		return nil
	}
	return e.joinScheduler(e.principal.Name, !e.principal.Admin && e.scope == nil)
}

// wokenFeedSuffix names a credential's second scheduler. No name has a slash.
const wokenFeedSuffix = "/feeds"

// resumeScheduling follows the wait of a feed. One change may wake thousands of a credential's feeds, which
// have a scheduler of their own: they neither wait for its queries nor count against MaxScheduledRequests.
func (e *exchange) resumeScheduling() error {
	if e.principal == nil {
		return nil
	}
	return e.joinScheduler(e.principal.Name+wokenFeedSuffix, false)
}

func (e *exchange) joinScheduler(name string, isLimited bool) error {
	schedulers := &e.server.schedulers
	own := schedulers.addRequest(name, isLimited)
	if own == nil {
		e.writer.Header().Set("Retry-After", "1")
		return newError(http.StatusTooManyRequests, "too_many_requests", "%q has %d queries, listings and bulk requests in progress, which is the limit.", name, MaxScheduledRequests)
	}
	e.workSlot = workSlot{scheduler: own, ctx: e.request.Context(), startTime: time.Now(), removeRequest: func() { schedulers.removeRequest(name) }}
	if e.acquireSlot() != nil {
		return errClientGone
	}
	return nil
}
