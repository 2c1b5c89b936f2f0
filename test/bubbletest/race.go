//go:build race

package bubbletest

import (
	"runtime"
	"sync"
)

// IsRaceBuild tells whether the race detector is on.
const IsRaceBuild = true

var (
	mutex                  sync.Mutex
	bubbleCount            int
	previousProcessorCount int
)

// limitProcessors sets GOMAXPROCS to 1 until every caller has called restore.
func limitProcessors() (restore func()) {
	mutex.Lock()
	defer mutex.Unlock()
	bubbleCount++
	if bubbleCount == 1 {
		previousProcessorCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		bubbleCount--
		if bubbleCount == 0 {
			runtime.GOMAXPROCS(previousProcessorCount)
		}
	}
}
