package httpapi

import (
	"context"
	"time"
)

const (
	// quorumTimeout bounds the wait of a write with `w` above 1.
	quorumTimeout = 5 * time.Second
	// maxQuorum is the number of hubs whose copies a node can confirm.
	maxQuorum = 2
)

func (h *documentWriter) needsQuorum() bool { return h.getIntegerParameter("w", 1) > 1 }

// waitForQuorum follows the write of ids, and reports whether the copies that `w` asks for are known to exist.
// If not, the status is 202, as in CouchDB. No failure of the wait is an error, because the write is stored.
func (h *documentWriter) waitForQuorum(ids ...string) bool {
	if !h.needsQuorum() {
		return true
	}
	ctx, cancel := context.WithTimeout(h.request.Context(), quorumTimeout)
	defer cancel()
	h.endScheduling()
	return h.server.node.WaitUntilReplicated(ctx, h.handle.Database(), ids...) == nil && h.getIntegerParameter("w", 1) <= maxQuorum
}
