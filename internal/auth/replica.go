package auth

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/auth/provider"
	"github.com/portmere/coppice/internal/auth/statement"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

const feedPageSize = 4096

// replica is the in-memory copy of the pins, keys, revocations, groups and users in DatabaseName.
type replica struct {
	source   *store.Store // nil on a tablet, whose replica stays empty
	isDepot  bool
	handle   atomic.Pointer[store.Handle]
	logger   *slog.Logger
	onChange func() // called after a refresh that applied a record
	// onRead is called after a refresh that read any record, also a credential.
	onRead func()
	// onAdminChange is called after a user was applied whose record lacks the password hash.
	onAdminChange func()
	// identity is the identity key of a hub.
	identity atomic.Pointer[signingKey]

	// refreshMutex is a channel because reads wait for fsync, for which a simulated clock must advance.
	refreshMutex    chan struct{}
	appliedSequence atomic.Uint64

	groups groups.Directory

	mutex       sync.RWMutex
	pins        map[string]pinRecord // by record id
	keys        map[string]keyRecord
	revocations map[string]revocationRecord
	accounts    map[string]*account
	providers   map[string]*provider.Verifier
	// userWithdrawals holds userRecord.getLastWithdrawal by name, and cutoffs holds cutoffRecord.Before by target.
	userWithdrawals, cutoffs map[string]int64
	// statements holds, by record id, the signed statements from which the maps were read. statementsBeforeRepair
	// is its value when the store last reopened, and stays in force whatever the repair has lost.
	statements, statementsBeforeRepair map[string][]statement.Statement
}

