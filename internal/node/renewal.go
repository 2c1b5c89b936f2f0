package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// A renewed token is stored beside the link, not in it. The configured token still identifies
// the credential, so a new credential takes effect at once.
const renewedTokenKey = store.RenewedTokenKey

const (
	renewalTimeout = 10 * time.Second
	// maxRenewalInterval also bounds the delay after a suspension, during which timers stop.
	maxRenewalInterval = time.Hour
	minRenewalInterval = time.Second
)

// getTokenOwner returns the link that renews the token of l, or nil if that was removed.
func (l *link) getTokenOwner() *link {
	if l.settings.tokenOwner != "" {
		return l.node.getLink(l.settings.tokenOwner)
	}
	return l
}

// getTokenDatabase returns the database whose configured link has the token of l.
func (l *link) getTokenDatabase() string {
	if l.settings.Database == authDatabase {
		return cmp.Or(l.settings.tokenOwner, l.node.store.ShardLayout().Database)
	}
	return l.settings.Database
}

// getToken returns the latest token of the link's credential.
func (l *link) getToken() string {
	if owner := l.getTokenOwner(); owner != nil && l.settings.Token != "" {
		if stored, err := owner.database.GetMetadata(renewedTokenKey); err == nil && stored != nil && auth.IsRenewalOf(string(stored), l.settings.Token) {
			return string(stored)
		}
	}
	return l.settings.Token
}

// runRenewals keeps the token of a continuous link fresh. It checks on every connection, because
// a device may be online only briefly, and periodically, because a session may last for months.
func (l *link) runRenewals(connections <-chan struct{}) {
	for {
		renewalTime, isToken := auth.GetRenewalTime(l.getToken())
		if !isToken || l.settings.tokenOwner != "" {
			return
		}
		// Once the renewal is overdue, the interval doubles with each failure.
		interval := min(max(time.Until(renewalTime).Abs(), minRenewalInterval), maxRenewalInterval)
		select {
		case <-time.After(interval):
		case <-connections:
		case <-l.lifetime.Done():
			return
		}
		l.renewTokenIfDue(l.lifetime)
	}
}

// renewTokenIfDue logs a failure and changes nothing: the old token is valid until it expires.
func (l *link) renewTokenIfDue(ctx context.Context) {
	defer l.saveToken()
	token := l.getToken()
	renewalTime, isToken := auth.GetRenewalTime(token)
	if !isToken || l.settings.tokenOwner != "" {
		return
	}
	if l.node.httpClient.Clock.EstimateTime().Before(renewalTime) {
		return
	}
	renewed, err := l.requestRenewal(ctx, token)
	if err != nil {
		if own := l.renewOwnToken(ctx, token, renewalTime); own != "" {
			renewed, err = own, nil
		}
	}
	if err == nil {
		err = l.database.PutMetadata(store.MetadataEntry{Key: renewedTokenKey, Value: []byte(renewed)})
	}
	if err == nil {
		l.node.logger.Info("renewed the token", "database", l.settings.Database)
	} else if ctx.Err() == nil && !errors.Is(err, ErrOffline) {
		l.node.logger.Warn("the token is due for renewal, which failed", "database", l.settings.Database, "error", err)
	}
}

// renewOwnToken lets a hub sign its own renewal in the second half of the lifetime of token, or
// returns "". A peer that is back from a longer outage would otherwise reject it, and this hub
// would then refuse every client.
func (l *link) renewOwnToken(ctx context.Context, token string, renewalTime time.Time) string {
	authenticator := l.node.authenticator.Load()
	if authenticator == nil || l.node.options.Role != RoleHub || len(l.settings.Peers) == 0 || time.Since(renewalTime) < renewalTime.Sub(auth.GetIssueTime(token))/2 {
		return ""
	}
	issued, _ := authenticator.RenewOwnToken(ctx, token)
	return issued.Token
}

// requestPeerTokenRenewals checks the tokens of a hub's peer links at once. Such a token has aged without
// a renewal if the hub was stopped, or had no peer.
func (n *Node) requestPeerTokenRenewals() {
	for _, l := range n.listLinks() {
		if len(l.settings.Peers) > 0 {
			notify.Send(l.connections)
		}
	}
}

// saveToken runs after every check for a renewal, so it repeats an attempt that failed or crashed.
func (l *link) saveToken() {
	save := l.node.options.SaveToken
	if token := l.getToken(); save != nil && token != l.settings.Token {
		if err := save(l.getTokenDatabase(), token); err != nil {
			l.node.logger.Warn("the renewed token is only in the data directory, and is lost with it", "database", l.settings.Database, "error", err)
		}
	}
}

func (l *link) requestRenewal(ctx context.Context, token string) (renewed string, err error) {
	err = l.callServers(ctx, func(ctx context.Context, serverURL string) (err error) {
		renewed, err = auth.RequestRenewal(ctx, l.node.httpClient.Client, serverURL, token)
		return err
	})
	return renewed, err
}

// callServers runs call for the link's unrevoked servers in order, until it succeeds.
func (l *link) callServers(ctx context.Context, call func(ctx context.Context, serverURL string) error) error {
	return l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error {
		var failures []error
		for _, serverURL := range l.listServerURLs() {
			if l.node.isServerRevoked(serverURL) {
				failures = append(failures, fmt.Errorf("the credential of %s %w", remote.RedactURL(serverURL), auth.ErrServerRevoked))
				continue
			}
			attempt, cancel := context.WithTimeout(l.bindAuthority(ctx), renewalTimeout)
			failure := call(attempt, serverURL)
			cancel()
			if failure == nil {
				return nil
			}
			failures = append(failures, failure)
		}
		return errors.Join(failures...)
	})
}

// listServerURLs starts with the server of the latest session, because those before it may not answer.
func (l *link) listServerURLs() []string {
	serverURLs := slices.Concat(l.settings.Upstreams, l.settings.Peers)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := max(0, slices.IndexFunc(serverURLs, func(serverURL string) bool { return remote.RedactURL(serverURL) == l.groups[0].server }))
	return slices.Concat(serverURLs[index:], serverURLs[:index])
}

// ForwardRenewal has the servers from which this node gets its revocations renew the token of
// one of its clients. It is the ForwardRenewal of auth.Options.
func (n *Node) ForwardRenewal(ctx context.Context, token string) (string, error) {
	l := n.getLink(authDatabase)
	if l == nil {
		return "", ErrNoLink
	}
	return l.requestRenewal(ctx, token)
}
