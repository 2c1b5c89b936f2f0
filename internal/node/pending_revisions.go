package node

import (
	"context"
	"errors"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/store"
)

// maxPendingQueryInterval bounds the time between two queries about one document, which the upstream may receive later.
const maxPendingQueryInterval = 10 * time.Minute

// forwardsPendingRevisions reports whether the link has an upstream that may know the documents which this node lacks.
func (l *link) forwardsPendingRevisions() bool {
	return l.node.options.Role == RoleDepot && l.settings.Database != authDatabase && len(l.settings.Upstreams) > 0
}

// queryPendingRevisions is store.Database.QueryPendingRevisions with the link's servers.
func (l *link) queryPendingRevisions(ctx context.Context, maxInterval time.Duration) (hasRemaining bool, err error) {
	hasRemaining, err = l.database.QueryPendingRevisions(ctx, maxInterval, func(query store.HistoryQuery) (history []string, _ error) {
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
	delays := backoff.Backoff{Min: restartDelay, Max: maxPendingQueryInterval}
	for delay := restartDelay; ; {
		var retry <-chan time.Time
		hasRemaining, err := l.queryPendingRevisions(l.lifetime, maxPendingQueryInterval)
		if err != nil {
			delay = min(delay, maxServerBackoff)
		}
		if hasRemaining || err != nil {
			retry, delay = time.After(delay), delays.Double(delay)
		}
		select {
		case <-l.database.PendingRevisionSignals():
			delay = restartDelay
		case <-retry:
		case <-l.lifetime.Done():
			return
		}
	}
}
