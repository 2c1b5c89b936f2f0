package auth

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

const (
	retryDelay = time.Second
	// signingBatchSize bounds how long signRecordsOfUntrustedSigners delays a revocation.
	signingBatchSize = 512
)

// followChanges applies replicated changes as they arrive, which ends the sessions that they invalidate, and maintains a hub's records.
func (a *Authenticator) followChanges(ctx context.Context) {
	for ctx.Err() == nil {
		database := a.replica.handle.Load().Database()
		watcher := database.Watch(nil)
		for a.replica.refresh() == nil && ctx.Err() == nil && !notify.IsClosed(database.Closed()) {
			var retry <-chan time.Time
			if err := a.maintainRecords(ctx); err != nil {
				a.options.Logger.Debug("cannot maintain the authentication records yet", "error", err)
				retry = time.After(retryDelay)
			}
			select {
			case <-watcher.C:
			case <-a.maintenanceRequests:
			case <-retry:
			case <-database.Closed():
			case <-ctx.Done():
			}
		}
		watcher.Close()
		notify.Sleep(ctx, retryDelay)
	}
}

// maintainRecords establishes what a hub guarantees of DatabaseName, whatever a sync or a repair has done to it. It does nothing on a depot.
func (a *Authenticator) maintainRecords(ctx context.Context) error {
	if a.options.Role != RoleHub {
		return nil
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	err = errors.Join(a.restoreAfterRepair(), a.publishPins(), a.moveAdminPasswordHashes())
	unlock()
	return errors.Join(err, a.signRecordsOfUntrustedSigners(ctx))
}

// restoreAfterRepair rewrites what a repair of the store may have taken from a running hub. It requires writeMutex.
func (a *Authenticator) restoreAfterRepair() error {
	handle := a.replica.handle.Load()
	if handle == a.restoredHandle {
		return nil
	}
	_, err := a.storeStatements(a.replica.listStatementsBeforeRepair())
	if err = errors.Join(err, a.reconcileKeyCopy(), a.prepareSigningKeys()); err == nil {
		a.restoredHandle = handle
	}
	return err
}

// signRecordsOfUntrustedSigners signs the stored statements that no hub would accept back from a depot: those
// of release 0.4.0, and those that a hub wrote before its revocation.
func (a *Authenticator) signRecordsOfUntrustedSigners(ctx context.Context) error {
	signerIDs, pins, trusted := []string{""}, a.replica.listPins(), a.replica.listTrustedIdentities()
	for id := range pins {
		if trusted[id] == nil {
			signerIDs = append(signerIDs, id)
		}
	}
	var recordIDs []string
	if err := a.viewIndex(func(index *statement.Index) {
		recordIDs = index.ListRecordsOfSigners(signerIDs)
	}); err != nil {
		return err
	}
	for ids := range slices.Chunk(recordIDs, signingBatchSize) {
		if err := cmp.Or(a.signRecords(ids), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (a *Authenticator) signRecords(ids []string) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	var batch recordBatch
	for _, id := range ids {
		stored, err := readStatements(a.replica.handle.Load(), id)
		if err != nil {
			return err
		}
		current := statement.SelectCurrent(stored.statements)
		for index := range current {
			current[index] = current[index].Sign(a.replica.identity.Load().privateKey)
		}
		batch.addStatements(stored, current...)
	}
	return a.replica.commit(&batch)
}

// storeStatements stores those of the verified statements that this hub lacks, and returns their number. It requires writeMutex.
func (a *Authenticator) storeStatements(verified []statement.Statement) (storedCount int, err error) {
	byRecordID := map[string][]statement.Statement{}
	for _, s := range verified {
		byRecordID[s.RecordID] = append(byRecordID[s.RecordID], s)
	}
	var batch recordBatch
	for _, id := range slices.Sorted(maps.Keys(byRecordID)) {
		stored, err := readStatements(a.replica.handle.Load(), id)
		if err != nil {
			return 0, err
		}
		added := slices.DeleteFunc(statement.SelectCurrent(byRecordID[id]), func(s statement.Statement) bool { return s.IsCoveredBy(stored.statements) })
		if err := a.keepPasswordHashes(stored, added); err != nil {
			return 0, err
		}
		batch.addStatements(stored, added...)
		storedCount += len(added)
	}
	return storedCount, a.replica.commit(&batch)
}

// statementIndex follows DatabaseName on demand, because reading every credential would delay a server's start.
type statementIndex struct {
	// mutex is a channel because reads wait for fsync, for which a simulated clock must advance.
	mutex           chan struct{}
	handle          *store.Handle
	appliedSequence atomic.Uint64
	index           *statement.Index
}

// viewIndex calls view with an index of every durable statement. An unreadable record counts as absent.
func (a *Authenticator) viewIndex(view func(*statement.Index)) error {
	if err := a.replica.refresh(); err != nil {
		return err
	}
	x := &a.statementIndex
	x.mutex <- struct{}{}
	defer func() { <-x.mutex }()
	if handle := a.replica.handle.Load(); handle != x.handle {
		x.handle, x.index = handle, statement.NewIndex()
		x.appliedSequence.Store(0)
	}
	err := scanChanges(x.handle, &x.appliedSequence, func(ids []string) error {
		for _, id := range ids {
			stored, err := readStatements(x.handle, id)
			if isStoreFailure(err) {
				return err
			}
			x.index.SetRecord(id, stored.statements)
		}
		return nil
	})
	if err == nil {
		view(x.index)
	}
	return err
}
