package cli

import (
	"os"
	"strconv"
	"time"
)

const sysmonTimerSlack = 500 * time.Microsecond

// slowSysmon lengthens the sleeps of the Go runtime's monitor thread, which otherwise polls every
// 70 µs through each burst of work and so takes up to a fifth of a hub's processor time. It needs
// CAP_SYS_NICE, and does nothing without it. journal/session-overhead.md has the measurements.
func slowSysmon() {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer directory.Close()
	// Threads are listed in order of creation, and the runtime creates the monitor first.
	if threadIDs, _ := directory.Readdirnames(2); len(threadIDs) == 2 {
		_ = os.WriteFile("/proc/"+threadIDs[1]+"/timerslack_ns", strconv.AppendInt(nil, sysmonTimerSlack.Nanoseconds(), 10), 0)
	}
}