func newReplica(logger *slog.Logger, onChange, onRead, onAdminChange func()) *replica {
	return &replica{
		logger: logger, onChange: onChange, onRead: onRead, onAdminChange: onAdminChange, refreshMutex: make(chan struct{}, 1),
		pins: map[string]pinRecord{}, keys: map[string]keyRecord{}, revocations: map[string]revocationRecord{}, accounts: map[string]*account{},
		providers:       map[string]*provider.Verifier{},
		userWithdrawals: map[string]int64{}, cutoffs: map[string]int64{}, statements: map[string][]statement.Statement{},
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

// reopenDatabase follows the store to its next engine. A repair may have lost or reverted any record
// and lowered the sequence, so every record is read again. It requires refreshMutex.
func (r *replica) reopenDatabase() error {
	database, err := r.source.Database(DatabaseName)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.statementsBeforeRepair = maps.Clone(r.statements)
	ids := slices.Sorted(maps.Keys(r.statements))
	r.mutex.Unlock()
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
	return scanChanges(handle, &r.appliedSequence, func(ids []string) error { return r.applyRecords(handle, ids) })
}

func (r *replica) applyRecords(handle *store.Handle, ids []string) error {
	isChanged := false
	for _, id := range ids {
		isApplied, err := r.applyRecord(handle, id)
		if isStoreFailure(err) {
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
	switch kind, name, _ := strings.Cut(id, ":"); kind + ":" {
	case pinPrefix:
		pin, err := loadRecord[pinRecord](r, handle, id)
		setEntry(r, r.pins, id, pin.value, pin.exists())
		return true, err
	case policyPrefix:
		return false, r.applyPolicy(handle, name)
	case groupPrefix, memberPrefix:
		return true, r.applyGroup(handle, id, groups.Key{Name: name, IsGroup: kind+":" == groupPrefix})
	case providerPrefix, providerKeysPrefix:
		return true, r.applyProvider(handle, name)
	case cutoffPrefix:
		cutoff, err := loadRecord[cutoffRecord](r, handle, id)
		setEntry(r, r.cutoffs, name, max(cutoff.value.Before, r.cutoffs[name]), true)
		return true, err
	case keyPrefix:
		key, err := loadRecord[keyRecord](r, handle, id)
		key.value.isUnreadable = err != nil
		setEntry(r, r.keys, name, key.value, true)
		return true, err
	case revocationPrefix:
		revocation, err := loadRecord[revocationRecord](r, handle, id)
		if err != nil {
			revocation.value.EnrolledBefore = math.MaxInt64
		}
		setEntry(r, r.revocations, name, revocation.value, true)
		return true, err
	case userPrefix:
		user, err := loadRecord[userRecord](r, handle, id)
		if r.isDepot && err == nil {
			user.value = limitToSigned(user.value, r.statements[id])
		}
		setEntry(r, r.userWithdrawals, name, user.value.getLastWithdrawal(), true)
		// An unchanged account keeps its sessions and its verified password.
		if current := r.accounts[name]; current == nil || !reflect.DeepEqual(current.record, user.value) {
			setEntry(r, r.accounts, name, newAccount(name, user.value), user.exists() && !user.value.Removed)
			if len(user.value.Salt) == 0 && len(user.value.PasswordHash) > 0 {
				r.onAdminChange()
			}
		}
		return true, err
	}
	return false, nil
}

// loadRecord is readRecord for applyRecord. It requires refreshMutex, without which no map of r changes.
func loadRecord[R record[R]](r *replica, handle *store.Handle, id string) (versioned[R], error) {
	stored, err := readRecord[R](handle, id, r.statementsBeforeRepair[id]...)
	signed := r.statements[id]
	if err == nil {
		signed = statement.SelectCurrent(slices.DeleteFunc(slices.Clone(stored.statements), func(s statement.Statement) bool { return s.SignerID == "" }))
	}
	setEntry(r, r.statements, id, signed, true)
	return stored, err
}

func (r *replica) getStatements(recordID string) []statement.Statement {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.statements[recordID]
}

func (r *replica) listStatementsBeforeRepair() []statement.Statement {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Concat(slices.Collect(maps.Values(r.statementsBeforeRepair))...)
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

// getKey also reports the revocation of a key whose public half is not known.
func (r *replica) getKey(id string) (key keyRecord, isKnown bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	key = r.keys[id]
	key.Revoked = key.Revoked || r.cutoffs[keyPrefix+id] > 0
	return key, len(key.PublicKey) == ed25519.PublicKeySize
}

func (r *replica) listKeyIDs() []string {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Sorted(maps.Keys(r.keys))
}

func (r *replica) isRevoked(name string, enrolledAt int64, knownRevocations statement.Version) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.revocations[name].covers(enrolledAt, knownRevocations)
}

func (r *replica) getAccount(name string) *account {
	r.mutex.RLock()
	user := r.accounts[name]
	// A hub that has published a pin signs every user that it holds, so it has lost any other.
	isUnconfirmed := r.isDepot && len(r.pins) > 0 && len(r.statements[userPrefix+name]) == 0
	r.mutex.RUnlock()
	if user != nil && !isUnconfirmed && r.isUserActive(name, user.record) {
		return user
	}
	return nil
}

// listAccounts returns the active users, by name.
func (r *replica) listAccounts() (users []*account) {
	r.mutex.RLock()
	names := slices.Sorted(maps.Keys(r.accounts))
	r.mutex.RUnlock()
	for _, name := range names {
		if user := r.getAccount(name); user != nil {
			users = append(users, user)
		}
	}
	return users
}

// getUserWithdrawal returns the time at which the user last lost a password or a right, or 0.
func (r *replica) getUserWithdrawal(name string) int64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return max(r.userWithdrawals[name], r.cutoffs[userPrefix+name], r.cutoffs[passwordPrefix+name])
}

// isUserActive is false for a record whose writer had not seen a cutoffRecord, even if it is later.
func (r *replica) isUserActive(name string, user userRecord) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	cutoff := r.cutoffs[userPrefix+name]
	return !user.Removed && (cutoff == 0 || user.overriddenAt != cutoff) && len(user.PasswordHash) > 0 && user.getPasswordTime() >= r.cutoffs[passwordPrefix+name] &&
		max(user.getLastWithdrawal(), user.getPasswordTime()) >= cutoff
}
