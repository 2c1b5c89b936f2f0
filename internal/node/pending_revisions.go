package node

import (
	"context"
	"errors"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/store"
)

// pendingQueryInterval separates two queries about one document, which the upstream may receive later.
const pendingQueryInterval = 10 * time.Minute

// forwardsPendingRevisions reports whether the link has an upstream that may know the documents which this node lacks.
func (l *link) forwardsPendingRevisions() bool {
	return l.node.options.Role == RoleDepot && l.settings.Database != authDatabase && len(l.settings.Upstreams) > 0
}

// queryPendingRevisions is store.Database.QueryPendingRevisions with the link's servers.
func (l *link) queryPendingRevisions(ctx context.Context, deadline time.Time) (hasRemaining bool, err error) {
	hasRemaining, err = l.database.QueryPendingRevisions(ctx, deadline, func(query store.HistoryQuery) (history []string, _ error) {
		err := l.callServers(ctx, func(ctx context.Context, serverURL string) (err error) {
			history, err = auth.RequestHistory(ctx, l.node.httpClient.Client, serverURL, l.settings.Database, buildTokenHeader(l.getToken()), query)
			return err
		})
		return history, err
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrOffline) {
		l.node.logger.Debug("cannot judge pending revisions by the upstream's history", "database", l.settings.Database, "error", err)
	}
	return hasRemaining, err
}

// runPendingQueries serves a continuous link. A manual one queries before each sync.
func (l *link) runPendingQueries() {
	delays := backoff.Backoff{Min: restartDelay, Max: maxServerBackoff}
	for delay := restartDelay; ; {
		var retry <-chan time.Time
		switch hasRemaining, err := l.queryPendingRevisions(l.lifetime, time.Now().Add(-pendingQueryInterval)); {
		case err != nil:
			retry, delay = time.After(delay), delays.Double(delay)
		case hasRemaining:
			retry, delay = time.After(pendingQueryInterval), restartDelay
		}
		select {
		case <-l.database.PendingRevisionSignals():
		case <-retry:
		case <-l.lifetime.Done():
			return
		}
	}
}
