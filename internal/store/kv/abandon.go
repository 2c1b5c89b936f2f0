package kv

import (
	"errors"
	"runtime"
	"strings"
)

// parkIfPebbleWouldPanic is called on the goroutine that just failed to read a table.
//
// Pebble 2.1 panics if a compaction meets a read error between two versions of one key
// (internal/compact/iterator.go). That goroutine is Pebble's, so nothing can recover it and the
// process would exit. It is parked permanently instead, and the engine is abandoned: its directory is
// frozen, and its memtables and open files are leaked. TestUnreadableTableDuringCompaction
// detects a Pebble version in which the function name below has changed.
func (e *Engine) parkIfPebbleWouldPanic(err error) {
	callers := make([]uintptr, 64)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		if strings.HasSuffix(frame.Function, "/internal/compact.(*Iter).nextInStripe") {
			// The repair either removes the cause or leaves the store read-only, so the leak does not repeat.
			e.options.RequestRepair()
			e.options.Counters.AlarmCount.Add(1)
			e.Failure.Set(ClassifyError(err))
			e.abandoned.Set(err)
			select {}
		}
	}
}

// closePebble closes the instance or, if it is abandoned, only releases its directory lock.
func (e *Engine) closePebble() (err error) {
	defer func() { err = errors.Join(err, ClassifyError(e.recorder.Close())) }()
	if e.db == nil {
		return nil
	}
	closed := make(chan error, 1)
	go func() { closed <- e.db.Close() }()
	select {
	case err := <-closed:
		return ClassifyError(err)
	case <-e.abandoned.Done():
		return e.fs.directoryLock.Close()
	}
}
