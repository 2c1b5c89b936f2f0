//go:build !linux

package store

import "time"

// ReadBootClockOffset never shows a step on this system.
func ReadBootClockOffset() time.Duration { return 0 }
