package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/bubbletest"
)

func TestCombinerRunsInOrderAndBoundsTheWorkOfOneCaller(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var c combiner
		var callers sync.WaitGroup
		var order []int
		start, returnSeconds := time.Now(), make([]float64, 5)
		for index := range returnSeconds {
			callers.Go(func() {
				c.run(maxCombinedCost/3, func() {
					order = append(order, index)
					time.Sleep(time.Second)
				})
				returnSeconds[index] = time.Since(start).Seconds()
			})
			synctest.Wait()
		}
		callers.Wait()
		requireEqual(t, "order", order, []int{0, 1, 2, 3, 4})
		requireEqual(t, "return times", returnSeconds, []float64{3, 2, 3, 5, 5})
		requireEqual(t, "isRunning", c.isRunning, false)
	})
}
