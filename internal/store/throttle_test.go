package store

import (
	"context"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// newLoadedThrottle returns a throttle whose store commits once per interval until ctx ends.
func newLoadedThrottle(ctx context.Context, interval time.Duration) *throttle {
	result := &throttle{metrics: new(metrics)}
	go func() {
		for ticks := time.Tick(interval); ; result.metrics.CommitCount.Add(1) {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	}()
	return result
}

// measureStep returns the duration of a step with one second of work, which yields with pacingContext.
func measureStep(t *testing.T, pacingContext context.Context, throttle *throttle) time.Duration {
	start := time.Now()
	require.NoError(t, throttle.RunStep(t.Context(), func() error {
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			throttle.Yield(pacingContext)
		}
		return nil
	}))
	return time.Since(start).Round(time.Second)
}

func TestThrottleSlowsAStepInProportionToTheLoad(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{time.Hour: time.Second, 10 * time.Millisecond: 6 * time.Second, time.Millisecond: 32 * time.Second} {
		bubbletest.Run(t, func(t *testing.T) {
			requireEqual(t, "duration with commits every "+interval.String(), measureStep(t, t.Context(), newLoadedThrottle(t.Context(), interval)), expected)
		})
	}
}

func TestPostponedPausePrecedesTheNextStepUnlessTheStoreIsIdle(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		loadContext, endLoad := context.WithCancel(t.Context())
		throttle := newLoadedThrottle(loadContext, time.Millisecond)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		requireEqual(t, "duration of the first step", measureStep(t, ended, throttle), time.Second)
		requireEqual(t, "duration of the second step", measureStep(t, ended, throttle), 31*time.Second)
		endLoad()
		requireEqual(t, "duration when idle", measureStep(t, t.Context(), throttle) <= 2*time.Second, true)
	})
}
