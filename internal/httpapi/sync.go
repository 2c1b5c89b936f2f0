package httpapi

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

func (e *exchange) acceptSync() error {
	if e.request.Header.Get("Upgrade") == "" {
		return newError(http.StatusUpgradeRequired, "upgrade_required", "GET _sync opens a WebSocket; use POST to run a sync over the link.")
	}
	ctx, cancel := e.bindContext()
	defer cancel()
	// The session outlives every buffer and deadline of an ordinary response.
	e.releaseBuffer()
	e.writer.Header().Del("Content-Type")
	e.status, e.started = http.StatusSwitchingProtocols, true
	if err := e.server.node.AcceptSync(ctx, e.writer, e.request, e.handle); err != nil {
		e.server.options.Logger.Debug("sync session failed", "database", e.databaseName, "name", e.access.Name, "error", err)
	}
	return nil
}

type syncResponse struct {
	OK     bool             `json:"ok"`
	Result replicate.Result `json:",embed"`
	Error  string           `json:"error,omitempty"`
	Reason string           `json:"reason,omitempty"`
}

// postSync runs one sync over the database's link. A failure also reports the progress that was made.
func (e *exchange) postSync() error {
	ctx, cancel := e.bindContext()
	defer cancel()
	result, err := e.server.node.Sync(ctx, e.databaseName, nil)
	if err != nil {
		failure := classifySyncError(err)
		return e.sendJSON(failure.status, syncResponse{Result: result, Error: failure.kind, Reason: failure.reason})
	}
	return e.sendJSON(http.StatusOK, syncResponse{OK: true, Result: result})
}

// classifySyncError also covers the failures of a remote server, whose text only admins see.
func classifySyncError(err error) *apiError {
	failure := classifyError(err)
	if failure.kind != kindInternalError {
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

func (e *exchange) getSyncStatus() error {
	status, err := e.server.node.SyncStatus(e.databaseName)
	if err != nil {
		return err
	}
	return e.sendJSON(http.StatusOK, status)
}

// listDevices sends {"total","devices"}, least recently seen first. total counts after the filters.
func (e *exchange) listDevices() error {
	skip, limit := e.getIntegerParameter("skip", 0), e.getIntegerParameter("limit", math.MaxInt)
	minAgeSeconds, prefix := float64(e.getIntegerParameter("older_than", 0)), e.query.Get("prefix")
	listed, err := e.server.node.Devices(e.databaseName)
	if err != nil {
		return err
	}
	listed = slices.DeleteFunc(listed, func(device devices.Device) bool {
		return minAgeSeconds > 0 && time.Since(device.LastContact).Seconds() < minAgeSeconds || !strings.HasPrefix(device.Name, prefix)
	})
	page := listed[min(skip, len(listed)):]
	return e.sendJSON(http.StatusOK, map[string]any{"total": len(listed), "devices": page[:min(limit, len(page))]})
}
