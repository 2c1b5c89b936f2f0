package httpapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// syncHandler serves sync sessions, links and replications.
type syncHandler struct{ handler }

func (h *syncHandler) acceptSync() error {
	if h.request.Header.Get("Upgrade") == "" {
		return newError(http.StatusUpgradeRequired, "upgrade_required", "GET _sync opens a WebSocket; use POST to run a sync over the link.")
	}
	h.writer.Header().Del("Content-Type")
	if _, isServer := h.principal.Access(auth.DatabaseName); isServer {
		h.writer.Header().Set(transport.CredentialHeader, h.server.node.DescribeCredential())
	}
	version, upstreams := h.principal.GetUpstreams()
	transport.SetAssignedUpstreams(h.writer.Header(), version, upstreams)
	h.status, h.started = http.StatusSwitchingProtocols, true
	conn, err := transport.AcceptWebSocket(h.writer, h.request)
	logger, handle := h.server.options.Logger, h.handle
	logFailure := func(err error) {
		logger.Debug("sync session failed", "database", handle.Database().Name(), "name", handle.Access().Name, "error", err)
	}
	if err != nil {
		logFailure(err) // AcceptWebSocket has responded.
		return nil
	}
	// The node owns the session from here. Returning frees the request, its buffers and the stack of the TLS handshake.
	ctx, cancel := h.bindToAccess(context.Background())
	h.server.node.StartSync(ctx, conn, handle, func(err error) {
		cancel()
		if err != nil {
			logFailure(err)
		}
	})
	return nil
}

type syncResponse struct {
	OK     bool             `json:"ok"`
	Result replicate.Result `json:",embed"`
	Error  string           `json:"error,omitempty"`
	Reason string           `json:"reason,omitempty"`
}

// postSync runs one sync over the database's link. A failure also reports the progress that was made.
func (h *syncHandler) postSync() error {
	result, err := h.server.node.Sync(h.request.Context(), h.databaseName, nil)
	if err != nil {
		failure := classifySyncError(err)
		return h.sendJSON(failure.status, syncResponse{Result: result, Error: failure.kind, Reason: failure.reason})
	}
	return h.sendJSON(http.StatusOK, syncResponse{OK: true, Result: result})
}

// classifySyncError also covers the failures of a remote server, whose text only admins see.
func classifySyncError(err error) *apiError {
	failure := classifyError(err)
	if failure.kind != kindInternalError && !errors.Is(err, store.ErrNotDownloaded) {
		failure.reason = err.Error()
		return &failure
	}
	if errors.Is(err, node.ErrIncomplete) {
		return &apiError{http.StatusBadGateway, "incomplete", err.Error()}
	}
	switch status := remote.GetStatusCode(err); status {
	case http.StatusNotFound:
		return &apiError{status, "not_found", err.Error()}
	case http.StatusUnauthorized:
		return &apiError{status, "unauthorized", err.Error()}
	case http.StatusForbidden:
		return &apiError{status, "forbidden", err.Error()}
	}
	return &apiError{http.StatusBadGateway, "replication_failed", err.Error()}
}

func (h *syncHandler) getSyncStatus() error {
	status, err := h.server.node.SyncStatus(h.databaseName)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, status)
}

func (h *syncHandler) getUploadStatus() error {
	status, err := h.server.node.GetUploadStatus(h.databaseName, h.documentID)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, status)
}
