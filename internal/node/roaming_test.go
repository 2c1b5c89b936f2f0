package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// roamingOrderCount exceeds the default of replicate.Tuning.ReconcileThreshold.
const roamingOrderCount, missedCount, plainEditCount = 540, 160, 20

// roamingHistory has the steps that every case of TestRoamingTabletKeepsItsDeltas takes, in this order.
type roamingHistory struct {
	*resumeFixture
	second *member
}

func (h *roamingHistory) writeHeldStates() {
	h.createFirstOrders(roamingOrderCount)
	h.editOrders(h.hub, "hub", missedCount/2, 2*missedCount)
	time.Sleep(5 * time.Second)
}

// writeMissedStates runs each of steps between two edits of the same orders.
func (h *roamingHistory) writeMissedStates(steps ...func()) {
	h.editOrders(h.hub, "hub", 0, missedCount)
	h.editOrders(h.hub, "hub", 0, missedCount)
	for _, step := range steps {
		step()
	}
	h.editOrders(h.hub, "hub", 0, missedCount)
	h.editOrders(h.tablet, "tablet", missedCount-10, missedCount+plainEditCount)
	time.Sleep(5 * time.Second)
}

func (h *roamingHistory) restartSecond() {
	h.second.restartFrom(h.second.disk, node.Link{Database: databaseName, Peers: buildURLs("hub")})
	time.Sleep(time.Minute)
}

func (h *roamingHistory) replaceSecond() {
	h.second.stop()
	h.second = h.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
	time.Sleep(time.Minute)
}

// measureRoaming returns the cost of the catch-up with the server that prepare returns.
func measureRoaming(t *testing.T, prepare func(h *roamingHistory) (target string)) (roundTripCount float64, byteCount int64) {
	runResumeTest(t, func(f *resumeFixture) {
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		h := &roamingHistory{f, f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})}
		time.Sleep(time.Minute)
		f.tablet.setUpstream(prepare(h))
		roundTripCount, byteCount = f.measureCatchUp()
		time.Sleep(5 * time.Second)
		f.requireConverged()
		f.tablet.requireGenerations(formatOrderID(missedCount-1), 5, 3)
		f.requireCatchUpCost(2, 4000)
	})
	return roundTripCount, byteCount
}

func TestRoamingTabletKeepsItsDeltas(t *testing.T) {
	_, checkpointBytes := measureRoaming(t, func(h *roamingHistory) string {
		h.writeHeldStates()
		h.tablet.sync()
		h.writeMissedStates()
		return "hub"
	})
	for name, prepare := range map[string]func(h *roamingHistory) string{
		"hub that lagged at the last sync": func(h *roamingHistory) string {
			h.second.stop()
			h.writeHeldStates()
			h.tablet.sync()
			h.restartSecond()
			h.writeMissedStates()
			return "second"
		},
		"hub that lagged until after the edits": func(h *roamingHistory) string {
			h.second.stop()
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates()
			h.restartSecond()
			return "second"
		},
		"hub that lagged, and has an old checkpoint": func(h *roamingHistory) string {
			h.tablet.setUpstream("second")
			h.tablet.sync()
			h.tablet.setUpstream("hub")
			h.second.stop()
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates()
			h.restartSecond()
			return "second"
		},
		"replaced hub": func(h *roamingHistory) string {
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates()
			h.replaceSecond()
			return "second"
		},
		"hub replaced between the edits": func(h *roamingHistory) string {
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates(h.replaceSecond)
			return "second"
		},
		"new depot of a replaced hub": func(h *roamingHistory) string {
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates()
			h.replaceSecond()
			h.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("second")})
			time.Sleep(time.Minute)
			return "depot"
		},
		"depot that lagged": func(h *roamingHistory) string {
			depot := h.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
			time.Sleep(time.Minute)
			depot.stop()
			h.writeHeldStates()
			h.tablet.sync()
			h.writeMissedStates()
			depot.restartFrom(depot.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub")})
			time.Sleep(time.Minute)
			return "depot"
		},
	} {
		t.Run(name, func(t *testing.T) {
			roundTripCount, byteCount := measureRoaming(t, prepare)
			t.Logf("%.2f round trips and %d bytes; %d with a checkpoint", roundTripCount, byteCount, checkpointBytes)
			// An offline edit of a document that the server has not changed costs an offer and a request. A whole body costs 1,000 bytes.
			const manifestEntryBytes, offerBytes = 5, 150
			if maxByteCount := checkpointBytes + roamingOrderCount*manifestEntryBytes + plainEditCount*offerBytes; roundTripCount > 3.1 || byteCount > maxByteCount {
				t.Errorf("the catch-up took %.2f round trips and %d bytes, expected at most 3 and %d", roundTripCount, byteCount, maxByteCount)
			}
		})
	}
}

// The tablet knows no other server than the hub, so it proposes one position and no hint.
func TestLaggingDepotOfASingleHubSendsDeltas(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		time.Sleep(2 * time.Minute)
		f.writeDocuments(f.hub, 300, 10, 0) // The depot stores a sample, from which it later derives an old hint.
		time.Sleep(2 * time.Minute)
		depot.stop()
		h := &roamingHistory{resumeFixture: f}
		h.writeHeldStates()
		f.tablet.sync()
		h.writeMissedStates()
		depot.restartFrom(depot.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub")})
		time.Sleep(time.Minute)
		f.tablet.setUpstream("depot")
		f.requireCatchUpCost(3, roamingOrderCount*maxDeltaBytes)
		time.Sleep(5 * time.Second)
		f.requireConverged()
	})
}

// The concurrent merges of a first pull can end the feed with old states. DisputeRemovals does that deterministically.
func TestRoamingTabletKeepsItsDeltasIfTheFeedEndsWithHeldStates(t *testing.T) {
	roundTripCount, byteCount := measureRoaming(t, func(h *roamingHistory) string {
		h.writeHeldStates()
		h.tablet.sync()
		h.writeMissedStates()
		var heldIDs []string
		for index := roamingOrderCount - 20; index < roamingOrderCount; index++ {
			heldIDs = append(heldIDs, formatOrderID(index))
		}
		h.replaceSecond()
		err := h.second.getDatabase().WithAccess(store.FullAccess).DisputeRemovals(heldIDs, nil, true)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		return "second"
	})
	if maxByteCount := int64(roamingOrderCount * maxDeltaBytes); roundTripCount > 3.1 || byteCount > maxByteCount {
		t.Errorf("the catch-up took %.2f round trips and %d bytes, expected at most 3 and %d", roundTripCount, byteCount, maxByteCount)
	}
}
