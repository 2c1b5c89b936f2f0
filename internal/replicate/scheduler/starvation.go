package scheduler

import (
	"sync"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// A window of timers is starved if they have taken starvationFactor times too long on average. The longest
	// does not count, so one pause is no starvation.
	starvationFactor = 3
	starvationWindow = 400 * time.Millisecond
)

// A StarvationMonitor tells whether the process gets too little processor time to run a goroutine when it is due.
type StarvationMonitor struct {
	mutex sync.Mutex
	// starvedDuration sums the latest consecutive windows that were starved.
	starvedDuration time.Duration
	// The remaining fields describe the timers of the current window.
	totalDuration, maxDuration time.Duration
	timerCount                 int
}

// Start measures until stop is called.
func (m *StarvationMonitor) Start() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		timer := time.NewTimer(probeInterval)
		for startTime := time.Now(); ; timer.Reset(probeInterval) {
			select {
			case <-timer.C:
				m.recordTimer(time.Since(startTime))
				startTime = time.Now()
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}

// MeasureStarvation returns for how long the process has been starved, or 0.
func (m *StarvationMonitor) MeasureStarvation() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.starvedDuration
}

func (m *StarvationMonitor) recordTimer(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totalDuration, m.maxDuration, m.timerCount = m.totalDuration+duration, max(m.maxDuration, duration), m.timerCount+1
	if m.totalDuration < starvationWindow || m.timerCount < 2 {
		return
	}
	if m.starvedDuration += m.totalDuration; m.totalDuration-m.maxDuration < time.Duration(m.timerCount-1)*starvationFactor*probeInterval {
		m.starvedDuration = 0
	}
	m.totalDuration, m.maxDuration, m.timerCount = 0, 0, 0
}
