package harness

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/portmere/coppice/test/workload"
)

const statusPollInterval = 25 * time.Millisecond

// Tablet is a replica of one crew's documents that syncs on request.
type Tablet interface {
	// SetUpstreams gives the base URLs of the servers that CatchUp tries, in order.
	SetUpstreams(ctx context.Context, urls []string) error
	// SyncFirst leaves the tablet with the loaded documents and a checkpoint with its first upstream.
	SyncFirst(ctx context.Context, crew *workload.Crew) error
	WriteEdits(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error
	// CatchUp returns when both directions are durable.
	CatchUp(ctx context.Context) (Traffic, error)
	ReadReplica(ctx context.Context, crew int) (workload.Replica, error)
}

// Traffic is what one catch-up moved. Bytes exclude TLS, WebSocket and HTTP framing.
type Traffic struct {
	BytesReceived int64 `json:"bytes_received"`
	BytesSent     int64 `json:"bytes_sent"`
	PulledCount   int64 `json:"pulled"`
	PushedCount   int64 `json:"pushed"`
	// Server is the name of the node that completed it.
	Server string `json:"server,omitempty"`
	// AttachmentSeconds is the time spent after every document without attachments had been merged.
	AttachmentSeconds float64 `json:"attachment_s,omitzero"`
	// RequestCount is the number of sequential HTTP requests, for CouchDB's protocol.
	RequestCount int `json:"requests,omitzero"`
}

// CoppiceTablet is a Coppice process with a link to its crew's channel.
type CoppiceTablet struct {
	*Node
	Crew int
	// Token is the tablet's device credential.
	Token string
	// IsContinuous makes the next SetUpstreams start a link that connects by itself.
	IsContinuous bool
}

// SetUpstreams implements Tablet.
func (t *CoppiceTablet) SetUpstreams(ctx context.Context, urls []string) error {
	link := map[string]any{"upstreams": urls, "channels": []string{workload.FormatCrewChannel(t.Crew)}, "token": t.Token, "manual": !t.IsContinuous}
	return t.Call(ctx, http.MethodPut, "/"+DatabaseName+"/_link", link, nil)
}

// SyncFirst implements Tablet.
func (t *CoppiceTablet) SyncFirst(ctx context.Context, _ *workload.Crew) error {
	_, err := t.CatchUp(ctx)
	return err
}

// CatchUp implements Tablet.
func (t *CoppiceTablet) CatchUp(ctx context.Context) (Traffic, error) {
	type direction struct {
		Done int64 `json:"done"`
	}
	var result struct {
		Pull          direction `json:"pull"`
		Push          direction `json:"push"`
		BytesReceived int64     `json:"bytes_received"`
		BytesSent     int64     `json:"bytes_sent"`
		Peer          string    `json:"peer"`
		Seconds       float64   `json:"seconds"`
		FeedSeconds   float64   `json:"feed_seconds"`
		IsCaughtUp    bool      `json:"caught_up"`
	}
	err := t.Call(ctx, http.MethodPost, "/"+DatabaseName+"/_sync", struct{}{}, &result)
	if err == nil && !result.IsCaughtUp {
		err = fmt.Errorf("sync on %s returned before it caught up: %+v", t.Name, result)
	}
	return Traffic{
		BytesReceived: result.BytesReceived, BytesSent: result.BytesSent, PulledCount: result.Pull.Done, PushedCount: result.Push.Done,
		Server: result.Peer, AttachmentSeconds: result.Seconds - result.FeedSeconds,
	}, err
}

// WaitUntilCaughtUp polls the status of a continuous link until both directions are durable.
func (t *CoppiceTablet) WaitUntilCaughtUp(ctx context.Context) error {
	for {
		var status struct {
			IsCaughtUp   bool `json:"caught_up"`
			PendingCount int  `json:"pending_edits"`
		}
		if err := t.Call(ctx, http.MethodGet, "/"+DatabaseName+"/_sync_status", nil, &status); err != nil || status.IsCaughtUp && status.PendingCount == 0 {
			return err
		}
		if err := Sleep(ctx, statusPollInterval); err != nil {
			return fmt.Errorf("%s has status %+v: %w", t.Name, status, err)
		}
	}
}

const firstOrderCount = 300

// measureFirstOrders returns the seconds until the tablet has firstOrderCount documents, or until ctx ends.
func (t *CoppiceTablet) measureFirstOrders(ctx context.Context) float64 {
	const interval = 50 * time.Millisecond
	start := time.Now()
	var database struct {
		DocumentCount int `json:"doc_count"`
	}
	for database.DocumentCount < firstOrderCount && Sleep(ctx, interval) == nil {
		_ = t.Call(ctx, http.MethodGet, "/"+DatabaseName, nil, &database) // The catch-up reports a failed tablet.
	}
	return time.Since(start).Seconds()
}

// ReadReplica implements Tablet. It reads the whole feed, so another crew's document is noticed.
func (t *CoppiceTablet) ReadReplica(ctx context.Context, crew int) (workload.Replica, error) {
	return t.readReplica(ctx, crew, false)
}
