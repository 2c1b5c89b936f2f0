package httpapi

import (
	"errors"
	"net/http"

	"github.com/portmere/coppice/internal/node"
)

// postRollback takes a client's report that the database is older than it has seen it.
func (h *credentialHandler) postRollback() error {
	if err := h.server.node.AcceptRollbackReport(h.handle, h.query); errors.Is(err, node.ErrNotAWitness) {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins report an old disk.")
	} else if err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}
