package security_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

const removedPhoto = "a removed photo"

func (f *securedFleet) putRetention(c *client.Client, prefix, id string) error {
	path := fmt.Sprintf("/orders/_retained?key=%x%x%x&time=%d", prefix, sha256.Sum256([]byte(removedPhoto)), id, time.Now().Unix())
	response, err := c.Do(f.t.Context(), http.MethodPut, path, "application/octet-stream", strings.NewReader(removedPhoto))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (f *securedFleet) expectRetention(c *client.Client, expectedID string) {
	f.t.Helper()
	for afterKey := []byte(nil); ; {
		var page []store.Retention
		require.NoError(f.t, c.DoJSON(f.t.Context(), http.MethodGet, fmt.Sprintf("/orders/_attachment?retained_after=%x", afterKey), nil, &page))
		if len(page) == 0 {
			f.t.Fatalf("%s does not retain the attachment of %s", c.URL(), expectedID)
		}
		for _, retention := range page {
			if _, id, _ := retention.DecodeContentKey(); id == expectedID && retention.Length == int64(len(removedPhoto)) {
				return
			}
		}
		afterKey = page[len(page)-1].Key
	}
}

func TestSyncOfAStoppedServerUploadsItsRetainedAttachments(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	revision := f.putDocument(f.hub1, "order", "", "created", "crew-1")
	f.waitForLeaves(f.depot, "order", revision)
	f.waitForLeaves(f.hub2, "order", revision)
	require.NoError(t, f.hub2.Stop(t.Context()))
	for name, err := range map[string]error{
		"a tablet":                  f.putRetention(f.newClient(f.hub1, client.Options{Token: f.readToken(f.tablet1)}), layout.RetainedPrefix, "order"),
		"a depot, unknown document": f.putRetention(f.newClient(f.hub1, client.Options{Token: f.readToken(f.depot)}), layout.RetainedPrefix, "unknown"),
		"a depot, former channel":   f.putRetention(f.newClient(f.hub1, client.Options{Token: f.readToken(f.depot)}), layout.FormerChannelPrefix, "\x05ordercrew-1"),
	} {
		if remote.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("%s: error %v, expected 403", name, err)
		}
	}
	require.NoError(t, f.putRetention(f.depot.Client(), layout.RetainedPrefix, "order"))
	require.NoError(t, f.depot.Stop(t.Context()))
	f.runOn(f.depot, "", "sync", databaseName)
	f.expectRetention(f.hub1.Client(), "order")
}
