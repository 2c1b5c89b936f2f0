package revtree

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// pullWithFetches is pullState for a receiver that fetches the bodies that a transfer omits, as the store does.
func pullWithFetches(t testing.TB, target, source *State, options Options) Result {
	t.Helper()
	options.Admit = func(added []*Leaf, _ []string) error {
		for _, leaf := range added {
			leaf.Body = source.Leaf(leaf.ID).Body
		}
		return nil
	}
	options.LoadContent = func(leaf *Leaf, isReceived bool) ([16]byte, error) {
		if isReceived {
			leaf.Body = source.Leaf(leaf.ID).Body
		}
		return newTestID(1, fmt.Sprint(leaf.ID, leaf.Deleted, string(leaf.Body))).hash, nil
	}
	result, _ := pullState(t, target, source, options)
	if err := target.Validate(); err != nil {
		t.Fatalf("Validate: %v", err)
	}
	return result
}

func syncWithFetches(f *fleet, target, source *replica) {
	target.options.ReplaceWriter = func() WriterID {
		target.options.Writer = WriterID(f.random.Uint64())
		return target.options.Writer
	}
	pullWithFetches(f.t, target.state, source.state, target.options)
}

// inflateCounters raises some counters of s as an arithmetic error, a flipped bit or a mix-up of documents would.
func (f *fleet) inflateCounters(s *State) {
	inflated := slices.Clone(s.versionVector)
	for index, entry := range inflated {
		inflated[index].Counter = min(maxCounter, []uint64{
			entry.Counter, entry.Counter + 1, entry.Counter + 1000<<counterChecksumBits, entry.Counter | 1<<f.random.IntN(62), maxCounter,
			computeNextCounter("other document", Dot{entry.Writer, 2 * minCheckedCounter}, counterOriginal),
		}[f.random.IntN(6)])
		if classifyCounter("", inflated[index]) != counterInvalid {
			inflated[index] = entry // one wrong counter in 32,768 has a valid checksum
		}
	}
	s.raiseVersionVector(inflated)
}

func TestInflatedCountersLoseNoEdit(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		if seed%20 == 0 {
			f.widenDocument()
		}
		checkNoLoss := func(r *replica) {
			if lostEdit, _ := f.compareWithGraph(r); lostEdit {
				t.Fatalf("leaves = %v, expected at least %v", listLeafIDs(r.state), f.graph.listLeaves(r.known))
			}
		}
		f.runHistory(80, syncWithFetches, func(r *replica) {
			if f.random.IntN(15) == 0 {
				device := f.selectReplica().takeSnapshot()
				// A leaf of a high generation without a path could descend from any other.
				leaf := f.createRevision(newTestID(5000, "pruned"))
				if _, err := device.state.AddPath(leaf, []RevisionID{leaf.ID}, Options{Writer: WriterID(f.random.Uint64())}); err != nil {
					t.Fatal(err)
				}
				f.inflateCounters(device.state)
				maps.Copy(r.known, device.known)
				r.known[leaf.ID] = true
				syncWithFetches(f, r, device)
			}
			checkNoLoss(r)
		})
		f.syncUntilUnchanged()
		checkNoLoss(f.replicas[0])
	})
}

// syncUntilUnchanged requires that the exchange ends, with equal digests and contents.
func (f *fleet) syncUntilUnchanged() {
	f.syncAllPairs(syncWithFetches)
	f.checkConvergence(syncWithFetches)
	for _, r := range f.replicas {
		if !slices.EqualFunc(r.state.Leaves(), f.replicas[0].state.Leaves(), func(left, right *Leaf) bool {
			return HasEqualMetadata(left, right) && (bytes.Equal(left.Body, right.Body) || left.IsTerminal())
		}) {
			f.t.Fatalf("the contents of the leaves %v differ between replicas", listLeafIDs(r.state))
		}
	}
}

// contentModel follows honest edits by their unique bodies, because a repair changes revision ids.
type contentModel struct {
	*fleet
	editCount int
	// required holds the bodies that no write has extended, and bodies holds all that an id has named.
	required map[string]bool
	bodies   map[RevisionID][]string
}

func (m *contentModel) createLeaf(generation uint64, deleted bool) Leaf {
	m.editCount++
	return Leaf{ID: newTestID(generation, fmt.Sprint(m.editCount)), Deleted: deleted, Body: fmt.Appendf(nil, `{"edit":%d}`, m.editCount)}
}

