package harness

import (
	"context"
	"fmt"
	"net/http"

	"github.com/portmere/coppice/internal/client"
)

// DisableStartupJitter removes the random delay of up to 5 s with which CouchDB starts each
// replication, and which would count in a timed one. restore reverts the setting.
func DisableStartupJitter(ctx context.Context, couchDB *client.Client) (restore func() error, err error) {
	const path = "/_node/_local/_config/replicator/startup_jitter"
	var previous string
	if err := couchDB.DoJSON(ctx, http.MethodPut, path, "1", &previous); err != nil {
		return nil, fmt.Errorf("set CouchDB's startup_jitter: %w", err)
	}
	return func() error {
		ctx := context.WithoutCancel(ctx)
		if previous == "" {
			return couchDB.DoJSON(ctx, http.MethodDelete, path, nil, nil)
		}
		return couchDB.DoJSON(ctx, http.MethodPut, path, previous, nil)
	}, nil
}
