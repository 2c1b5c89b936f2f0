// Package harness runs the phases of the catch-up workload against running nodes and verifies the
// outcome. The storm benchmark uses it on one machine, and the fleet benchmark on many.
package harness

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/workload"
)

// DatabaseName is the database that holds the work orders on every Coppice node.
const DatabaseName = "orders"

// Node is the administrative HTTP interface of a Coppice or CouchDB server.
type Node struct {
	*client.Client
	Name string
	// ProcessID is zero for a node on another machine.
	ProcessID int
	// Host is nil unless the node is in a packet network, on this machine.
	Host *packetnet.Host
	// HasDatabasePerCrew selects CouchDB's best layout. Otherwise crews are channels of DatabaseName.
	HasDatabasePerCrew bool
}

// Call is Client.DoJSON with the request and the node named in errors.
func (n *Node) Call(ctx context.Context, method, path string, input, output any) error {
	if err := n.DoJSON(ctx, method, path, input, output); err != nil {
		return fmt.Errorf("%s %s on %s: %w", method, path, n.Name, err)
	}
	return nil
}

// Send performs one request and returns the response body.
func (n *Node) Send(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	var content bytes.Buffer
	response, err := n.Do(ctx, method, path, "application/json", bytes.NewReader(body))
	if err == nil {
		defer response.Body.Close()
		_, err = content.ReadFrom(response.Body)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s on %s: %w", method, path, n.Name, err)
	}
	return content.Bytes(), nil
}

// GetDatabasePath returns the path of the database that holds the crew's documents.
func (n *Node) GetDatabasePath(crew int) string {
	if n.HasDatabasePerCrew {
		return "/" + workload.FormatCrewChannel(crew)
	}
	return "/" + DatabaseName
}

func isNotFound(err error) bool { return remote.GetStatusCode(err) == http.StatusNotFound }

// Sleep waits for duration, or returns the context's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
