package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestLossOfAReplicaVoidsPushCheckpointsAndKeepsPullCheckpoints(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	require.NoError(t, writeOrders(t.Context(), hubs[0], "order", 30))
	before := apiRequest{method: http.MethodGet}.expect(t, hubs[0], http.StatusOK)
	for name, sequence := range map[string]any{"push": 7, "pull": before["update_seq"]} {
		body := object{"session_id": "a", "history": []any{}, "last_seq": sequence}
		apiRequest{method: http.MethodPut, path: "/_local/" + name, body: body}.expect(t, hubs[2], http.StatusCreated)
		apiRequest{method: http.MethodGet, path: "/_local/" + name}.expect(t, hubs[0], http.StatusOK)
	}
	clustertest.WaitUntil(t, func() error {
		return hubs[3].Client().DoJSON(t.Context(), http.MethodGet, "/orders/_local/pull", nil, nil)
	})
	apiRequest{method: http.MethodGet, path: "/_local/push"}.expect(t, hubs[3], http.StatusNotFound)

	// The checkpoints are on the first hub.
	require.NoError(t, hubs[2].Kill())
	require.NoError(t, os.RemoveAll(hubs[2].Config.Data))
	require.NoError(t, hubs[2].Start(t.Context()))
	var after object
	clustertest.WaitUntil(t, func() error { return hubs[0].Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, &after) })
	if after["instance_start_time"] == before["instance_start_time"] {
		t.Errorf("instance_start_time is still %v, expected another", after["instance_start_time"])
	}
	apiRequest{method: http.MethodGet, path: "/_local/push"}.expect(t, hubs[0], http.StatusNotFound)
	apiRequest{method: http.MethodGet, path: "/_local/pull"}.expect(t, hubs[0], http.StatusOK)
}

// PouchDB reads its checkpoint when a push starts, and before each write of it. Only a failed write restarts the push,
// which otherwise claims the revisions that it has sent to the other region.
func TestPouchDBPushRestartsAfterALossInTheRegionThatItHasLeft(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty disk", "backup"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			hubs := startShardedHubs(t)
			readCheckpoint := func(hub *cluster.Node) (checkpoint object) {
				clustertest.WaitUntil(t, func() error {
					err := hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_local/push", nil, &checkpoint)
					if remote.GetStatusCode(err) == http.StatusNotFound {
						return nil
					}
					return err
				})
				return checkpoint
			}
			writeCheckpoint := func(hub *cluster.Node, sessionID string, sequence, expectedStatus int) {
				body := object{"session_id": sessionID, "history": []any{}, "replicator": "pouchdb", "last_seq": sequence}
				if revision, found := readCheckpoint(hub)["_rev"]; found {
					body["_rev"] = revision
				}
				apiRequest{method: http.MethodPut, path: "/_local/push", body: body}.expect(t, hub, expectedStatus)
			}
			waitUntilServing := func() {
				for _, hub := range hubs {
					clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) })
				}
			}
			// Shard 0 is on hubs[0] and hubs[1].
			waitForPeerIncarnations := func(minCount float64) {
				require.WaitUntil(t, "the first region knows the incarnation of the second", func() bool {
					result := apiRequest{method: http.MethodPost, path: "$0/_ensure_full_commit", body: object{}}.expect(t, hubs[0], http.StatusCreated)
					count, _ := result["peer_incarnation_count"].(float64)
					return count >= minCount
				})
			}
			waitForPeerIncarnations(1)
			for index, sessionID := range []string{"first", "second"} {
				readCheckpoint(hubs[index])
				writeCheckpoint(hubs[index], sessionID, index+1, http.StatusCreated)
			}
			lost, backupPath := hubs[1], filepath.Join(t.TempDir(), "hub.backup")
			if loss == "backup" {
				runOnNode(t, lost, 0, "backup", backupPath)
			}
			require.NoError(t, lost.Stop(t.Context()))
			// A restart loses nothing, so the push continues.
			require.NoError(t, lost.Start(t.Context()))
			waitUntilServing()
			writeCheckpoint(hubs[0], "second", 3, http.StatusCreated)

			require.NoError(t, lost.Kill())
			require.NoError(t, os.RemoveAll(lost.Config.Data))
			if loss == "backup" {
				runOnNode(t, lost, 0, "restore", backupPath)
			}
			require.NoError(t, lost.Start(t.Context()))
			waitUntilServing()
			waitForPeerIncarnations(2)
			writeCheckpoint(hubs[0], "second", 4, http.StatusPreconditionFailed)
		})
	}
}

func TestMoveOfAShardSkipsNoChangeAndRestartsNoOtherShard(t *testing.T) {
	t.Parallel()
	hubs := startShardedHubs(t)
	require.NoError(t, writeOrders(t.Context(), hubs[0], "order", 500))
	reader := newFeedReader("")
	reader.readFeed(t, hubs[0])
	before := apiRequest{method: http.MethodGet}.expect(t, hubs[0], http.StatusOK)
	runOnNode(t, hubs[0], 0, "shard", "move", database, "1", hubs[2].Name, hubs[0].Name)
	require.WaitUntil(t, "the new replica answers", func() bool {
		status, after := apiRequest{method: http.MethodGet}.send(t, hubs[0], "")
		return status == http.StatusOK && after.(object)["instance_start_time"] != before["instance_start_time"]
	})
	require.NoError(t, writeOrders(t.Context(), hubs[0], "later", 20))
	movedCount := int(apiRequest{method: http.MethodGet, path: "$1"}.expect(t, hubs[0], http.StatusOK)["doc_count"].(float64))
	if repeatedCount := reader.readFeed(t, hubs[0]); len(reader.receivedIDs) != 520 || repeatedCount > movedCount {
		t.Errorf("the feed has listed %d documents and repeated %d, expected 520 and at most %d", len(reader.receivedIDs), repeatedCount, movedCount)
	}
}
