package httpapi

import (
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/auth"
)

var fleetCredentialPaths = []string{auth.RenewalPath, auth.StatementsPath, auth.PasswordCheckPath}

// checkDetached keeps a detached copy at a server's address from acting as that server. It precedes
// authentication and has its own error name, because a server whose credential is rejected refuses all clients.
func (e *exchange) checkDetached() error {
	if e.server.store.IsDetached() && (e.isSyncSession() || slices.Contains(fleetCredentialPaths, e.route.Pattern)) {
		return newError(http.StatusForbidden, "detached", "This node was restored with --detach, and does not sync.")
	}
	return nil
}
