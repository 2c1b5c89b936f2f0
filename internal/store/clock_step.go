package store

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A process that is reverted to a memory snapshot would issue its dots and sequences again. It can only see that
// its wall clock is then set forward, and its monotonic clock is not. The engine is reopened after such a step,
// with new writer ids and epochs, so that peers see an old disk.
const maxClockStep, clockCheckInterval = 5 * time.Second, time.Second

var errClockStep = fmt.Errorf("%w: the clock was set forward, as after a return to a memory snapshot", ErrUnavailable)

var processStart = time.Now()

// ReadClockOffset returns how much further the wall clock has advanced than the monotonic one.
func ReadClockOffset() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(processStart.Round(0)) - now.Sub(processStart)
}

type clockWatch struct {
	readOffset func() time.Duration
	// offset is the reading at the latest step.
	offset atomic.Int64
}

// WatchClock makes the store notice steps in readOffset, which is ReadClockOffset except in tests. Call it once.
func (s *Store) WatchClock(readOffset func() time.Duration) {
	watch := &clockWatch{readOffset: readOffset}
	watch.offset.Store(int64(readOffset()))
	s.clock.Store(watch)
	// The engine is thus usually reopened before a write would have to fail.
	go func() {
		for {
			select {
			case <-time.After(clockCheckInterval):
			case <-s.closing.Done():
				return
			}
			if e := s.current.Load().engine; e != nil {
				_ = e.checkClock() // The supervisor handles the failure.
			}
		}
	}()
}

// checkClock fails e after a forward step of the clock.
func (e *engine) checkClock() (err error) {
	watch := e.store.clock.Load()
	if watch == nil {
		return nil
	}
	offset := watch.readOffset()
	step := offset - time.Duration(watch.offset.Load())
	if step > maxClockStep {
		e.store.reseed()
		err = errClockStep
		e.Failure.Set(err)
	}
	if step.Abs() > maxClockStep {
		watch.offset.Store(int64(offset))
	}
	return err
}

// reseed makes the ids differ from those of another run from the same snapshot, also if Options.Random repeats itself.
func (s *Store) reseed() {
	var seed [32]byte
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	_, _ = io.ReadFull(s.options.Random, seed[16:]) // The other two parts suffice.
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(seed[:0], s.random.Uint64()), uint64(time.Now().UnixNano()))
	s.random = rand.NewChaCha8(seed)
}
