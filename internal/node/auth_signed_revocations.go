package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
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

// checkPeerDelivery is the auth.PeerCheck. It asks the links of the other databases whether there are
// peers, because that of authDatabase is absent while it is replaced.
func (n *Node) checkPeerDelivery() (deliveredUntil time.Time, hasPeers bool) {
	l := n.getLink(authDatabase)
	if l == nil || slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return !group.hasDeliveredRecords.Load() }) {
		return time.Time{}, l != nil || len(n.Links()) > 0
	}
	return l.startTime, true
}

// supersedeLostUsers leaves a failure to the next delivery, report or start.
func (n *Node) supersedeLostUsers() {
	if authenticator := n.authenticator.Load(); authenticator != nil {
		if err := authenticator.SupersedeLostUsers(); err != nil && !errors.Is(err, store.ErrClosed) {
			n.logger.Warn("cannot supersede the changes of users that only depots hold", "error", err)
		}
	}
}
