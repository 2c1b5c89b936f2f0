package node

import (
	"reflect"
	"testing"

	"github.com/portmere/coppice/internal/protocol"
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
		{1, 40, 400, 400, false, 0},
		{2, 50, 500, 450, true, 0},
		{2, 50, 500, 500, true, 50},
	} {
		hub := &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: step.epoch}}}
		actual, isProven := tracker.advance(false, hub, &protocol.Acknowledgement{
			Through: step.through, FeedComplete: step.isFeedComplete, Deferred: []protocol.Deferral{{ID: "refused"}}, DeferredCount: 1,
			Report: &protocol.ReplicaReport{StoredSequence: step.stored, Replicas: protocol.Replicas{Sequence: step.replicated, Excluded: []string{"deferred"}}},
		})
		expected := protocol.Replicas{Sequence: step.expected, Excluded: []string{"deferred", "refused"}}
		if isProven != (step.expected > 0) || isProven && !reflect.DeepEqual(actual, expected) {
			t.Errorf("advance(%+v) = %+v, %v, expected %+v", step, actual, isProven, expected)
		}
	}
}

func TestOneShotSessionDoesNotRestoreAWithdrawnExclusion(t *testing.T) {
	const epoch = 1
	l, hub := &link{node: new(Node)}, &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: epoch}}}
	continuous := &uploadRecorder{link: l, peer: hub, epoch: epoch}
	oneShot := &uploadRecorder{link: l, peer: hub, epoch: epoch, continuous: &serverGroup{connected: true, epoch: epoch}}
	for index, step := range []struct {
		recorder           *uploadRecorder
		through            uint64
		excluded, expected []string
	}{
		{continuous, 7, nil, nil},
		{oneShot, 7, []string{"order"}, nil},
		{oneShot, 8, []string{"order"}, []string{"order"}},
		{continuous, 8, nil, nil},
		{continuous, 8, []string{"order"}, []string{"order"}},
	} {
		report := &protocol.ReplicaReport{StoredSequence: 4, Replicas: protocol.Replicas{Sequence: 4, Excluded: step.excluded}}
		step.recorder.recordReplicas(&protocol.Acknowledgement{Through: step.through, Settled: true, Report: report})
		if expected := (protocol.Replicas{Sequence: step.through, Excluded: step.expected}); !reflect.DeepEqual(l.stored.Replicas, expected) {
			t.Errorf("after step %d, the replicas are %+v, expected %+v", index, l.stored.Replicas, expected)
		}
	}
}

func TestReplacedSessionBetweenHubsDoesNotRestoreAWithdrawnExclusion(t *testing.T) {
	l := &link{node: &Node{options: Options{Role: RoleHub}}}
	recorder := &uploadRecorder{link: l, peer: &protocol.Hello{Role: string(RoleHub), Epochs: []protocol.Epoch{{ID: 1}}}, epoch: 1}
	recorder.recordReplicas(&protocol.Acknowledgement{Through: 7, Settled: true})
	recorder.recordReplicas(&protocol.Acknowledgement{Through: 7, FeedComplete: true, Deferred: []protocol.Deferral{{ID: "order"}}, DeferredCount: 1})
	if !l.stored.Replicas.Covers("order", 7) {
		t.Errorf("the replicas are %+v, expected no exclusion", l.stored.Replicas)
	}
}
