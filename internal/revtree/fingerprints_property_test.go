package revtree

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A fingerprintNode is the storage beside the state of a replica.
type fingerprintNode struct {
	blocks  FingerprintBlocks
	members map[uint64]bool
	gaps    *Gaps
}

// A fingerprintFleet exchanges fingerprints as the sync layer does. A restarted replica has lost its own.
type fingerprintFleet struct {
	*fleet
	nodes map[*State]*fingerprintNode
	// reissuedCount sums Result.ReissuedLeaves.
	reissuedCount int
}

func newFingerprintFleet(t *testing.T, seed uint64, demands ...FingerprintDemand) *fingerprintFleet {
	f := &fingerprintFleet{fleet: newFleet(t, seed, selectSmallRevsLimit), nodes: map[*State]*fingerprintNode{}}
	for _, r := range f.replicas {
		r.options.FingerprintDemand = demands[f.random.IntN(len(demands))]
		r.options.LoadGaps = func() *Gaps { return f.getNode(r).gaps }
		r.options.HasFingerprint = func(_, fingerprint uint64) bool { return f.getNode(r).members[fingerprint] }
		r.options.OnPrune = func(generation, fingerprint uint64) {
			if node := f.getNode(r); !node.members[fingerprint] {
				node.members[fingerprint] = true
				node.blocks.Add(generation, fingerprint)
			}
		}
	}
	return f
}

func (f *fingerprintFleet) getNode(r *replica) *fingerprintNode {
	if f.nodes[r.state] == nil {
		f.nodes[r.state] = &fingerprintNode{FingerprintBlocks{}, map[uint64]bool{}, new(r.state.ComputePathGaps())}
	}
	return f.nodes[r.state]
}

func (f *fingerprintFleet) readStored(r *replica) StoredFingerprints {
	stored := StoredFingerprints{Blocks: FingerprintBlocks{}, Gaps: *f.getNode(r).gaps}
	f.getNode(r).blocks.Visit(stored.Blocks.Add)
	return stored
}

func (f *fingerprintFleet) pullWithFingerprints(_ *fleet, target, source *replica) {
	var refused []byte
	for range 4 {
		haveSet := AppendHaveSet(nil, target.state)
		encoded := encodeTransfer(f.t, source.state, haveSet)
		if refused != nil {
			request := FingerprintRequest{State: target.state}
			if request.Refused, _ = DecodeTransfer(refused); target.options.FingerprintDemand >= DemandForGaps {
				request.Stored = new(f.readStored(target))
			}
			reply, err := AppendFingerprintTransfer(nil, encoded, AppendFingerprintRequest(nil, haveSet, request), source.state, f.readStored(source), nil)
			require.NoError(f.t, err)
			encoded = RestoreOmittedState(reply, refused)
		}
		options := target.options
		options.Admit = func(added []*Leaf, _ []string) error { // The sync layer fetches the body of a covered leaf.
			for _, leaf := range added {
				leaf.Body = f.graph.leaves[leaf.ID].Body
			}
			return nil
		}
		result, err := mergeEncoded(f.t, target.state, encoded, options)
		if errors.Is(err, ErrFingerprintsOmitted) {
			refused = encoded
		} else if !errors.Is(err, ErrStaleHaveSet) {
			require.NoError(f.t, err)
			f.reissuedCount += result.ReissuedLeaves
			for id := range source.known {
				target.known[id] = true
			}
			return
		}
	}
	f.t.Fatal("the transfer was refused 4 times")
}

// checkGaps requires that r knows every ancestor above its gaps.
func (f *fingerprintFleet) checkGaps(r *replica) {
	node := f.getNode(r)
	for _, leaf := range r.state.Leaves() {
		for id := leaf.ID; id.generation > node.gaps.MaxGeneration(); id = f.graph.parents[id] {
			if !r.state.Contains(id) && !node.members[id.Fingerprint()] {
				f.t.Fatalf("ancestor %s of leaf %s is unknown, but the gaps are %+v", id, leaf.ID, *node.gaps)
			}
		}
	}
}

func (f *fingerprintFleet) runSteps(injectFault, checkReplica func(*replica)) {
	for range 120 {
		r, source := f.selectReplica(), f.selectReplica()
		switch choice := f.random.IntN(10); {
		case choice < 4:
			for range []int{1, 1, 2, 3, 8, 40}[f.random.IntN(6)] {
				f.editRandomLeaf(r)
			}
		case choice == 9:
			injectFault(r)
		case r != source:
			f.pullWithFingerprints(nil, r, source)
		}
		f.checkGaps(r)
		checkReplica(r)
	}
	f.checkConvergence(f.pullWithFingerprints)
	checkReplica(f.replicas[0])
}

func TestIncompleteFingerprintsRefuteNoValidCounter(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFingerprintFleet(t, seed, DemandNever, DemandForConflicts, DemandForGaps, DemandAlways)
		for seed%5 == 0 && !f.replicas[0].state.IsWide() {
			f.editRandomLeaf(f.replicas[0])
			f.addBranch(f.replicas[0])
		}
		if f.runSteps(f.restartReplica, f.checkExactLeaves); f.reissuedCount > 0 {
			t.Fatalf("%d leaves were reissued, expected 0", f.reissuedCount)
		}
	})
}

// Replicas that share a writer id issue each other's dots, as two runs of one memory snapshot do.
func TestServersMatchUnprunedGraphDespiteRepeatedDotsAndEdits(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFingerprintFleet(t, seed, DemandForGaps)
		f.repeatsEdits = seed%2 == 0
		f.runSteps(func(r *replica) { r.options.Writer = f.selectReplica().options.Writer }, f.checkExactLeaves)
	})
}

func TestRequestTellsAncestorsFromLeavesThatACounterHasDiscarded(t *testing.T) {
	ancestors, covered := FingerprintBlocks{}, FingerprintBlocks{}
	for _, fingerprint := range []uint64{1, 2} {
		ancestors.Add(1, fingerprint)
		covered.Add(1, ToggleCovered(fingerprint))
	}
	request := decodedRequest{ranges: (&FingerprintRequest{State: new(State), Stored: &StoredFingerprints{Blocks: covered}}).computeRanges()}
	if missing := request.selectMissing(ancestors); len(missing[0]) != len(ancestors[0]) {
		t.Errorf("selectMissing() = %v, expected %v", missing, ancestors)
	}
}

func TestOnlyAReplyToAnEmptyRequestHasAllFingerprints(t *testing.T) {
	var state State
	addTestPath(t, &state, newTestPath("trunk", 5, 1, 1), Options{Writer: 1})
	for requester, expected := range map[*State]bool{new(State): true, &state: false} {
		request := AppendFingerprintRequest(nil, nil, FingerprintRequest{State: requester, Stored: &StoredFingerprints{Blocks: FingerprintBlocks{}}})
		reply, err := AppendFingerprintTransfer(nil, encodeTransfer(t, &state, nil), request, &state, StoredFingerprints{Blocks: FingerprintBlocks{}}, nil)
		require.NoError(t, err)
		if transfer, err := DecodeTransfer(reply); err != nil || transfer.HasAllFingerprints() != expected {
			t.Errorf("DecodeTransfer() = %+v, %v, expected HasAllFingerprints() = %v", transfer, err, expected)
		}
	}
}
