package stack

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// A compiler that removed the unused frame would make Reserve do nothing.
func TestReserveGrowsTheStack(t *testing.T) {
	const goroutineCount = 1000
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection shrinks stacks.
	reserved := make(chan struct{})
	for range goroutineCount {
		go func() {
			Reserve()
			reserved <- struct{}{}
			<-t.Context().Done()
		}()
		<-reserved
	}
	var statistics runtime.MemStats
	if runtime.ReadMemStats(&statistics); statistics.StackInuse < goroutineCount*frameBytes {
		t.Errorf("%d goroutines have %d bytes of stack, expected at least %d each", goroutineCount, statistics.StackInuse, frameBytes)
	}
}
