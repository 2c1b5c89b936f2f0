package bubbletest

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test in place of Run, this crashes a race build.
func TestTimersFireConcurrently(t *testing.T) {
	Run(t, func(*testing.T) {
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		group.Wait()
	})
}
