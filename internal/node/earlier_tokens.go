package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// A restored hub lacks the keys that followed its backup, so it may know the key of an earlier token but not
// that of the latest renewal. A link therefore keeps earlier tokens, and renews the one that is accepted.

const (
	// earlierTokensKey holds the last renewed token of each signing key, newest first.
	earlierTokensKey = "link/earlier-tokens"
	// maxEarlierTokens is the number that can be unexpired, since a token is renewed after a third of its lifetime.
	maxEarlierTokens = 2
)

// A tokenFallback is an earlier token that is used for as long as rejected is the latest.
type tokenFallback struct{ rejected, accepted string }

// encodeEarlierTokens adds token, which has just been renewed, to the stored ones.
func (l *link) encodeEarlierTokens(token string) store.MetadataEntry {
	var earlier []string
	_, _ = l.database.DecodeMetadata(earlierTokensKey, &earlier) // An unreadable list is replaced.
	earlier = slices.Insert(slices.DeleteFunc(earlier, func(other string) bool { return !auth.IsAlternativeOf(other, token) }), 0, token)
	return store.EncodeMetadata(earlierTokensKey, earlier[:min(len(earlier), maxEarlierTokens)])
}

// listAlternativeTokens returns the other tokens of the credential of token, newest first.
func (l *link) listAlternativeTokens(token string) []string {
	var earlier []string
	if owner := l.getTokenOwner(); owner != nil {
		_, _ = owner.database.DecodeMetadata(earlierTokensKey, &earlier) // The server's refusal is then reported.
	}
	candidates := slices.Compact(slices.Concat([]string{l.getLatestToken()}, earlier, []string{l.settings.Token}, l.node.options.EarlierTokens))
	return slices.DeleteFunc(candidates, func(other string) bool { return !auth.IsAlternativeOf(other, token) })
}

// isTokenUndecided tells that the server catches up on credentials, and so does not say whether it lacks the token's key.
// Its catch-up may wait for a session of authDatabase. Other links follow the token that such a session finds.
func (l *link) isTokenUndecided(failure error) bool {
	response, isResponse := errors.AsType[*remote.StatusError](failure)
	return isResponse && response.Kind == "service_unavailable" && l.settings.Database == authDatabase
}

// connectWithAnyToken connects with getToken, and tries the alternatives if the server may refuse it for its key, or refuses it as an earlier one.
func (l *link) connectWithAnyToken(ctx context.Context, serverURL string) (transport.Connection, error) {
	token := l.getToken()
	connection, err := l.node.connect(ctx, serverURL, l.settings.Database, token)
	return transport.Connection{Close: connection.Close, Upgrade: func(ctx context.Context, earlyData transport.EarlyData) (net.Conn, error) {
		conn, refusal := connection.Upgrade(ctx, earlyData)
		if remote.GetStatusCode(refusal) != http.StatusUnauthorized && !l.isTokenUndecided(refusal) {
			return conn, refusal
		}
		latest := l.getLatestToken()
		if token == latest && !auth.IsKeyUnknown(refusal) && !l.isTokenUndecided(refusal) {
			return nil, refusal
		}
		for _, alternative := range l.listAlternativeTokens(token) {
			retry, err := l.node.connect(ctx, serverURL, l.settings.Database, alternative)
			if err == nil {
				conn, err = retry.Upgrade(ctx, earlyData)
			}
			switch {
			case err == nil:
				if owner := l.getTokenOwner(); owner != nil {
					owner.tokenFallback.Store(&tokenFallback{rejected: latest, accepted: alternative})
				}
				return conn, nil
			case l.isTokenUndecided(err):
				refusal = err
			case remote.GetStatusCode(err) != http.StatusUnauthorized:
				return nil, err // It may be valid, so the credential is not known to be rejected.
			}
		}
		return nil, refusal
	}}, err
}
