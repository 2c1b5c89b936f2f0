package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// signedRevocationTimeout bounds one attempt. The next one continues with what the hub still lacks.
const signedRevocationTimeout = 30 * time.Second

const (
	// acceptedTokensKey holds the last token of each signing key that a hub has accepted, newest first.
	acceptedTokensKey = "link/accepted-tokens"
	maxAcceptedTokens = 4
)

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
			return l.returnWithAnyToken(ctx, authenticator, hubURL)
		})
		if err == nil || replicate.IsRefusal(err) || l.isManual() {
			retry = nil
		}
		if err != nil && delay == restartDelay && l.lifetime.Err() == nil {
			l.node.logger.Warn("cannot compare revocations with the hub", "error", err)
		}
	}
}

// returnWithAnyToken reports to the hub at hubURL. If that may lack the key of the current token, it reports with those
// that a hub has accepted earlier. Such a report returns that key, and revokes the earlier token again.
func (l *link) returnWithAnyToken(ctx context.Context, authenticator *auth.Authenticator, hubURL string) error {
	sendReport := func(token string) error {
		return authenticator.ReturnSignedRevocations(ctx, l.node.httpClient.Client, hubURL, buildTokenHeader(token))
	}
	token := l.getToken()
	err := sendReport(token)
	accepted, isStored := l.listAcceptedTokens(token)
	if err == nil && token != "" && !isStored {
		// After a failure, the next connection stores it.
		_ = l.database.PutMetadata(store.EncodeMetadata(acceptedTokensKey, slices.Insert(accepted[:min(len(accepted), maxAcceptedTokens-1)], 0, token)))
	}
	for index := 0; index < len(accepted) && l.mayLackKey(err); index++ {
		_ = sendReport(accepted[index]) // It fails once the hub has the token's revocation.
		err = sendReport(token)
	}
	return err
}

// listAcceptedTokens returns those with another signing key than that of token, and whether token is stored too.
func (l *link) listAcceptedTokens(token string) (others []string, isStored bool) {
	_, _ = l.database.DecodeMetadata(acceptedTokensKey, &others) // An unreadable list is replaced.
	isStored = slices.Contains(others, token)
	return slices.DeleteFunc(others, func(other string) bool { return auth.HaveSameSigningKey(other, token) }), isStored
}

// mayLackKey includes the answer of a hub that waits for its depots, which must get their reports before it admits clients.
func (l *link) mayLackKey(failure error) bool {
	return auth.IsKeyUnknown(failure) || l.isTokenUndecided(failure)
}

// requestReturnAfterRefusal reports to the hub at hubURL if an earlier token may succeed where a session had failure.
func (l *link) requestReturnAfterRefusal(hubURL string, failure error) {
	if l.signedRevocationTargets == nil || !l.mayLackKey(failure) {
		return
	}
	if earlier, _ := l.listAcceptedTokens(l.getToken()); len(earlier) > 0 {
		l.requestSignedRevocationReturn(hubURL)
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
