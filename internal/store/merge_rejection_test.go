package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) enableAutomaticMerges() {
	policy, err := fieldmerge.ParsePolicy([]byte(`{"history_days":45,"auto_merge":true}`))
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.SetPolicy(f.db.Name(), policy))
	f.store.SetMergeAuthority(func(*Database) (Access, bool) { return FullAccess, true })
}

// runScheduledMerges includes the scan after a start, and the delay of what that schedules.
func (f *fixture) runScheduledMerges() (conflictCount uint64) {
	f.mergeDueConflicts()
	time.Sleep(MergeDelay)
	return f.mergeDueConflicts()
}

func TestRejectionAfterAnAutomaticMergeRestoresTheKeptLeaf(t *testing.T) {
	const keptBody = `{"channels":["crew"],"kept":1}`
	for name, test := range map[string]struct {
		rejectedID string
		restarts   bool
	}{"winner": {"2-z", false}, "loser": {"2-a", false}, "restart": {"2-a", true}} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				hub, channels := newHub(t), []string{"crew"}
				hub.enableAutomaticMerges()
				photos := hub.putAttachments("a", "crew", "photo")
				root := hub.getLeaves("a")[0]
				kept, rejected := append(parsePath(t, "2-k"), root), append(parsePath(t, test.rejectedID), root)
				rootBody := hub.readWinner("a").Body
				pushStockEdits(t, hub.Handle,
					Edit{ID: "a", Path: kept, Body: []byte(keptBody), Channels: channels, AttachmentStubs: []AttachmentStub{{Name: photos[0].Name}}},
					Edit{ID: "a", Path: rejected, Body: append([]byte(`{"rejected":1,`), rootBody[1:]...), Channels: channels})
				requireEqual(t, "conflicts after the merge", hub.runScheduledMerges(), 0)
				requireEqual(t, "attachment count of the merge", len(hub.readWinner("a").Attachments), 0)
				require.NoError(t, hub.db.Compact(t.Context()))

				tombstone := append(parsePath(t, "3-tombstone"), rejected...)
				offerRevisions(t, hub.Handle, "2-k", "3-tombstone")
				pushStockEdits(t, hub.Handle, Edit{ID: "a", Path: tombstone, Deleted: true})
				if test.restarts {
					hub.reopen()
					hub.enableAutomaticMerges()
				}
				requireEqual(t, "conflicts after the rejection", hub.runScheduledMerges(), 0)
				winner := hub.readWinner("a")
				requireEqual(t, "body", string(document.AppendCanonical(nil, winner.Body)), keptBody)
				requireEqual(t, "attachment count", len(winner.Attachments), 1)
				requireEqual(t, "MD5", winner.Attachments[0].MD5, photos[0].MD5)
				hub.requireContent("a", winner.Attachments[0], "photo")
				marker, err := hub.db.GetMetadata(rejectionMarkerPrefix + "a")
				require.NoError(t, err)
				requireEqual(t, "marker", marker, nil)
			})
		})
	}
}

// A stock peer cannot link its leaf 2-z to the winner. It deletes that, and keeps the winner and the real conflict 2-c.
func TestDeletionOfAPrunedAncestorIsNoRejection(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, channels := newHub(t), []string{"crew"}
		hub.enableAutomaticMerges()
		require.NoError(t, hub.db.SetRevsLimit(3))
		pushRevision := func(body string, path ...string) {
			pushStockEdits(t, hub.Handle, Edit{ID: "a", Path: parsePath(t, path...), Body: []byte(`{"channels":["crew"],` + body + `}`), Channels: channels})
		}
		pushRevision(`"count":0`, "1-r")
		pushRevision(`"count":0,"own":1`, "2-z", "1-r")
		pushRevision(`"count":0,"other":1`, "2-a", "1-r")
		requireEqual(t, "conflicts after the merge", hub.runScheduledMerges(), 0)
		winnerID := hub.getLeaves("a")[0]
		for count := 1; count <= 20; count++ {
			childID := fmt.Sprint(winnerID.Generation()+1, "-e")
			pushRevision(fmt.Sprintf(`"count":%d,"other":1,"own":1`, count), childID, winnerID.String())
			winnerID = parsePath(t, childID)[0]
		}
		pushRevision(`"count":-1`, "2-c", "1-r")
		offerRevisions(t, hub.Handle, winnerID.String(), "2-c", "3-tombstone")
		pushStockEdits(t, hub.Handle, Edit{ID: "a", Path: parsePath(t, "3-tombstone", "2-z", "1-r"), Deleted: true})
		leafCount := len(hub.getLeaves("a"))
		hub.runScheduledMerges()
		requireEqual(t, "leaf count", len(hub.getLeaves("a")), leafCount)
		requireEqual(t, "winner", hub.getLeaves("a")[0], winnerID)
	})
}

// checkRelayedDeletion deletes 2-z on a lagging hub. A stock peer relays the tombstone to a hub that has pruned 2-z, and has the conflict 2-c.
func checkRelayedDeletion(t *testing.T, policyText string) {
	hub, lagging, other, channels := newHub(t), newHub(t), newHub(t), []string{"crew"}
	policy, err := fieldmerge.ParsePolicy([]byte(policyText))
	require.NoError(t, err)
	require.NoError(t, hub.store.SetPolicy(hub.db.Name(), policy))
	require.NoError(t, hub.db.SetRevsLimit(3))
	pushStockEdits(t, hub.Handle, newStockEdit(t, channels, "2-z", "1-r"))
	require.NoError(t, copyDocument(t, hub.Handle, lagging.Handle, "a", false).Err)
	tombstone := newStockEdit(t, nil, "3-tombstone", "2-z", "1-r")
	pushStockEdits(t, lagging.Handle, tombstone)

	winnerID := "2-z"
	for generation := 3; generation <= 20; generation++ {
		childID := fmt.Sprint(generation, "-e")
		pushStockEdits(t, hub.Handle, newStockEdit(t, channels, childID, winnerID))
		winnerID = childID
	}
	pushStockEdits(t, hub.Handle, newStockEdit(t, channels, "2-c", "1-r"))
	offerRevisions(t, hub.Handle, winnerID, "2-c", "3-tombstone")
	pushStockEdits(t, hub.Handle, tombstone)
	hub.reopen()
	hub.requireDeleteConflict("a", false)
	require.NoError(t, copyDocument(t, hub.Handle, other.Handle, "a", false).Err)
	require.NoError(t, copyDocument(t, lagging.Handle, hub.Handle, "a", false).Err)
	hub.requireDeleteConflict("a", true)
	// The join does not depend on its direction.
	require.NoError(t, copyDocument(t, other.Handle, lagging.Handle, "a", false).Err)
	lagging.requireDeleteConflict("a", true)
}

func TestRelayedDeletionStaysADeleteConflict(t *testing.T) {
	checkRelayedDeletion(t, `{"history_days":45}`)
}

func TestRelayedDeletionStaysADeleteConflictWithAutomaticMerges(t *testing.T) {
	checkRelayedDeletion(t, `{"history_days":45,"auto_merge":true}`)
}
