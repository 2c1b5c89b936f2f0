package store

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// maxCombinedCost bounds the work that one caller does for the others, and so its added latency.
const maxCombinedCost = 2 * maxBatchDocuments

// A combiner runs functions one at a time, in order of arrival. The caller whose function is running
// also runs those that queue up behind it. Unlike with a mutex, no goroutine has to wake between
// two of them, and the data that they share stays in one processor's cache.
type combiner struct {
	mutex     sync.Mutex
	isRunning bool
	queue     []combinedCall
}

type combinedCall struct {
	cost     int
	function func()
	// hasRun receives false if the caller must take over instead.
	hasRun chan bool
}

// run returns after function has run, possibly on another goroutine.
func (c *combiner) run(cost int, function func()) {
	c.mutex.Lock()
	var hasRun chan bool
	if c.isRunning {
		hasRun = make(chan bool, 1)
		c.queue = append(c.queue, combinedCall{cost, function, hasRun})
	}
	c.isRunning = true
	c.mutex.Unlock()
	if hasRun != nil && <-hasRun {
		return
	}
	defer crashOnPanic()
	function()
	for {
		next, found := c.takeNext()
		if !found {
			return
		}
		if cost += next.cost; cost > maxCombinedCost {
			next.hasRun <- false
			return
		}
		next.function()
		next.hasRun <- true
	}
}

func (c *combiner) takeNext() (next combinedCall, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRunning = len(c.queue) > 0; c.isRunning {
		next, c.queue[0], c.queue = c.queue[0], combinedCall{}, c.queue[1:]
	}
	return next, c.isRunning
}

// crashOnPanic keeps a caller such as net/http from recovering, which would leave the queue blocked permanently.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		select {}
	}
}