func (m *contentModel) writeChild(r *replica, parent Leaf, deleted bool) {
	leaf := m.createLeaf(parent.ID.generation+1, deleted)
	var err error
	if parent.ID.IsExhausted() {
		leaf.ID, err = r.state.RestartBranch(parent.ID, leaf, r.options)
	} else {
		err = r.state.Edit(parent.ID, leaf, r.options)
	}
	if err != nil || r.state.Leaf(leaf.ID) == nil {
		m.t.Fatalf("write to %s: %v; leaves = %v", parent.ID, err, listLeafIDs(r.state))
	}
	for _, body := range m.bodies[parent.ID] {
		delete(m.required, body)
	}
	m.required[string(leaf.Body)] = true
}

// buildDefectiveState returns a state with one leaf and a dot that the device has used before.
func (m *contentModel) buildDefectiveState() *State {
	source := m.selectReplica().state
	leaf := m.createLeaf([]uint64{1, 7, 5000, MaxGeneration - 3, MaxGeneration - 1, MaxGeneration}[m.random.IntN(6)], m.random.IntN(4) == 0)
	leaf.Dots = []Dot{{7, 1 + m.random.Uint64N(3)}}
	if source.LeafCount() > 0 && m.random.IntN(2) == 0 {
		leaf.ID = source.Leaves()[m.random.IntN(source.LeafCount())].ID
	}
	return newState([]branch{{Leaf: leaf}}, slices.Clone(leaf.Dots), nil)
}

func TestDefectiveLeavesLeaveDocumentWritable(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		m := contentModel{fleet: newFleet(t, seed, selectSmallRevsLimit), required: map[string]bool{}, bodies: map[RevisionID][]string{}}
		for range 120 {
			r := m.selectReplica()
			switch choice := m.random.IntN(10); {
			case r.state.LeafCount() == 0:
				m.writeChild(r, Leaf{}, false)
			case choice < 3:
				if parent := r.state.Leaves()[m.random.IntN(r.state.LeafCount())]; !parent.IsTerminal() {
					m.writeChild(r, *parent, m.random.IntN(5) == 0)
				}
			case choice < 8:
				syncWithFetches(m.fleet, r, m.selectReplica().takeSnapshot())
			default:
				options := r.options
				options.VerifyID = func(*Leaf, RevisionID) bool { return false }
				pullWithFetches(t, r.state, m.buildDefectiveState(), options)
			}
			for _, leaf := range r.state.Leaves() {
				m.bodies[leaf.ID] = append(m.bodies[leaf.ID], string(leaf.Body))
			}
		}
		m.syncUntilUnchanged()
		admin := m.selectReplica()
		for body := range m.required {
			if !slices.ContainsFunc(admin.state.Leaves(), func(leaf *Leaf) bool { return string(leaf.Body) == body }) {
				t.Fatalf("edit %s is lost; leaves = %v", body, listLeafIDs(admin.state))
			}
		}
		for admin.state.LiveLeafCount() > 0 {
			m.writeChild(admin, *admin.state.Winner(), true)
		}
		m.syncUntilUnchanged()
		if count := m.replicas[0].state.LiveLeafCount(); count > 0 {
			t.Fatalf("%d live leaves remain after the deletion", count)
		}
	})
}

// buildUncheckedState returns a state with one leaf and the bare ordinals of release d3e9d77.
func buildUncheckedState(t *testing.T, revisions []RevisionID, dot Dot, versionVector ...Dot) *State {
	ancestors, err := newAncestorList(revisions[0], revisions)
	if err != nil {
		t.Fatal(err)
	}
	leaf := newTestLeaf(revisions[0], false)
	leaf.Dots = []Dot{dot}
	return newState([]branch{{Leaf: leaf, ancestors: ancestors}}, VersionVector(versionVector).Union(leaf.Dots), nil)
}

