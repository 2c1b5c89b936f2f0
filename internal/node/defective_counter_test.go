package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/revtreetest"
)

// mergeDeviceRoot merges a device's second root of id. With hasInvalidCounters, its version vector has
// an invalid counter for each writer of the stored state.
func (m *member) mergeDeviceRoot(id string, hasInvalidCounters bool) {
	t := m.fleet.t
	t.Helper()
	var entries revtree.VersionVector
	if hasInvalidCounters {
		require.NoError(t, m.getHandle().View(id, func(document *store.Document) error {
			for _, entry := range document.State.VersionVector() {
				entries = append(entries, revtree.Dot{Writer: entry.Writer, Counter: 1 << 62})
			}
			return nil
		}))
	}
	revisionID, err := revtree.ParseRevisionID("1-0b3b9590efc4defc08ddb2791f368574")
	require.NoError(t, err)
	leaf := revtree.Leaf{ID: revisionID, Channels: crewChannels, Body: []byte(`{"channels":["crew"]}`)}
	options := revtree.Options{DocumentID: id, Writer: revtree.WriterID(revisionID.Fingerprint())}
	transfer := revtreetest.EncodeTransfer(leaf, []revtree.RevisionID{revisionID}, options, entries)
	device := m.getDatabase().WithAccess(store.Access{Name: "device", ReadAll: true, WriteAll: true, Tier: store.TierDevice})
	results, err := device.Merge(store.MergeBatch{Documents: []store.Incoming{{ID: id, Transfer: transfer}}})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}

// requireEditPassesStaleLeaf requires that a depot's edit reaches the hub, after the depot has held
// a revision that the hub has pruned and whose attachment no node has.
func requireEditPassesStaleLeaf(t *testing.T, fingerprintBytes int64, hasInvalidCounters bool) {
	t.Helper()
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.fingerprintBytes = fingerprintBytes
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		photo := hub.attachPhoto("order")
		depot.sync()
		hub.editRepeatedly("order", "crew", 30)
		hub.mergeDeviceRoot("order", hasInvalidCounters)
		// A lost log leaves this state: the depot has generation 1, and its blob is already deleted.
		hub.removeBlobFiles(photo.SHA256)
		depot.removeBlobFiles(photo.SHA256)
		require.ErrorIs(t, depot.fetchPhoto("order", photo), store.ErrCorruption)
		syncRepeatedly := func() {
			for range 3 {
				_, err := depot.Sync(t.Context(), databaseName, nil)
				t.Log("Sync returned", err)
				waitUntilQuiescent()
			}
		}
		syncRepeatedly()
		depot.edit("order", "crew")
		syncRepeatedly()
		if generation := hub.listLeaves("order")[0].Generation(); generation != 32 {
			t.Fatalf("the hub's winner has generation %d, expected 32; the depot has %d leaves", generation, len(depot.listLeaves("order")))
		}
	})
}

func TestEditPassesAStaleLeafWithoutItsAttachment(t *testing.T) {
	const defaultFingerprints, noFingerprints = 0, -1
	t.Run("invalid counters", func(t *testing.T) { requireEditPassesStaleLeaf(t, defaultFingerprints, true) })
	t.Run("no fingerprints", func(t *testing.T) { requireEditPassesStaleLeaf(t, noFingerprints, false) })
	t.Run("invalid counters and no fingerprints", func(t *testing.T) {
		requireEditPassesStaleLeaf(t, noFingerprints, true)
	})
}
