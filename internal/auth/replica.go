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
	// onRead is called after a refresh that read any record, also a credential.
	onRead func()

	// refreshMutex is a channel because reads wait for fsync, for which a simulated clock must advance.
	refreshMutex    chan struct{}
	appliedSequence atomic.Uint64

	mutex         sync.RWMutex
	keys          map[string]keyRecord
	revokedBefore map[string]int64
	accounts      map[string]*account
	// signedRevocations overrides the three maps.
	signedRevocations signedRevocationSet
}

func newReplica(logger *slog.Logger, onChange, onRead func()) *replica {
	return &replica{
		logger: logger, onChange: onChange, onRead: onRead, refreshMutex: make(chan struct{}, 1),
		signedRevocations: signedRevocationSet{byRecordID: map[string]SignedRevocation{}},
		keys:              map[string]keyRecord{}, revokedBefore: map[string]int64{}, accounts: map[string]*account{},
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

// followChanges applies replicated changes as they arrive, which ends the sessions that they
// invalidate. After the store has reopened, it calls onReopen until that succeeds.
func (r *replica) followChanges(ctx context.Context, onReopen func() error) {
	followed := r.handle.Load().Database()
	for ctx.Err() == nil {
		database := r.handle.Load().Database()
		watcher := database.Watch(nil)
		for r.refresh() == nil {
			if database != followed && onReopen() == nil {
				followed = database
			}
			if database != followed || !waitForChange(ctx, database, watcher) {
				break
			}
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

// reopenDatabase follows the store to its next engine. A repair may have lost or reverted any record
// and lowered the sequence, so every record is read again. It requires refreshMutex.
func (r *replica) reopenDatabase() error {
	database, err := r.source.Database(DatabaseName)
	if err != nil {
		return err
	}
	var ids []string
	r.mutex.RLock()
	for keyID := range r.keys {
		ids = append(ids, keyPrefix+keyID)
	}
	for name := range r.accounts {
		ids = append(ids, userPrefix+name)
	}
	for name := range r.revokedBefore {
		ids = append(ids, revocationPrefix+name)
	}
	r.mutex.RUnlock()
	handle := database.WithAccess(store.FullAccess)
	if err := r.applyRecords(handle, ids); err != nil {
		return err
	}
	r.appliedSequence.Store(0)
	r.handle.Store(handle)
	return nil
}

// refresh applies every durable change. Each authentication calls it, so none is
// decided on records older than the database. Without a change it takes no lock.
func (r *replica) refresh() error {
	if r.source == nil {
		return nil
	}
	database := r.handle.Load().Database()
	if r.appliedSequence.Load() >= database.DurableSequence() && !notify.IsClosed(database.Closed()) {
		return nil
	}
	r.refreshMutex <- struct{}{}
	defer func() { <-r.refreshMutex }()
	if notify.IsClosed(r.handle.Load().Database().Closed()) {
		if err := r.reopenDatabase(); err != nil {
			return fmt.Errorf("open database %s: %w", DatabaseName, err)
		}
	}
	handle := r.handle.Load()
	for target := handle.Database().DurableSequence(); r.appliedSequence.Load() < target; {
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: r.appliedSequence.Load()}}, Limit: feedPageSize})
		if err != nil {
			return fmt.Errorf("read the changes of %s: %w", DatabaseName, err)
		}
		ids := make([]string, len(page.Entries))
		for index, entry := range page.Entries {
			ids[index] = entry.ID
		}
		if err := r.applyRecords(handle, ids); err != nil {
			return err // The next refresh reads this page again.
		}
		if page.Complete {
			page.Through = max(page.Through, target)
		}
		r.appliedSequence.Store(page.Through)
	}
	return nil
}

func (r *replica) applyRecords(handle *store.Handle, ids []string) error {
	isChanged := false
	for _, id := range ids {
		isApplied, err := r.applyRecord(handle, id)
		if errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrUnavailable) {
			return err
		} else if err != nil {
			r.logger.Error("authentication record is unreadable; the access that depends on it is refused", "error", err)
		}
		isChanged = isChanged || isApplied
	}
	if isChanged {
		r.onChange()
	}
	r.onRead()
	return nil
}

// applyRecord loads one document. An unreadable one fails closed until it is rewritten or repaired.
func (r *replica) applyRecord(handle *store.Handle, id string) (isApplied bool, err error) {
	if strings.HasPrefix(id, signedRevocationPrefix) {
		signedRevocation, err := readRecord[SignedRevocation](handle, id)
		r.signedRevocations.addSignedRevocation(signedRevocation.value)
		return true, err
	}
	if keyID, ok := strings.CutPrefix(id, keyPrefix); ok {
		key, err := readRecord[keyRecord](handle, id)
		setEntry(r, r.keys, keyID, key.value, key.exists())
		return true, err
	}
	if name, ok := strings.CutPrefix(id, revocationPrefix); ok {
		revocation, err := readRecord[revocationRecord](handle, id)
		if err != nil {
			revocation.value.EnrolledBefore = math.MaxInt64
		}
		setEntry(r, r.revokedBefore, name, revocation.value.EnrolledBefore, true)
		return true, err
	}
	if name, ok := strings.CutPrefix(id, userPrefix); ok {
		user, err := readRecord[userRecord](handle, id)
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
	key.Revoked = key.Revoked || r.signedRevocations.getCutoff(keyPrefix+id) > 0
	return key, ok
}

func (r *replica) isRevoked(name string, enrolledAt int64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return enrolledAt < max(r.revokedBefore[name], r.signedRevocations.getCutoff(revocationPrefix+name))
}

func (r *replica) getAccount(name string) *account {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if user := r.accounts[name]; user != nil && r.isUserActive(name, user.record) {
		return user
	}
	return nil
}

// isUserActive is false for a record whose writer had not seen a withdrawal, even if it is later.
func (r *replica) isUserActive(name string, user userRecord) bool {
	cutoff := r.signedRevocations.getCutoff(userPrefix + name)
	return !user.Removed && (cutoff == 0 || user.overriddenAt != cutoff) && len(user.PasswordHash) > 0 && user.getPasswordTime() >= r.signedRevocations.getCutoff(passwordPrefix+name) &&
		max(user.getLastWithdrawal(), user.getPasswordTime()) >= cutoff
}