func TestGuardsProtectUncheckedCounters(t *testing.T) {
	for name, test := range map[string]struct {
		root              uint64
		dot, entry        Dot
		expectedLeafCount int
	}{
		"possible descendant":        {root: 41, dot: Dot{2, 1}, entry: Dot{1, 49}, expectedLeafCount: 1},
		"more edits than revisions":  {root: 41, dot: Dot{2, 1}, entry: Dot{1, 1000}, expectedLeafCount: 2},
		"path bypasses the leaf":     {root: 1, dot: Dot{2, 1}, entry: Dot{1, 49}, expectedLeafCount: 2},
		"one dot for two revisions":  {root: 41, dot: Dot{1, 6}, entry: Dot{1, 6}, expectedLeafCount: 2},
		"counter of the other range": {root: 41, dot: Dot{2, 1}, entry: Dot{1, computeNextCounter("", Dot{Writer: 1}, counterOriginal)}, expectedLeafCount: 2},
	} {
		honest := buildUncheckedState(t, newTestPath("honest", 6, 1, 1), Dot{1, 6})
		other := buildUncheckedState(t, newTestPath("other", 50, 1, test.root), test.dot, test.entry)
		for _, pair := range [][2]*State{{honest.Clone(), other.Clone()}, {other, honest}} {
			pullWithFetches(t, pair[0], pair[1], Options{Writer: 3})
			pullWithFetches(t, pair[1], pair[0], Options{Writer: 4})
			if pair[0].LeafCount() != test.expectedLeafCount || pair[0].Digest() != pair[1].Digest() {
				t.Errorf("%s: leaves = %v and %v, expected %d on both", name, listLeafIDs(pair[0]), listLeafIDs(pair[1]), test.expectedLeafCount)
			}
		}
	}
}

// Release d3e9d77 drops a leaf for an inflated counter, and its version vector then covers the leaf's other dots.
func TestInflatedCounterOutweighsOtherDots(t *testing.T) {
	var honest, identical, release State
	addTestPath(t, &honest, newTestPath("honest", 3, 1, 1), Options{Writer: 1})
	addTestPath(t, &identical, newTestPath("honest", 3, 1, 1), Options{Writer: 2})
	pullWithFetches(t, &honest, &identical, Options{Writer: 1})
	addTestPath(t, &release, newTestPath("other", 50, 1, 50), Options{Writer: 3})
	release.raiseVersionVector(honest.versionVector.Union(VersionVector{{1, maxCounter}}))
	pullWithFetches(t, &honest, &release, Options{Writer: 4})
	if honest.LeafCount() != 2 {
		t.Errorf("leaves = %v, expected 2", listLeafIDs(&honest))
	}
}

// A device gives two nodes different paths for one id. Only one of the paths includes the honest leaf.
func TestContradictoryPathsDoNotReissueForever(t *testing.T) {
	var first, second State
	addTestPath(t, &first, newTestPath("honest", 3, 1, 1), Options{Writer: 1})
	addTestPath(t, &first, newTestPath("other", 4, 1, 1), Options{Writer: 1})
	addTestPath(t, &second, append(newTestPath("other", 4, 1, 4), newTestPath("honest", 3, 1, 1)...), Options{Writer: 2})
	for range 3 {
		pullWithFetches(t, &second, &first, Options{Writer: 2})
		pullWithFetches(t, &first, &second, Options{Writer: 1})
	}
	if first.Digest() != second.Digest() {
		t.Errorf("leaves = %v and %v, expected equal states", listLeafIDs(&first), listLeafIDs(&second))
	}
}

func TestPathBytesAreBounded(t *testing.T) {
	t.Parallel()
	var s State
	options := Options{RevsLimit: MaxPathLength}
	// Paths are immutable, so the branches can share these bytes.
	ancestors := ancestorList{bytes.Repeat(RevisionID{text: fmt.Sprintf("%0128d", 0)}.appendEncodedHash(nil), 20_000), 20_000}
	for index := range 70 {
		leaf := newTestLeaf(newTestID(50_000, fmt.Sprint(index)), false)
		leaf.Dots = []Dot{{WriterID(1 + index), 1}}
		if _, err := s.Merge(newState([]branch{{Leaf: leaf, ancestors: ancestors}}, leaf.Dots, nil), options); err != nil {
			t.Fatal(err)
		}
	}
	if s.LeafCount() != 70 || s.index.pathBytes > maxStoredPathBytes+1<<20 {
		t.Errorf("%d leaves have %d path bytes, expected 70 and about %d", s.LeafCount(), s.index.pathBytes, maxStoredPathBytes)
	}
}

