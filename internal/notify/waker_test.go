package notify

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestParkedLoopMissesNoWake(t *testing.T) {
	const producerCount, eventCount = 4, 5000
	waker, finished := NewWaker(), make(chan struct{})
	var queuedCount atomic.Int64
	var runLoop func()
	handledCount := int64(0) // The race detector checks that one goroutine at a time runs the loop.
	runLoop = func() {
		for {
			if handledCount += queuedCount.Swap(0); handledCount == producerCount*eventCount {
				close(finished)
				return
			}
			if waker.Park(runLoop) {
				return
			}
		}
	}
	runLoop()
	var producers sync.WaitGroup
	for range producerCount {
		producers.Go(func() {
			for range eventCount {
				queuedCount.Add(1)
				waker.Wake()
			}
		})
	}
	producers.Wait()
	<-finished
}
