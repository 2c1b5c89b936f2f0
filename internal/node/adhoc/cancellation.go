package adhoc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A volume snapshot keeps the DirectoryID, and lacks any later cancellation. So a cancellation also leaves
// a local document on each remote endpoint, which a replication looks for before it resumes.

var errCancelledEarlier = errors.New("the replication is suspended because it was cancelled after this copy of the data directory was made; repeat its request or cancel it")

// markerCheckInterval is how often a running replication looks for the marker that a clone of its volume has left.
const markerCheckInterval = 5 * time.Minute

const (
	// pendingMarkerPrefix starts the keys of the pendingMarkers in the metadata of replicationsDatabase.
	pendingMarkerPrefix = "cancellation/"
	// markerRetryPeriod bounds how long the credential of a cancelled replication stays stored.
	markerRetryPeriod = 30 * 24 * time.Hour
)

// callMarker sends a request for the marker of nonce, and reports whether the reply is that document.
func (m *Manager) callMarker(ctx context.Context, nonce string, endpoint Endpoint, method, body string) (isMarker bool, err error) {
	resolved, id := resolvedEndpoint{Endpoint: endpoint}, "_local/coppice-cancelled-"+nonce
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

// A pendingMarker is a stored cancellation that Endpoint has not received yet.
type pendingMarker struct {
	Endpoint Endpoint  `json:"endpoint"`
	Nonce    string    `json:"nonce"`
	Deadline time.Time `json:"deadline"`
}

// storeCancellation replaces the stored request of r with its pending markers, which it returns by their keys.
func (m *Manager) storeCancellation(r *replication) (map[string]pendingMarker, error) {
	markers := map[string]pendingMarker{}
	var entries []store.MetadataEntry
	for index, endpoint := range r.listMarkedEndpoints() {
		key := fmt.Sprintf("%s%s/%d", pendingMarkerPrefix, r.nonce, index)
		markers[key] = pendingMarker{endpoint, r.nonce, time.Now().Add(markerRetryPeriod)}
		encoded, err := json.Marshal(markers[key])
		if err != nil {
			return nil, err
		}
		entries = append(entries, store.MetadataEntry{Key: key, Value: encoded})
	}
	return markers, m.storeReplication(r.request.ID(), nil, entries...)
}

// sendMarker makes one attempt, and reports whether it was the last. It only logs a failure, because a replication is
// often cancelled when its server is gone.
func (m *Manager) sendMarker(key string, marker pendingMarker) (isFinished bool) {
	ctx, cancel := context.WithTimeout(m.options.Supervisor.Lifetime(), validationTimeout)
	defer cancel()
	err := m.options.Supervisor.RunOnline(ctx, func(ctx context.Context) error {
		_, err := m.callMarker(ctx, marker.Nonce, marker.Endpoint, http.MethodPut, "{}")
		return err
	})
	if err != nil && !isPermanent(err) && time.Now().Before(marker.Deadline) {
		return false
	} else if err != nil {
		m.options.Logger.Warn("the cancellation is not recorded on the server, so an earlier volume snapshot resumes the replication", "url", marker.Endpoint.redact(), "error", err)
	}
	return m.putMetadata(store.MetadataEntry{Key: key}) == nil
}

// retryMarker repeats sendMarker in the background.
func (m *Manager) retryMarker(key string, marker pendingMarker) {
	m.options.Supervisor.Go(func() {
		delays := backoff.Backoff{Min: time.Second, Max: markerCheckInterval}
		for delay := delays.Min; notify.Sleep(m.options.Supervisor.Lifetime(), delay) && !m.sendMarker(key, marker); {
			delay = delays.Double(delay)
		}
	})
}

// resumePendingMarkers starts the retries that database holds.
func (m *Manager) resumePendingMarkers(database *store.Database) error {
	return database.ScanMetadata(pendingMarkerPrefix, func(key string, value []byte) error {
		var marker pendingMarker
		// The decoder's error may quote a credential.
		if json.Unmarshal(value, &marker) != nil {
			m.options.Logger.Error("a stored cancellation is unreadable and was not sent", "key", key)
		} else {
			m.retryMarker(key, marker)
		}
		return nil
	})
}

// checkCancellation returns errCancelledEarlier if an endpoint has the marker of r.
func (m *Manager) checkCancellation(ctx context.Context, r *replication) error {
	for _, endpoint := range r.listMarkedEndpoints() {
		if isMarker, err := m.callMarker(ctx, r.nonce, endpoint, http.MethodGet, ""); isMarker {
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
				isMarker, err := m.callMarker(ctx, r.nonce, endpoint, http.MethodGet, "")
				if isMarker && r.isVerified.Load() {
					_, err = m.callMarker(ctx, r.nonce, endpoint, http.MethodPut, `{"_deleted":true}`)
				}
				return err
			})
		}
	}
}
