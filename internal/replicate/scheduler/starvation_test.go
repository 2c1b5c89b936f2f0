package scheduler

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyRepeatedlyLateTimersAreStarvation(t *testing.T) {
	repeat := func(duration time.Duration, count int) []time.Duration {
		return slices.Repeat([]time.Duration{duration}, count)
	}
	for name, test := range map[string]struct {
		timers   []time.Duration
		expected time.Duration
	}{
		"timely":    {repeat(21*time.Millisecond, 100), 0},
		"one pause": {slices.Concat(repeat(time.Minute, 1), repeat(probeInterval, 1)), 0},
		"starved":   {repeat(100*time.Millisecond, 20), 2 * time.Second},
		"recovered": {slices.Concat(repeat(100*time.Millisecond, 20), repeat(probeInterval, 20)), 0},
	} {
		var monitor StarvationMonitor
		for _, duration := range test.timers {
			monitor.recordTimer(duration)
		}
		if actual := monitor.MeasureStarvation(); actual != test.expected {
			t.Errorf("%s: MeasureStarvation() = %v, expected %v", name, actual, test.expected)
		}
	}
}
