package node

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// historyExpiryInterval is also the delay of the first expiry after a start.
const historyExpiryInterval = 10 * time.Minute

func (n *Node) startHistoryTasks() {
	n.store.SetMergeAuthority(n.findMergeAccess)
	n.supervisor.Go(n.runHistoryTasks)
}

// runHistoryTasks performs the automatic merges that no catch-up does, expires history records, and follows the policies.
func (n *Node) runHistoryTasks() {
	lifetime, expiry := n.supervisor.Lifetime(), time.NewTicker(historyExpiryInterval)
	defer expiry.Stop()
	for isExpiryDue := false; ; {
		var nextTime time.Time
		for _, name := range n.store.DatabaseNames() {
			database, err := n.store.Database(name)
			dueTime := time.Now().Add(store.MergeDelay)
			if err == nil {
				dueTime = n.runDatabaseHistoryTasks(database, isExpiryDue)
			}
			if nextTime.IsZero() || !dueTime.IsZero() && dueTime.Before(nextTime) {
				nextTime = dueTime
			}
		}
		var due <-chan time.Time
		if isExpiryDue = false; !nextTime.IsZero() {
			const minDelay = 100 * time.Millisecond // Merges that are due close together share an fsync.
			due = time.After(max(time.Until(nextTime), minDelay))
		}
		select {
		case <-n.store.MergeSignals():
		case <-n.store.PolicySignals():
			n.endSessionsOfFormerPolicy()
		case <-due:
		case <-expiry.C:
			isExpiryDue = true
		case <-lifetime.Done():
			return
		}
	}
}

// runDatabaseHistoryTasks returns the time of the next merge, or zero.
func (n *Node) runDatabaseHistoryTasks(database *store.Database, isExpiryDue bool) time.Time {
	lifetime := n.supervisor.Lifetime()
	dueTime, err := database.MergeDueConflicts(lifetime)
	if err != nil && lifetime.Err() == nil {
		n.logger.Warn("cannot merge conflicts", "database", database.Name(), "error", err)
	}
	if isExpiryDue {
		if err := database.ExpireHistory(lifetime); err != nil && lifetime.Err() == nil {
			n.logger.Warn("cannot delete expired history", "database", database.Name(), "error", err)
		}
	}
	return dueTime
}

// endSessionsOfFormerPolicy makes each client reconnect that was told wrongly whether this node keeps history.
func (n *Node) endSessionsOfFormerPolicy() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for session := range n.sessions {
		if session.announcesHistory != session.handle.Database().KeepsHistory() {
			session.cancel(errReconnect)
		}
	}
}

// findMergeAccess implements store.MergeAuthority. A depot merges only what its own credential may upload.
// It does not know the grants of a password, and so leaves every merge to the hubs.
func (n *Node) findMergeAccess(database *store.Database) (store.Access, bool) {
	if n.CheckReady(database.Name()) != nil || n.GetVerdict(database.Name()).Documents == readiness.ServeHeld {
		return store.Access{}, false
	}
	l, authenticator := n.getLink(database.Name()), n.authenticator.Load()
	if n.options.Role == RoleHub || l == nil || l.getToken() == "" && authenticator == nil {
		return store.FullAccess, true
	} else if authenticator == nil {
		return store.Access{}, false
	}
	principal, err := authenticator.VerifyToken(l.getToken())
	if err != nil {
		return store.Access{}, false
	}
	return principal.Access(database.LogicalName())
}

// AskUpstream decodes into reply what the first server of the database's link that knows id answers to GET /{db}/{endpoint}/{id}.
func (n *Node) AskUpstream(ctx context.Context, databaseName, endpoint, id string, query url.Values, reply any) error {
	const maxReplyBytes = 128 << 20 // A server stops a page at 32 MiB of bodies.
	l := n.getLink(databaseName)
	if l == nil {
		return ErrNoLink
	}
	path := "/" + remote.EscapeSegment(databaseName) + "/" + endpoint + "/" + remote.EscapeSegment(id) + "?" + query.Encode()
	return l.callServers(ctx, func(ctx context.Context, serverURL string) error {
		err := auth.CallServer(ctx, n.httpClient.Client, http.MethodGet, serverURL, path, buildTokenHeader(l.getToken()), nil, reply, maxReplyBytes)
		if remote.GetStatusCode(err) == http.StatusNotFound {
			return fmt.Errorf("%w on %s", store.ErrNotFound, remote.RedactURL(serverURL))
		}
		return err
	})
}
