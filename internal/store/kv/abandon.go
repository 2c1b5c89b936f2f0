package kv

import (
	"errors"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// isCalledBy reports whether the name of a function on the stack ends with suffix.
func isCalledBy(suffix string) bool {
	callers := make([]uintptr, 64)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		if strings.HasSuffix(frame.Function, suffix) {
			return true
		}
	}
	return false
}

// wouldPebblePanic tells whether the calling goroutine must not return a read error.
//
// Pebble 2.1 panics if a compaction meets a read error between two versions of one key
// (internal/compact/iterator.go). That goroutine is Pebble's, so nothing can recover it and the
// process would exit. TestUnreadableTableDuringCompaction detects a Pebble version in which the name has changed.
func wouldPebblePanic() bool { return isCalledBy("/internal/compact.(*Iter).nextInStripe") }

// parkIfPebbleWouldPanic is called on the goroutine that just failed to read a table. It parks that permanently if
// wouldPebblePanic, and abandons the engine: its directory is frozen, and its memtables are leaked.
func (e *Engine) parkIfPebbleWouldPanic(err error) {
	if wouldPebblePanic() {
		// The repair either removes the cause or leaves the store read-only, so the leak does not repeat.
		e.options.RequestRepair()
		e.options.Counters.AlarmCount.Add(1)
		e.Failure.Set(ClassifyError(err))
		e.abandoned.Set(err)
		select {}
	}
}

// A compaction that cannot fail waits up to maxDescriptorWait for a file descriptor.
const descriptorRetryDelay, maxDescriptorWait = 50 * time.Millisecond, time.Minute

// openExisting outlasts a shortage of descriptors if wouldPebblePanic. It fails the engine first, which frees some.
func (fs *failStopFS) openExisting(name string, options ...vfs.OpenOption) (vfs.File, error) {
	for waitTime := time.Duration(0); ; waitTime += descriptorRetryDelay {
		file, err := fs.FS.Open(name, options...)
		if isShortage := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); !isShortage || waitTime >= maxDescriptorWait || !wouldPebblePanic() {
			return file, err
		}
		fs.failure.Set(ClassifyError(err))
		time.Sleep(descriptorRetryDelay)
	}
}

// closeTables closes the tables that an abandoned instance has open, whose space is not freed before.
func (fs *failStopFS) closeTables() {
	for file := range fs.openTables.Range {
		_ = file.(*failStopFile).Close() //nolint:forcetypeassert // Nothing else is stored.
	}
}

// closePebble closes the instance or, if it is abandoned, releases its tables, its block cache and its directory lock.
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
		e.fs.closeTables()
		e.ClearBlockCache(0)
		return e.fs.directoryLock.Close()
	}
}
