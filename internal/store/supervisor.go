package store

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/store/kv"
)

// Bounds of the delay between attempts to reopen the engine for writing.
const (
	minReopenDelay = 100 * time.Millisecond
	maxReopenDelay = 5 * time.Second
)

var reopenBackoff = backoff.Backoff{Min: minReopenDelay, Max: maxReopenDelay}

// repairRetryDelay is long because a repair copies the whole store and interrupts reads.
const repairRetryDelay = 10 * time.Minute

// superviseEngine replaces a failed, read-only or missing engine until the Store is closed.
// Reopening is crash recovery: it draws new writer ids and epochs, and closes every Database.
func (s *Store) superviseEngine() {
	defer close(s.closed)
	delay, lastReopen := minReopenDelay, time.Time{}
	for {
		g := s.current.Load()
		var failed <-chan struct{}
		var retry <-chan time.Time
		if g.engine != nil {
			failed = g.engine.Failure.Done()
		}
		if g.engine == nil || g.engine.ReadOnlyCause != nil {
			retry = time.After(delay)
			if g.engine != nil && s.needsRepair.Load() {
				retry = time.After(repairRetryDelay)
			}
		}
		var cause error
		select {
		case <-s.closing.Done():
			err := s.replaceEngine(ErrClosed, 0)
			s.collectors.Wait()
			s.closeBlobs()
			s.RecordDamage() // saves an alarm that was raised on a full disk
			s.closeError = errors.Join(err, s.directoryLock.Close())
			return
		case <-failed:
			cause = g.engine.Failure.Err()
			s.hasRunOutOfSpace.Store(errors.Is(cause, ErrDiskFull))
			s.options.Logger.Error("storage failed; reopening", "error", cause.Error())
		case <-retry:
			if g.engine != nil && !g.engine.hasGainedSpace() {
				continue
			}
			cause = errors.New("reopening for writes")
		}
		// An engine that fails right after it opened must not be reopened in a tight loop.
		var pause time.Duration
		if time.Since(lastReopen) > 2*maxReopenDelay {
			delay = minReopenDelay
		} else {
			delay = reopenBackoff.Double(delay)
			if retry == nil {
				pause = minReopenDelay
			}
		}
		if !errors.Is(cause, ErrUnavailable) {
			cause = fmt.Errorf("%w: %w", ErrUnavailable, cause)
		}
		_ = s.replaceEngine(cause, pause) // closing a failed engine only repeats cause
		lastReopen = time.Now()
	}
}

// replaceEngine closes the engine and, unless cause is ErrClosed, opens another after pause.
// It returns the error from closing.
func (s *Store) replaceEngine(cause error, pause time.Duration) error {
	s.catalogSemaphore <- struct{}{}
	defer func() { <-s.catalogSemaphore }()

	old := s.current.Load()
	var closeError error
	if old.engine != nil {
		old.engine.Closing.Set(cause)
		for _, d := range old.databases {
			d.closed.Set(cause)
		}
		closeError = old.engine.Close(cause)
	}
	next := &catalogSnapshot{err: cause, uuid: old.uuid, databases: old.databases}
	if !errors.Is(cause, ErrClosed) {
		time.Sleep(pause)
		s.metrics.reopenCount.Add(1)
		if opened, err := s.openCatalogSnapshot(); err == nil {
			next = opened
		} else {
			s.options.Logger.Error("reopening storage failed", "error", err.Error())
			next.err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	s.current.Store(next)
	return closeError
}

// repairAndLoad opens the engine for writing, once its files are known to be complete.
func (s *Store) repairAndLoad() (*catalogSnapshot, error) {
	if err := s.finishRepair(); err != nil {
		return nil, err
	}
	if err := s.repairFiles(); err != nil {
		return nil, err
	}
	g, err := s.loadCatalogSnapshot(nil)
	if errors.Is(err, ErrDiskFull) && s.removeObsoleteFiles(err) {
		g, err = s.loadCatalogSnapshot(nil)
	}
	if errors.Is(err, ErrDiskFull) && s.ballast.release() {
		g, err = s.loadCatalogSnapshot(nil)
	}
	if errors.Is(err, ErrCorruption) {
		s.needsRepair.Store(true)
		return nil, fmt.Errorf("%w: %w", errDamagedTable, err)
	}
	return g, err
}

// openCatalogSnapshot opens the engine for writing, after a repair if one is needed.
// If the disk is full or the repair of a table fails, it opens the engine for reading.
func (s *Store) openCatalogSnapshot() (*catalogSnapshot, error) {
	verifiesTables := s.needsRepair.Load()
	g, err := s.repairAndLoad()
	// Loading reads tables, so it may be what finds the damage.
	if g == nil && !verifiesTables && s.needsRepair.Load() {
		g, err = s.repairAndLoad()
	}
	if isFull := errors.Is(err, ErrDiskFull) && !errors.Is(err, ErrCorruption); !isFull && !errors.Is(err, errDamagedTable) {
		return g, err
	}
	s.options.Logger.Error("opening storage read-only", "error", err.Error())
	if syncError := s.syncLogs(); syncError != nil {
		return nil, errors.Join(err, syncError)
	}
	g, readError := s.loadCatalogSnapshot(err)
	if readError != nil {
		return nil, errors.Join(err, readError)
	}
	return g, nil
}

// syncLogs makes Pebble's logs and manifest durable. A read-only engine replays them without writing
// anything, and must not show commits that a power loss would undo.
func (s *Store) syncLogs() error {
	names, err := s.options.FS.List(s.joinPath(engineDirectoryName))
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") && !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		file, err := s.options.FS.OpenReadWrite(s.joinPath(engineDirectoryName, name), "pebble-wal")
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// getCatalogSnapshot returns the current catalog snapshot. While the engine is being replaced, it waits,
// unless the replacement waits for a stalled disk.
func (s *Store) getCatalogSnapshot() (*catalogSnapshot, error) {
	g := s.current.Load()
	if g.isStalled() {
		return g, kv.ErrStalled
	}
	if g.engine != nil && g.engine.Closing.Err() != nil {
		s.catalogSemaphore <- struct{}{}
		g = s.current.Load()
		<-s.catalogSemaphore
	}
	return g, g.err
}

func (g *catalogSnapshot) isStalled() bool {
	return g.engine != nil && errors.Is(g.engine.Failure.Err(), kv.ErrStalled)
}

// CheckAvailable fails while the disk is stalled, and while the engine is being replaced or cannot be opened. It does not wait.
func (s *Store) CheckAvailable() error {
	g := s.current.Load()
	if err := g.checkOpened(); err != nil {
		return err
	}
	return g.engine.Closing.Err()
}

func (g *catalogSnapshot) checkOpened() error {
	if g.isStalled() {
		return kv.ErrStalled
	}
	return g.err
}

// RetryAfterReopen calls operation, and calls it again with the next engine if it failed together with
// the current one. Start-up steps need it, because they may be the first to read a damaged block.
func (s *Store) RetryAfterReopen(operation func() error) error {
	const maxAttemptCount = 4
	for attemptCount := 1; ; attemptCount++ {
		g := s.current.Load()
		err := operation()
		if err == nil || g.engine == nil || g.engine.Failure.Err() == nil || attemptCount == maxAttemptCount {
			return err
		}
		<-g.engine.Closing.Done() // getCatalogSnapshot now waits for the next engine
	}
}
