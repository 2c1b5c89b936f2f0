package node

import (
	"context"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/replicate"
)

// signedRevocationTimeout bounds one attempt. The next one continues with what the hub still lacks.
const signedRevocationTimeout = 30 * time.Second

// requestSignedRevocationReturn replaces a request that has not started.
func (l *link) requestSignedRevocationReturn(hubURL string) {
	for {
		select {
		case l.signedRevocationTargets <- hubURL:
			return
		case <-l.signedRevocationTargets:
		}
	}
}

// runSignedRevocationReturns gives each hub to which a depot connects the revocations that it lacks.
func (l *link) runSignedRevocationReturns() {
	var hubURL string
	var retry <-chan time.Time
	delays := backoff.Backoff{Min: restartDelay, Max: maxServerBackoff}
	for delay := restartDelay; ; delay = delays.Double(delay) {
		select {
		case hubURL = <-l.signedRevocationTargets:
			delay = restartDelay
		case <-retry:
		case <-l.lifetime.Done():
			return
		}
		retry = time.After(delay)
		authenticator := l.node.authenticator.Load()
		if authenticator == nil {
			continue // Links start before it is set.
		}
		err := l.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, signedRevocationTimeout)
			defer cancel()
			return authenticator.ReturnSignedRevocations(ctx, l.node.httpClient.Client, hubURL, buildTokenHeader(l.getToken()))
		})
		if err == nil || replicate.IsRefusal(err) || l.isManual() {
			retry = nil
		}
		if err != nil && delay == restartDelay && l.lifetime.Err() == nil {
			l.node.logger.Warn("cannot compare revocations with the hub", "error", err)
		}
	}
}

// CheckDepotReports lets a restored hub serve once every depot has returned its revocations.
func (n *Node) CheckDepotReports() {
	g, authenticator := n.gates.getGates()[authDatabase], n.authenticator.Load()
	if g == nil || authenticator == nil || g.verdict.Load().Credentials != readiness.AdmitDepots {
		return
	}
	// After an error, the wait ends by its timeout.
	if isWaiting, err := authenticator.HasUnreportedDepot(); err == nil && !isWaiting {
		g.reportEvent(readiness.DepotsReported{})
	}
}
