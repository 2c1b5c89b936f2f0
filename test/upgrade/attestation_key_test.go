//go:build upgrade

package upgrade

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestTabletHandsOverThroughAForeignDepotAfterARollback(t *testing.T) {
	if *releaseVersion != "0.2.0" {
		t.Skip("only 0.2.0 registers an attestation key and ignores the key file")
	}
	const id, refusal = "handed-over", "refused a second attestation key"
	knownbug.ExpectFailure(t, 75, "the hub has "+refusal)
	f := startFleet(t)
	hub, depot, tablet := f.getNode("hub-2"), f.getNode("depot-1"), f.getNode("tablet-2")
	for _, name := range []string{"hub-1", "hub-2", "depot-1", "tablet-2"} {
		f.upgradeNode(f.getNode(name), false)
	}
	require.WaitUntil(t, "the tablet has saved its registered key", func() bool {
		_, err := os.Stat(tablet.Config.Links[0].TokenFile + ".key")
		return err == nil
	})
	var created, moved client.WriteResult
	f.sendRequest(hub, http.MethodPut, client.JoinPath(database, id), revision{ID: id, Channels: []string{otherChannel}}, &created)

	require.NoError(t, tablet.Stop(t.Context()))
	require.NoError(t, os.RemoveAll(tablet.Config.Data))
	tablet.Binary = releaseBinary
	require.NoError(t, tablet.Start(t.Context()))
	require.WaitUntil(t, "the tablet has caught up", func() bool { return tablet.Client().Sync(t.Context(), database) == nil })
	require.NoError(t, tablet.Stop(t.Context()))
	tablet.Config.Links[0].Upstreams = []string{depot.URL()}
	require.NoError(t, tablet.Start(t.Context()))
	f.sendRequest(tablet, http.MethodPut, client.JoinPath(database, id), revision{ID: id, Revision: created.Revision, Channels: []string{sharedChannel}}, &moved)
	require.WaitUntil(t, "the hub has the handover", func() bool {
		if winner, _ := hub.Client().GetWinner(t.Context(), database, id); winner.Revision == moved.Revision {
			return true
		}
		var status struct {
			RefusedCount int `json:"refused_count"`
		}
		f.sendRequest(depot, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
		if log, _ := os.ReadFile(hub.LogPath()); status.RefusedCount > 0 && strings.Contains(string(log), refusal) {
			t.Fatalf("the hub has %s, and the handover", refusal)
		}
		return false
	})
}
