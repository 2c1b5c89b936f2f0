package httpapi

import (
	"net/http"
	"strconv"

	"github.com/portmere/coppice/internal/auth"
)

// postRollback takes a depot's report that the database is older than it has seen it.
func (h *credentialHandler) postRollback() error {
	if _, isServer := h.principal.Access(auth.DatabaseName); !isServer {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins report an old disk.")
	}
	epochID, err := strconv.ParseUint(h.query.Get("epoch"), 16, 64)
	if err != nil {
		return newBadRequestError("Expected `epoch` as up to 16 hexadecimal digits.")
	}
	if err := h.server.node.AcceptRollbackReport(h.handle.Database(), epochID, h.principal.Name); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}