// A counter that jumps in a device's memory gets a valid checksum, but covers only that device's edits.
func TestJumpOfOwnCounterLosesNoEdit(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.runHistory(80, syncWithFetches, func(r *replica) {
			if counter := r.state.versionVector.Counter(r.options.Writer); counter > 0 && f.random.IntN(5) == 0 {
				jumped := Dot{r.options.Writer, counter + 1<<(20+f.random.IntN(30))}
				r.state.raiseVersionVector(VersionVector{{jumped.Writer, computeNextCounter("", jumped, counterOriginal)}})
			}
			if lostEdit, _ := f.compareWithGraph(r); lostEdit {
				t.Fatalf("leaves = %v, expected at least %v", listLeafIDs(r.state), f.graph.listLeaves(r.known))
			}
		})
		f.syncUntilUnchanged()
	})
}

func TestGuardsStopInflatedCounterWithValidChecksum(t *testing.T) {
	for name, test := range map[string]struct {
		generation, rootGeneration uint64
		authorWriter               WriterID
	}{
		"no higher generation":     {6, 6, 4},
		"path bypasses the leaf":   {50, 1, 4},
		"author has not restarted": {50, 50, 1},
	} {
		var author, hub State
		addTestPath(t, &author, newTestPath("honest", 6, 1, 1), Options{Writer: 1})
		addTestPath(t, &hub, newTestPath("other", test.generation, 1, test.rootGeneration), Options{Writer: 2})
		hub.raiseVersionVector(VersionVector{{1, computeNextCounter("", Dot{1, 1 << 40}, counterOriginal)}})
		for range 2 {
			pullWithFetches(t, &hub, &author, Options{Writer: 3})
			pullWithFetches(t, &author, &hub, Options{Writer: test.authorWriter, ReplaceWriter: func() WriterID { return 5 }})
		}
		if hub.LeafCount() != 2 || hub.Digest() != author.Digest() {
			t.Errorf("%s: leaves = %v and %v, expected 2 on both", name, listLeafIDs(&hub), listLeafIDs(&author))
		}
	}
}

func TestContentsUnderOneReissuedDotAreCompared(t *testing.T) {
	var hubs [2]State
	for index := range hubs {
		leaf := Leaf{ID: newTestID(1, "same"), Body: fmt.Appendf(nil, `{"version":%d}`, index)}
		leaf.Dots = []Dot{{7, computeNextCounter("", Dot{Writer: 7}, counterReissued)}}
		options := Options{Writer: WriterID(1 + index), VerifyID: func(*Leaf, RevisionID) bool { return index == 0 }}
		pullWithFetches(t, &hubs[index], newState([]branch{{Leaf: leaf}}, slices.Clone(leaf.Dots), nil), options)
	}
	pullWithFetches(t, &hubs[1], &hubs[0], Options{Writer: 2})
	pullWithFetches(t, &hubs[0], &hubs[1], Options{Writer: 1})
	if hubs[0].LeafCount() != 2 {
		t.Errorf("leaves = %v, expected one for each of 2 contents", listLeafIDs(&hubs[0]))
	}
}

func TestUnfetchedEqualLeavesDoNotCountAsGrowth(t *testing.T) {
	var states [2]State
	for index := range states {
		addTestPath(t, &states[index], newTestPath("same", 1, 0, 1), Options{Writer: WriterID(1 + index)})
	}
	options := Options{Writer: 1, MaxSize: ScaleLimits(1), Admit: func([]*Leaf, []string) error { return ErrMissingBody }}
	options.MaxSize[quantityLeaves] = 1
	options.LoadContent = func(leaf *Leaf, _ bool) ([16]byte, error) { return newTestID(1, string(leaf.Body)).hash, nil }
	states[1].Winner().Body = nil // as in a transfer that omits its bodies
	if _, err := states[0].Merge(&states[1], options); !errors.Is(err, ErrMissingBody) {
		t.Errorf("Merge = %v, expected ErrMissingBody", err)
	}
}

func TestMaxSizeCannotExceedCeiling(t *testing.T) {
	var s, remote State
	addTestPath(t, &remote, newTestPath("leaf", 1, 0, 1), Options{Writer: 1})
	for index := range ceilingFactor*MaxChannelHistory + 1 {
		remote.channelHistory = append(remote.channelHistory, fmt.Sprintf("%06d", index))
	}
	for _, maxSize := range []Size{{}, ScaleLimits(MergeLimitFactor)} {
		if _, err := s.Merge(&remote, Options{MaxSize: maxSize}); !errors.Is(err, ErrLimitExceeded) || s.LeafCount() != 0 {
			t.Errorf("Merge with MaxSize %v = %v, expected ErrLimitExceeded and no change", maxSize, err)
		}
	}
}
