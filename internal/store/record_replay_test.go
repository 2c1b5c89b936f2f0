package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// readPendingPush returns the state of "order" as a pending record has it, with every fingerprint.
func readPendingPush(t *testing.T, source *fixture) *pendingPush {
	request, err := newHub(t).BuildFingerprintRequest("order", nil, nil)
	require.NoError(t, err)
	return &pendingPush{Transfer: readTransfer(t, source.Handle, TransferRequest{ID: "order", HaveSet: request}, nil).Data}
}

// newStaleRecord returns a push with an unacknowledged edit, and its tablet, which has since pruned that edit.
func newStaleRecord(t *testing.T) (*pendingPush, *fixture) {
	tablet := newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	require.NoError(t, tablet.db.SetRevsLimit(1))
	tablet.db.SetUploadedSequence(0)
	tablet.put("order", "first", "crew")
	push := readPendingPush(t, tablet)
	for index := range 3 {
		tablet.put("order", fmt.Sprint("edit ", index), "crew")
	}
	return push, tablet
}

func TestStaleRecordAddsNoConflictOnAHubThatLacksFingerprints(t *testing.T) {
	push, tablet := newStaleRecord(t)
	hub := newHub(t)
	require.NoError(t, mergeIncoming(t, hub.Handle, Incoming{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}, false).Err)
	require.NoError(t, hub.db.newReplayHandle(SenderRights{Access: FullAccess}).replayPush("order", push))
	requireEqual(t, "live bodies", hub.listLiveTexts("order"), []string{"edit 2"})
}

func TestRecordWithAPrunedLeafIsCoveredBesideAnInflatedCounter(t *testing.T) {
	push, tablet := newStaleRecord(t)
	hub := newHub(t)
	pullDocument(t, tablet, hub, "order")
	inflated := tablet.getVersionVector("order")
	inflated[0].Counter = 1 << 62
	require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 1, 1, "crew"), inflated), false).Err)
	requireEqual(t, "coversPush", hub.db.coversPush("order", push), true)
}

// An honest device sends the same bytes if it has pulled a descendant from another server, and lacks the fingerprints between the two.
func TestValidCounterInAGapErasesNoUploadedEdit(t *testing.T) {
	knownbug.ExpectFailure(t, 22, "live bodies = [defective], expected [defective uploaded]")
	hub := newHub(t)
	hub.put("order", "uploaded", "crew")
	hub.reopen()
	inflated := revtree.VersionVector{revtree.ExpandCounter("order", hub.getVersionVector("order")[0].Writer, 40)}
	require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 50, 50, "crew"), inflated), false).Err)
	requireEqual(t, "live bodies", hub.listLiveTexts("order"), []string{"defective", "uploaded"})
}

// A tablet may evict the fingerprints of a push that a server has taken, so only the earlier record has them.
func TestLaterRecordWithoutTheFingerprintsOfAnEarlierOneCausesNoFalseConflict(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		hub, tablet := newHub(t), newFixture(t)
		require.NoError(t, tablet.db.SetRevsLimit(1))
		hub.put("order", "0", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, "order", true)
		path := hub.getLeaves("order")
		editAndPush := func() {
			for range 3 {
				path = slices.Insert(path, 0, tablet.put("order", fmt.Sprint(len(path)), "crew"))
			}
			push := Incoming{ID: "order", Transfer: readPendingPush(t, tablet).Transfer}
			require.ErrorIs(t, mergeIncoming(t, hub.db.WithAccess(buildAccess("other")), push, false).Err, ErrForbidden)
		}
		editAndPush()
		if isEvicted {
			require.NoError(t, tablet.db.update([]string{"order"}, new(durabilityPoint), func(t *transaction) error {
				t.deleteFingerprints("order")
				return nil
			}))
		}
		editAndPush()
		requireEqual(t, "record count", len(hub.db.pending.listForDocument("order")), 1)

		stockEdit := newEdit("order", noParent, "1", "crew")
		stockEdit.Path = path[5:]
		hub.apply(stockEdit)
		granted := buildAccess("crew")
		granted.Name = buildAccess("other").Name
		hub.reviewRecords(granted)
		requireEqual(t, "leaves", hub.getLeaves("order"), path[:1])
	}
}
