package node

import (
	"reflect"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The hub is always ahead of its peer, so it never confirms the acknowledgement that it is sending.
func TestReplicasAdvanceBehindABusyHub(t *testing.T) {
	var tracker replicaTracker
	for _, step := range []struct {
		epoch, through, stored, replicated uint64
		isFeedComplete                     bool
		expected                           uint64
	}{
		{1, 10, 100, 90, true, 0},
		{1, 20, 200, 99, true, 0},
		{1, 30, 300, 250, true, 10},
		{1, 40, 400, 400, false, 30},
		{1, 40, 400, 299, false, 0},
		{2, 50, 500, 450, true, 0},
		{2, 50, 500, 500, true, 50},
	} {
		hub := &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: step.epoch}}}
		actual := tracker.advance(false, hub, &protocol.Acknowledgement{
			Through: step.through, FeedComplete: step.isFeedComplete, Deferred: []protocol.Deferral{{ID: "refused"}}, DeferredCount: 1,
			Report: &protocol.ReplicaReport{StoredSequence: step.stored, Replicas: protocol.Replicas{Sequence: step.replicated, Excluded: []string{"deferred"}}},
		})
		expected := protocol.Replicas{Sequence: step.expected, Excluded: []string{"deferred", "refused"}}
		if step.expected == 0 {
			expected = protocol.Replicas{}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("advance(%+v) = %+v, expected %+v", step, actual, expected)
		}
	}
}

func TestReplicasAdvanceOnRefusalsThatArriveInRanges(t *testing.T) {
	var tracker replicaTracker
	hub := &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: 1}}}
	for _, step := range []struct {
		through  uint64
		rangeIDs [2]string
		expected protocol.Replicas
	}{
		{10, [2]string{"a", "b"}, protocol.Replicas{}},
		{20, [2]string{"b", "c"}, protocol.Replicas{Sequence: 20, Excluded: []string{"a", "b", "c"}}},
		{30, [2]string{"a", "d"}, protocol.Replicas{Sequence: 20, Excluded: []string{"a", "b", "c"}}},
		{30, [2]string{"d", "e"}, protocol.Replicas{Sequence: 30, Excluded: []string{"a", "d", "e"}}},
	} {
		actual := tracker.advance(false, hub, &protocol.Acknowledgement{
			Through: step.through, Settled: true, Deferred: []protocol.Deferral{{ID: "a"}}, DeferredCount: 3,
			DeferredRange: []protocol.Deferral{{ID: step.rangeIDs[0]}, {ID: step.rangeIDs[1]}},
			Report:        &protocol.ReplicaReport{StoredSequence: 1, Replicas: protocol.Replicas{Sequence: 1}},
		})
		if !reflect.DeepEqual(actual, step.expected) {
			t.Errorf("advance(%+v) = %+v", step, actual)
		}
	}
}

// addTestSession returns the recorder of a connected session of l with a hub.
func addTestSession(l *link) *uploadRecorder {
	group := &serverGroup{connected: true, epoch: 1}
	hub := &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: group.epoch}}}
	group.recorder = &uploadRecorder{link: l, peer: hub, epoch: group.epoch, tracker: &group.tracker, announcesOnDemand: true}
	l.groups = append(l.groups, group)
	return group.recorder
}

func newTestLink(t *testing.T, role Role) *link {
	n, err := Open(Options{Store: store.Options{Directory: "data", FS: vfs.NewMem()}, Role: role})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	database, err := n.store.CreateDatabase("orders")
	require.NoError(t, err)
	l := &link{linkSet: new(linkSet), node: n, database: database}
	l.attachments.initialize(l)
	return l
}

func TestOneShotSessionDoesNotRestoreAWithdrawnExclusion(t *testing.T) {
	l := newTestLink(t, RoleDepot)
	continuous := addTestSession(l)
	oneShot := &uploadRecorder{link: l, peer: continuous.peer, epoch: continuous.epoch, continuous: l.groups[0]}
	for index, step := range []struct {
		recorder           *uploadRecorder
		excluded, expected []string
	}{
		{continuous, nil, nil},
		{oneShot, []string{"order"}, nil},
		{continuous, []string{"order"}, []string{"order"}},
		{oneShot, nil, []string{"order"}},
		{continuous, nil, nil},
	} {
		report := &protocol.ReplicaReport{StoredSequence: 4, Replicas: protocol.Replicas{Sequence: 4, Excluded: step.excluded}}
		step.recorder.recordReplicas(&protocol.Acknowledgement{Through: 7, Settled: true, Report: report})
		if expected := (protocol.Replicas{Sequence: 7, Excluded: step.expected}); !reflect.DeepEqual(l.replicas, expected) {
			t.Errorf("after step %d, the replicas are %+v, expected %+v", index, l.replicas, expected)
		}
	}
}

func TestReplacedSessionBetweenHubsDoesNotRestoreAWithdrawnExclusion(t *testing.T) {
	l := newTestLink(t, RoleHub)
	replaced, current := addTestSession(l), addTestSession(l)
	current.recordReplicas(&protocol.Acknowledgement{Through: 7, Settled: true})
	replaced.recordReplicas(&protocol.Acknowledgement{Through: 7, FeedComplete: true, Deferred: []protocol.Deferral{{ID: "order"}}, DeferredCount: 1})
	if !l.replicas.Covers("order", 7) {
		t.Errorf("the replicas are %+v, expected no exclusion", l.replicas)
	}
}

func TestTruncatedListsProveNoReplicas(t *testing.T) {
	hub := &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: 1}}}
	damaged := make([]string, protocol.MaxExclusions)
	for index := range damaged {
		damaged[index] = strconv.Itoa(index)
	}
	for name, m := range map[string]*protocol.Acknowledgement{
		"deferred": {Through: 7, Settled: true, Deferred: []protocol.Deferral{{ID: "listed"}}, DeferredCount: 2},
		"damaged":  {Through: 7, Settled: true, Report: &protocol.ReplicaReport{Replicas: protocol.Replicas{Excluded: damaged}}},
	} {
		if replicas := new(replicaTracker).advance(true, hub, m); replicas.Covers("unlisted", 1) {
			t.Errorf("a truncated list of %s documents proves %+v, expected nothing", name, replicas)
		}
	}
}

func TestOnlyAnUnknownEpochWithdrawsReplicas(t *testing.T) {
	for epochID, expectedSequence := range map[uint64]uint64{1: 5, 2: 5, 3: 0} {
		session := &peerSession{uploadRecorder: uploadRecorder{
			peer: &protocol.Hello{Name: "hub", Epochs: []protocol.Epoch{{ID: 1}, {ID: 2}}}, epoch: 2, replicas: protocol.Replicas{Sequence: 5},
		}}
		l := &link{peerSessions: map[uint64][]*peerSession{2: {session}}}
		l.withdrawReplacedSessionsLocked(&protocol.Hello{Name: "hub", Epochs: []protocol.Epoch{{ID: epochID}}})
		if session.replicas.Sequence != expectedSequence {
			t.Errorf("after a Hello of epoch %d, Sequence = %d, expected %d", epochID, session.replicas.Sequence, expectedSequence)
		}
	}
}
