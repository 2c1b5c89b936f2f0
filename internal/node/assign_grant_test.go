package node_test

import (
	"encoding/hex"
	"errors"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// A lostMoveFixture has a depot that holds an order of crew-2, and a hub that has lost the move from crew-1.
type lostMoveFixture struct{ hub, depot *member }

// runLostMoveTest gives the hub another key, so that the depot cannot prove the loss.
func runLostMoveTest(t *testing.T, test func(t *testing.T, f lostMoveFixture)) {
	runProvedLossTest(t, func(t *testing.T, f lostMoveFixture) {
		f.replaceHubKey(f.hub.disk)
		test(t, f)
	})
}

func (f lostMoveFixture) replaceHubKey(disk *vfs.MemFS) {
	f.hub.keySuffix += "-replaced"
	f.hub.restartFrom(disk)
}

func runProvedLossTest(t *testing.T, test func(t *testing.T, f lostMoveFixture)) {
	runFleetTest(t, func(t *testing.T, base *fleet) {
		base.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"crew-2"}, WriteAll: true}
		f := lostMoveFixture{hub: base.add("hub", node.RoleHub, node.Link{})}
		f.depot = base.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-2"}, Token: "depot"})
		f.hub.edit("order", "crew-1")
		oldDisk := f.hub.copyDisk()
		f.hub.edit("order", "crew-2")
		waitUntilQuiescent()
		f.depot.SetOnline(false)
		f.depot.edit("order", "crew-2")
		f.hub.restartFrom(oldDisk)
		test(t, f)
	})
}

func (f lostMoveFixture) requireUpload(t *testing.T, expectedGeneration uint64, expectedRecordCount int) {
	t.Helper()
	f.depot.SetOnline(true)
	waitUntilQuiescent()
	f.hub.requireGenerations("order", expectedGeneration)
	if records := f.hub.getDatabase().ListPendingRecords(); len(records) != expectedRecordCount {
		t.Fatalf("the hub has the pending records %+v, expected %d", records, expectedRecordCount)
	}
}

func TestRecoveredHubCopiesADepotsAssignments(t *testing.T) {
	runLostMoveTest(t, func(t *testing.T, f lostMoveFixture) {
		require.NoError(t, f.hub.getDatabase().MarkRolledBack(0))
		f.hub.restartFrom(f.hub.copyDisk())
		f.requireUpload(t, 3, 0)
	})
}

func TestDepotsRollbackReportWithoutAValidProofGivesItNoAssignGrant(t *testing.T) {
	runLostMoveTest(t, func(t *testing.T, f lostMoveFixture) {
		f.requireUpload(t, 1, 1)
		require.NoError(t, f.hub.OverrideRecovery(databaseName))
		f.requireUpload(t, 3, 0)
	})
}

func TestHubOnAVolumeSnapshotRegainsItsOwnMove(t *testing.T) {
	runProvedLossTest(t, func(t *testing.T, f lostMoveFixture) { f.requireUpload(t, 3, 0) })
}

func TestOnlyHubOnAnEmptyDiskCopiesADepotsAssignments(t *testing.T) {
	runProvedLossTest(t, func(t *testing.T, f lostMoveFixture) {
		f.hub.restartFrom(vfs.NewCrashableMem())
		_, err := f.hub.Store().CreateDatabase(databaseName)
		require.NoError(t, err)
		f.requireUpload(t, 3, 0)
		if f.getGrantStart(t) == 0 {
			t.Fatal("the assign grants have not started")
		}
	})
}

func (f lostMoveFixture) getGrantStart(t *testing.T) (startedAt int64) {
	t.Helper()
	_, err := f.hub.getDatabase().DecodeMetadata("assign-grant", &startedAt)
	require.NoError(t, err)
	return startedAt
}

func (f lostMoveFixture) getStoredProof(t *testing.T) []byte {
	t.Helper()
	proof, err := f.depot.getDatabase().GetMetadata("link/hub-proof")
	require.NoError(t, err)
	return proof
}

func (f lostMoveFixture) reportProof(proof []byte) error {
	return f.hub.AcceptRollbackReport(f.hub.getDatabase().WithAccess(f.hub.fleet.grants["depot"]), url.Values{"proof": {hex.EncodeToString(proof)}})
}

func TestOnlyAProofOfANewLossStartsTheAssignGrants(t *testing.T) {
	runProvedLossTest(t, func(t *testing.T, f lostMoveFixture) {
		lostProof := f.getStoredProof(t)
		f.requireUpload(t, 3, 0)
		expectedStart, currentProof := f.getGrantStart(t), f.getStoredProof(t)
		require.NoError(t, f.reportProof(lostProof))
		require.NoError(t, f.reportProof(currentProof))
		for index := range currentProof {
			modified := slices.Clone(currentProof)
			modified[index] ^= 0x40
			if err := f.reportProof(modified); !errors.Is(err, node.ErrInvalidRequest) {
				t.Errorf("a proof with byte %d modified: error %v, expected ErrInvalidRequest", index, err)
			}
		}
		// The hub then no longer lists the epoch of currentProof.
		f.depot.SetOnline(false)
		for range protocol.MaxEpochs + 2 {
			f.hub.edit("other", "crew-1")
			f.hub.restartFrom(f.hub.disk)
		}
		require.NoError(t, f.reportProof(currentProof))
		if startedAt := f.getGrantStart(t); startedAt != expectedStart {
			t.Fatalf("the assign grants have started at %d, expected %d", startedAt, expectedStart)
		}
	})
}

func TestAssignGrantExpires(t *testing.T) {
	runLostMoveTest(t, func(t *testing.T, f lostMoveFixture) {
		require.NoError(t, f.hub.OverrideRecovery(databaseName))
		time.Sleep(8 * 24 * time.Hour)
		f.requireUpload(t, 1, 1)
	})
}

func TestAssignGrantEndsWithTheDepotsFirstUpload(t *testing.T) {
	runLostMoveTest(t, func(t *testing.T, f lostMoveFixture) {
		require.NoError(t, f.hub.OverrideRecovery(databaseName))
		f.hub.edit("second", "crew-1")
		f.requireUpload(t, 3, 0)
		oldDisk := f.hub.copyDisk()
		f.hub.edit("second", "crew-2")
		waitUntilQuiescent()
		f.replaceHubKey(oldDisk)
		f.requireUpload(t, 3, 1)
		f.hub.requireGenerations("second", 1)
	})
}
