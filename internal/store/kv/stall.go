package kv

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
)

const (
	// StallTimeout is how long one file operation may take before the engine fails with ErrStalled.
	StallTimeout = 20 * time.Second
	// resumeTimeout is the last part of StallTimeout. It starts anew after a pause of the whole
	// process, so that an operation which the disk has finished meanwhile can return.
	resumeTimeout = time.Second
)

// ErrStalled is the Failure of an engine whose disk has stopped answering. Close waits for the disk.
var ErrStalled = fmt.Errorf("%w: the disk has not answered for %v", ErrUnavailable, StallTimeout)

// watchStall sets failure to ErrStalled unless stop is called within StallTimeout.
func watchStall(failure *notify.Latch) (stop func()) {
	var isStopped atomic.Bool
	timer := time.AfterFunc(StallTimeout-resumeTimeout, func() {
		time.AfterFunc(resumeTimeout, func() {
			if !isStopped.Load() {
				failure.Set(ErrStalled)
			}
		})
	})
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}
