package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// GetVerdict returns what a database may answer. That of auth.DatabaseName covers credentials.
func (n *Node) GetVerdict(name string) *readiness.Verdict {
	g := n.gates.getGates()[name]
	if refusal := n.findReplicaRefusal(name, g); refusal != nil {
		return refusal
	} else if g == nil {
		return &readiness.Ready
	}
	// A repaired database is open before its gate has restarted.
	if notify.IsClosed(g.database.Closed()) {
		if reopened, err := n.store.Database(name); err == nil && reopened.NeedsRecovery() {
			config := readiness.Config{Role: n.options.Role, HoldsCredentials: name == authDatabase, IsRecovering: true, ServerCounts: []int{1}}
			return new(readiness.New(config).Verdict())
		}
		// The next gate would not hear of a session that reports to g.
		verdict := *g.getDatabaseVerdict()
		verdict.AdmitsWitnesses = false
		return &verdict
	}
	return g.getDatabaseVerdict()
}

func newNotReadyError(database string, verdict *readiness.Verdict) error {
	return fmt.Errorf("%w: database %q %s", ErrNotReady, database, verdict.Reason)
}

// CheckReady returns an error that wraps ErrNotReady and gives the reason, if the database waits for
// a catch-up, its own or that of authDatabase. The empty name stands for any database, and
// includes CheckUp.
func (n *Node) CheckReady(database string) error {
	names := []string{authDatabase, database}
	if database == "" {
		if err := n.CheckUp(); err != nil {
			return err
		}
		names, _ = n.listServedDatabases() // CheckUp returns the error.
	}
	for _, name := range names {
		if verdict := n.GetVerdict(name); verdict.Documents.AwaitsCatchUp() {
			return newNotReadyError(name, verdict)
		}
	}
	return nil
}

// CheckComplete fails unless every database that the node serves can list its documents, and its credentials.
func (n *Node) CheckComplete() error {
	names, err := n.listServedDatabases()
	for _, name := range names {
		if err := n.checkListings(name); err != nil {
			return err
		}
	}
	return cmp.Or(err, n.CheckCredentialRecords())
}

// CheckCredentialRecords returns an error that wraps ErrNotReady while the node knows that it may lack users, credentials or revocations.
// It also fails while the store is unavailable.
func (n *Node) CheckCredentialRecords() error {
	if err := n.store.CheckAvailable(); err != nil {
		return err
	}
	if verdict := n.GetVerdict(authDatabase); verdict.LacksCredentialRecords {
		return newNotReadyError(authDatabase, verdict)
	}
	return nil
}

// OpenClientHandle returns the handle for one request of a client. That of a tablet that awaits a catch-up, of a copy and of
// a database with unrecovered documents refuses the answers that could be wrong. On a server that awaits a catch-up, the call fails.
func (n *Node) OpenClientHandle(database *store.Database, access store.Access) (*store.Handle, error) {
	// The unrecovered documents are stored before the verdict changes, and so are read after it.
	handle, verdict := n.addFormerAccess(database.WithAccess(access)), n.GetVerdict(database.Name())
	policy := n.buildUnrecoveredPolicy(database)
	if verdict.Documents == readiness.ServeCurrent || verdict.Documents == readiness.ServeHeld {
		policy.Cause, policy.RefusesAbsence = newNotReadyError(database.Name(), verdict), verdict.RefusesAbsence
		policy.RefusesListings = policy.RefusesListings || verdict.Documents.AwaitsCatchUp()
	}
	if policy.Cause == nil && len(database.GetUpstreamUnrecovered()) > 0 {
		policy.Cause = fmt.Errorf("%w: the upstream of database %q had not recovered this document at the last sync", ErrNotReady, database.Name())
		policy.AreHeldDocumentsCurrent = true
	}
	if policy.Cause != nil {
		handle = handle.WithStaleReadPolicy(policy)
	}
	switch {
	case n.options.Role == RoleTablet:
		return handle, nil
	case verdict.Documents.AwaitsCatchUp():
		// CheckReady names the credentials first, whose wait causes that of the database. It may see a later verdict.
		return handle, cmp.Or(n.CheckReady(database.Name()), newNotReadyError(database.Name(), verdict))
	}
	return handle, n.CheckReady(database.Name())
}

// CheckUp returns an error that wraps ErrNotReady while clients do better to wait or to use another
// server. A tablet that awaits a catch-up is up whenever it reaches no server.
func (n *Node) CheckUp() error {
	if err := n.store.CheckAvailable(); err != nil {
		return err
	}
	names, err := n.listServedDatabases()
	for _, name := range names {
		if verdict := n.GetVerdict(name); !verdict.IsUp {
			return newNotReadyError(name, verdict)
		}
	}
	return err
}

// WatchReadiness returns a channel that is closed when the readiness of any database may have changed.
func (n *Node) WatchReadiness() <-chan struct{} { return n.gates.watchChange() }

// checkListings extends CheckReady to a database that refuses listings because of unrecovered documents.
func (n *Node) checkListings(name string) error {
	if err := n.CheckReady(name); err != nil {
		return err
	}
	// A database that is not open refuses listings with another error.
	if database, err := n.store.Database(name); err == nil {
		if policy := n.buildUnrecoveredPolicy(database); policy.RefusesListings {
			return policy.Cause
		}
	}
	return nil
}

// WaitUntilReady blocks while the listings of database fail with ErrNotReady.
func (n *Node) WaitUntilReady(ctx context.Context, database string) error {
	for {
		changed := n.WatchReadiness()
		err := n.checkListings(database)
		if err == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		case <-n.supervisor.Lifetime().Done():
			return store.ErrClosed
		}
	}
}

// OverrideRecovery makes a database, and with it the credentials, serve although it may be old or empty.
func (n *Node) OverrideRecovery(name string) error {
	err := n.clearRecovery(name)
	if errors.Is(err, store.ErrDatabaseNotFound) {
		return err
	}
	if database, openErr := n.store.Database(name); openErr == nil {
		err = errors.Join(err, n.startAssignGrants(database))
	}
	for _, gated := range []string{name, authDatabase} {
		if g := n.gates.getGates()[gated]; g != nil {
			if g.verdict.Load().AwaitsWitness {
				err = errors.Join(err, n.forgetAbsentWitnesses(g.database))
			}
			err = errors.Join(err, g.applyDatabaseEvent(readiness.Overridden{}))
		}
	}
	return err
}

// clearRecovery deletes the stored marker of a database that will not catch up.
func (n *Node) clearRecovery(name string) error {
	database, err := n.store.Database(name)
	if err != nil {
		return err
	}
	if err := database.SetUpstreamUnrecovered(nil); err != nil {
		return err
	}
	sources, _ := database.UnrecoveredSources()
	if sources == nil && !database.NeedsRecovery() {
		return nil
	}
	n.logger.Warn("serving a database that may be old or empty", "database", name)
	for _, source := range sources {
		err = errors.Join(err, database.RetainUnrecovered(source, nil))
	}
	if database.HasLostData() {
		err = errors.Join(err, n.startAssignGrants(database))
	}
	defer n.gates.announceChange()
	return errors.Join(err, database.MarkRecovered())
}
