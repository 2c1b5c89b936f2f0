package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

// A statementExchange gives one server of the link of authDatabase the statements that it lacks.
type statementExchange struct {
	client   auth.ExchangeClient
	requests chan struct{}
	// hasSession tells that the latest session was with an unrevoked hub, which accepted this node's credential.
	hasSession atomic.Bool
}

// requestExchange follows the Hello of the hub at serverURL, or a refusal by either side. It does nothing for other databases.
func (l *link) requestExchange(serverURL string, hasSession bool) {
	if exchange := l.exchanges[serverURL]; exchange != nil {
		exchange.hasSession.Store(hasSession)
		notify.Send(exchange.requests)
	}
}

// requestPasswordExchanges is the observer of auth.Authenticator.ObservePasswordChanges.
func (n *Node) requestPasswordExchanges() {
	if l := n.getLink(authDatabase); l != nil && n.options.Role == RoleHub && !l.isManual() {
		for _, serverURL := range slices.Concat(l.settings.Upstreams, l.settings.Peers) {
			notify.Send(l.exchanges[serverURL].requests)
		}
	}
}

func (l *link) runExchanges(serverURL string) {
	var retry <-chan time.Time
	exchange, delays := l.exchanges[serverURL], backoff.Backoff{Min: restartDelay, Max: maxServerBackoff}
	for delay := restartDelay; ; delay = delays.Double(delay) {
		select {
		case <-exchange.requests:
			delay = restartDelay
		case <-retry:
		case <-l.lifetime.Done():
			return
		}
		scope := auth.ScopeRevocations
		if exchange.hasSession.Load() {
			scope = auth.ScopeAll
		}
		if retry = time.After(delay); l.node.authenticator.Load() == nil {
			continue // Links start before it is set.
		}
		err := l.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error { return l.exchangeStatements(ctx, serverURL, scope) })
		// The next refusal repeats an exchange without a session.
		if err == nil || replicate.IsRefusal(err) || l.isManual() || scope != auth.ScopeAll {
			retry = nil
		} else if delay == restartDelay && l.lifetime.Err() == nil && !errors.Is(err, auth.ErrHubCatchingUp) {
			l.node.logger.Warn("cannot compare statements with the hub", "error", err)
		}
	}
}

// exchangeStatements requires the node's authenticator.
func (l *link) exchangeStatements(ctx context.Context, hubURL string, scope auth.Scope) error {
	exchange, call := cmp.Or(l.exchanges[hubURL], &statementExchange{}), auth.NewExchangeCall(l.bindAuthority(ctx), l.node.httpClient.Client, hubURL, buildTokenHeader(l.getToken()))
	return exchange.client.SendStatements(l.node.authenticator.Load(), call, scope, l.node.GetStatementTrust())
}

// GetStatementTrust tells whose statements this hub accepts now from a sender without a valid credential.
func (n *Node) GetStatementTrust() auth.Trust {
	switch verdict := n.GetVerdict(authDatabase); {
	case verdict.Credentials == readiness.AdmitKnown:
		return auth.TrustNone
	case verdict.Documents.AwaitsCatchUp(), verdict.Credentials == readiness.AdmitDepots:
		return auth.TrustOwn
	}
	return auth.TrustPinned
}

// ForwardPasswordCheck is that of auth.Options. It asks the servers from which this node gets its revocations.
func (n *Node) ForwardPasswordCheck(ctx context.Context, check auth.PasswordCheck) (isValid bool, err error) {
	l := n.getLink(authDatabase)
	if l == nil {
		return false, ErrNoLink
	}
	err = l.callServers(ctx, func(ctx context.Context, serverURL string) (err error) {
		l.mutex.Lock()
		isConnected := slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return group.urls[0] == serverURL && group.connected })
		l.mutex.Unlock()
		if !isConnected && !l.isManual() {
			return fmt.Errorf("no session shows that %s is unrevoked", remote.RedactURL(serverURL))
		}
		isValid, err = auth.RequestPasswordCheck(ctx, n.httpClient.Client, serverURL, buildTokenHeader(l.getToken()), check)
		return err
	})
	return isValid, err
}

// CheckDepotReports lets a restored hub serve once every depot has returned its revocations.
func (n *Node) CheckDepotReports() {
	g, authenticator := n.gates.getGates()[authDatabase], n.authenticator.Load()
	if g == nil || g.verdict.Load().Credentials != readiness.AdmitDepots {
		return
	}
	if authenticator == nil { // SetAuthenticator checks again.
		if !auth.MayHaveDepot(g.database) {
			g.reportEvent(readiness.DepotsReported{})
		}
		return
	}
	if isWaiting, err := authenticator.HasUnreportedDepot(); err == nil && !isWaiting {
		g.reportEvent(readiness.DepotsReported{})
	} else if err != nil || authenticator.HasReportedDepot() {
		g.reportEvent(readiness.DepotReported{}) // An unreadable credential must not prolong the wait for ever.
	}
}

// CheckWitnessed fails while a database awaits a witness, which would first return the revocations that this hub's disk lacks.
func (n *Node) CheckWitnessed() error {
	for name, g := range n.gates.getGates() {
		if verdict := g.verdict.Load(); verdict.AwaitsWitness {
			return newNotReadyError(name, verdict)
		}
	}
	return nil
}
