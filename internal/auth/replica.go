package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

const (
	feedPageSize = 4096
	retryDelay   = time.Second
)

// replica is the in-memory copy of the keys, revocations and users in DatabaseName.
type replica struct {
	source   *store.Store // nil on a tablet, whose replica stays empty
	handle   atomic.Pointer[store.Handle]
	logger   *slog.Logger
	onChange func() // called after a refresh that applied a record

	refreshMutex    sync.Mutex
	appliedSequence atomic.Uint64

	mutex         sync.RWMutex
	keys          map[string]keyRecord
	revokedBefore map[string]int64
	accounts      map[string]*account
}

func newReplica(logger *slog.Logger, onChange func()) *replica {
	return &replica{
		logger: logger, onChange: onChange,
		keys: map[string]keyRecord{}, revokedBefore: map[string]int64{}, accounts: map[string]*account{},
	}
}

func (r *replica) open(source *store.Store) error {
	database, err := source.Database(DatabaseName)
	if errors.Is(err, store.ErrDatabaseNotFound) {
		database, err = source.CreateDatabase(DatabaseName)
	}
	if err != nil {
		return err
	}
	r.source = source
	r.handle.Store(database.WithAccess(store.FullAccess))
	return r.refresh()
}

// followChanges applies replicated changes as they arrive, which ends the sessions that they invalidate.
func (r *replica) followChanges(ctx context.Context) {
	for ctx.Err() == nil {
		database := r.handle.Load().Database()
		watcher := database.Watch(nil)
		for r.refresh() == nil && waitForChange(ctx, database, watcher) {
		}
		watcher.Close()
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
}

func waitForChange(ctx context.Context, database *store.Database, watcher *store.Watcher) bool {
	select {
	case <-watcher.C:
		return true
	case <-database.Closed():
	case <-ctx.Done():
	}
	return false
}

// getOpenHandle replaces the handle if the store has reopened its databases after an I/O failure.
// Everything applied so far was durable, so appliedSequence remains valid.
func (r *replica) getOpenHandle() (*store.Handle, error) {
	handle := r.handle.Load()
	if notify.IsClosed(handle.Database().Closed()) {
		database, err := r.source.Database(DatabaseName)
		if err != nil {
			return nil, err
		}
		handle = database.WithAccess(store.FullAccess)
		r.handle.Store(handle)
	}
	return handle, nil
}

// refresh applies every durable change. Each authentication calls it, so none is
// decided on records older than the database. Without a change it takes no lock.
func (r *replica) refresh() error {
	if r.source == nil {
		return nil
	}
	handle, err := r.getOpenHandle()
	if err != nil {
		return fmt.Errorf("open database %s: %w", DatabaseName, err)
	}
	target := handle.Database().DurableSequence()
	if r.appliedSequence.Load() >= target {
		return nil
	}
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	for r.appliedSequence.Load() < target {
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: r.appliedSequence.Load()}}, Limit: feedPageSize})
		if err != nil {
			return fmt.Errorf("read the changes of %s: %w", DatabaseName, err)
		}
		isChanged := false
		for _, entry := range page.Entries {
			isApplied, err := r.applyRecord(entry.ID)
			if errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrUnavailable) {
				return err // The next refresh reads this page again.
			} else if err != nil {
				r.logger.Error("authentication record is unreadable; the access that depends on it is refused", "error", err)
			}
			isChanged = isChanged || isApplied
		}
		if isChanged {
			r.onChange()
		}
		if page.Complete {
			page.Through = max(page.Through, target)
		}
		r.appliedSequence.Store(page.Through)
	}
	return nil
}

// applyRecord loads one document. An unreadable one fails closed until it is rewritten or repaired.
func (r *replica) applyRecord(id string) (isApplied bool, err error) {
	if keyID, ok := strings.CutPrefix(id, keyPrefix); ok {
		key, err := readRecord[keyRecord](r.handle.Load(), id)
		setEntry(r, r.keys, keyID, key.value, key.exists())
		return true, err
	}
	if name, ok := strings.CutPrefix(id, revocationPrefix); ok {
		revocation, err := readRecord[revocationRecord](r.handle.Load(), id)
		if err != nil {
			revocation.value.EnrolledBefore = math.MaxInt64
		}
		setEntry(r, r.revokedBefore, name, revocation.value.EnrolledBefore, true)
		return true, err
	}
	if name, ok := strings.CutPrefix(id, userPrefix); ok {
		user, err := readRecord[userRecord](r.handle.Load(), id)
		// An unchanged account keeps its sessions and its verified password.
		if current := r.getAccount(name); current == nil || !reflect.DeepEqual(current.record, user.value) {
			setEntry(r, r.accounts, name, newAccount(name, user.value), user.exists() && !user.value.Removed)
		}
		return true, err
	}
	return false, nil
}

func setEntry[V any](r *replica, entries map[string]V, name string, value V, isPresent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isPresent {
		entries[name] = value
	} else {
		delete(entries, name)
	}
}

func (r *replica) getKey(id string) (keyRecord, bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	key, ok := r.keys[id]
	return key, ok
}

func (r *replica) isRevoked(name string, enrolledAt int64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return enrolledAt < r.revokedBefore[name]
}

func (r *replica) getAccount(name string) *account {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.accounts[name]
}
