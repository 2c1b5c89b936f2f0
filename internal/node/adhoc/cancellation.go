package adhoc

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

// A volume snapshot keeps the DirectoryID, and lacks any later cancellation. So a cancellation also leaves
// a local document on each remote endpoint, which a replication looks for before it resumes.

var errCancelledEarlier = errors.New("the replication is suspended because it was cancelled after this copy of the data directory was made; repeat its request or cancel it")

// markerCheckInterval is how often a running replication looks for the marker that a clone of its volume has left.
const markerCheckInterval = 5 * time.Minute

// callMarker sends a request for the marker of r, and reports whether the reply is that document.
func (m *Manager) callMarker(ctx context.Context, r *replication, endpoint Endpoint, method, body string) (isMarker bool, err error) {
	resolved, id := resolvedEndpoint{Endpoint: endpoint}, "_local/coppice-cancelled-"+r.nonce
	if err := resolved.parseURL(); err != nil {
		return false, err
	}
	var reply struct {
		ID string `json:"_id"`
	}
	err = m.callServer(ctx, &resolved, method, remote.EscapeSegment(resolved.name)+"/"+id, body, &reply)
	return reply.ID == id, err
}

// listMarkedEndpoints returns the endpoints that get the marker of r.
func (r *replication) listMarkedEndpoints() (endpoints []Endpoint) {
	for _, endpoint := range []Endpoint{r.request.Source, r.request.Target} {
		if r.nonce != "" && endpoint.isRemote() {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

// markCancellation only logs a failure, because a replication is often cancelled when its server is gone.
func (m *Manager) markCancellation(r *replication) {
	for _, endpoint := range r.listMarkedEndpoints() {
		ctx, cancel := context.WithTimeout(m.options.Supervisor.Lifetime(), validationTimeout)
		err := m.options.Supervisor.RunOnline(ctx, func(ctx context.Context) error {
			_, err := m.callMarker(ctx, r, endpoint, http.MethodPut, "{}")
			return err
		})
		cancel()
		if err != nil {
			m.options.Logger.Warn("the cancellation is not recorded on the server, so an earlier volume snapshot resumes the replication", "url", endpoint.redact(), "error", err)
		}
	}
}

// checkCancellation returns errCancelledEarlier if an endpoint has the marker of r.
func (m *Manager) checkCancellation(ctx context.Context, r *replication) error {
	for _, endpoint := range r.listMarkedEndpoints() {
		if isMarker, err := m.callMarker(ctx, r, endpoint, http.MethodGet, ""); isMarker {
			return errCancelledEarlier
		} else if err != nil && !replicate.IsRefusal(err) {
			return err
		}
	}
	return nil
}

// removeForeignMarkers runs until ctx ends. A marker that appears while r runs is that of a clone, and must not suspend r at its next start.
func (m *Manager) removeForeignMarkers(ctx context.Context, r *replication) {
	for notify.Sleep(ctx, markerCheckInterval) {
		for _, endpoint := range r.listMarkedEndpoints() {
			// The next interval repeats what fails.
			_ = m.options.Supervisor.RunOnline(ctx, func(ctx context.Context) error {
				isMarker, err := m.callMarker(ctx, r, endpoint, http.MethodGet, "")
				if isMarker && r.isVerified.Load() {
					_, err = m.callMarker(ctx, r, endpoint, http.MethodPut, `{"_deleted":true}`)
				}
				return err
			})
		}
	}
}
