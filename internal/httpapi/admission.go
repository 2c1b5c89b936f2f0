package httpapi

import (
	"errors"
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

// authenticateIfCurrent replaces the outcome of authenticate with 503 while the system database is
// catching up, because an old disk lacks revocations and an empty one lacks keys. The node's own admin needs
// neither. A hub is admitted only if the two may be waiting for each other.
func (e *exchange) authenticateIfCurrent(authenticate func() (*auth.Principal, error)) (*auth.Principal, error) {
	n := e.server.node
	// Readiness is read before and after authenticate, during which a catch-up may end or begin.
	isStale := n.CheckReady(auth.DatabaseName) != nil
	// An empty server that reaches no upstream or peer serves, but cannot tell an unknown key or user from a valid one.
	isIncomplete := n.AwaitsFirstCredentials()
	principal, err := authenticate()
	if errors.Is(err, auth.ErrNoCredentials) || err == nil && e.server.options.Authenticator.IsNodeAdmin(principal) {
		return principal, err
	}
	isStale = isStale || n.CheckReady(auth.DatabaseName) != nil
	if isStale && err == nil && principal.Role == auth.RoleHub && e.isSyncSession() && n.AwaitsUnreadyHub() {
		return principal, nil
	}
	if isStale || isIncomplete && auth.IsRecordMissing(err) {
		return nil, newError(http.StatusServiceUnavailable, "service_unavailable", "The server is catching up on credentials and revocations.")
	}
	return principal, err
}
