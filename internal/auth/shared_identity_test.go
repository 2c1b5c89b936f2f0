package auth

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestHubsWithOneIdentityKeyReportItUntilItIsRevoked(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	options := Options{IdentitySeed: generateSecret(), Logger: slog.New(slog.NewTextHandler(log, nil))}
	var hubs []*Authenticator
	for _, options.NodeName = range []string{"hub-1", "hub-2"} {
		hubs = append(hubs, openAuthenticator(t, options))
	}
	syncHubs := func() {
		for index, hub := range hubs {
			replicateRecords(t, hubs[1-index], hub)
			require.NoError(t, hub.maintainRecords(t.Context()))
		}
	}
	syncHubs()
	written, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	sharedID := hubs[0].replica.identity.Load().id
	if !strings.Contains(string(written), "another hub has this hub's identity key") || !strings.Contains(string(written), sharedID) {
		t.Fatalf("the log has %q, expected an error about the shared key %s", written, sharedID)
	}
	require.NoError(t, hubs[0].RevokeKey(sharedID))
	syncHubs()
	if first, second := hubs[0].replica.identity.Load().id, hubs[1].replica.identity.Load().id; first == second || first == sharedID || second == sharedID {
		t.Errorf("the hubs have the identity keys %s and %s, expected two new ones", first, second)
	}
}
