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
	// stallStep divides StallTimeout into consecutive timers, so that a pause of the whole process counts as one step.
	stallStep = time.Second
)

// ErrStalled is the Failure of an engine whose disk has stopped answering. Close waits for the disk.
var ErrStalled = fmt.Errorf("%w: the disk has not answered for %v", ErrUnavailable, StallTimeout)

// watchStall sets failure to ErrStalled unless stop is called within StallTimeout.
func watchStall(failure *notify.Latch) (stop func()) {
	var isStopped atomic.Bool
	var checkStall func(elapsed time.Duration)
	checkStall = func(elapsed time.Duration) {
		switch {
		case isStopped.Load():
		case elapsed >= StallTimeout:
			failure.Set(ErrStalled)
		default:
			time.AfterFunc(stallStep, func() { checkStall(elapsed + stallStep) })
		}
	}
	timer := time.AfterFunc(stallStep, func() { checkStall(stallStep) })
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// ProbeLog waits for an fsync of the log, and thus detects a stalled disk without any other commit.
func (e *Engine) ProbeLog() error {
	batch := e.NewBatch()
	defer batch.Close()
	_ = batch.batch.LogData(nil, nil) // fails only on a closed batch
	commitIndex, err := e.Apply(Commit{Batch: batch})
	if err != nil {
		return err
	}
	return e.WaitForCommitIndex(commitIndex)
}
