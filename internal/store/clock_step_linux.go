package store

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClockOffset is like ReadClockOffset, but a suspension of the machine causes no step.
func ReadBootClockOffset() time.Duration {
	for {
		uptime, now := readUptime(), time.Now()
		// A suspension or a pause between the readings would look like a step.
		if readUptime()-uptime < time.Second {
			return time.Duration(now.UnixNano()) - uptime
		}
	}
}

func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Every kernel that Go supports has this clock.
	return time.Duration(uptime.Nano())
}
