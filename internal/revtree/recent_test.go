package revtree

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// storedParts is a PartWriter that keeps the leaves and version vector entries.
type storedParts struct {
	head    []byte
	leaves  map[RevisionID][]byte
	entries map[WriterID][]byte
}

func (*storedParts) Reserve(int)                             {}
func (*storedParts) SetBody(RevisionID, []byte)              {}
func (p *storedParts) SetLeaf(id RevisionID, encoded []byte) { p.leaves[id] = slices.Clone(encoded) }
func (p *storedParts) DeleteLeaf(id RevisionID)              { delete(p.leaves, id) }
func (p *storedParts) SetVersionVectorEntry(writer WriterID, encoded []byte) {
	p.entries[writer] = slices.Clone(encoded)
}

// reloadFromParts stores s for the first time, and assembles it with its bodies.
func reloadFromParts(t testing.TB, s *State) *State {
	t.Helper()
	parts := storedParts{leaves: make(map[RevisionID][]byte), entries: make(map[WriterID][]byte)}
	parts.head = s.FlushParts(nil, &parts)
	var assembler Assembler
	for id, encoded := range parts.leaves {
		if err := assembler.AddLeaf(encoded); err != nil {
			t.Fatalf("AddLeaf(%s): %v", id, err)
		}
	}
	for writer, encoded := range parts.entries {
		if err := assembler.AddVersionVectorEntry(writer, encoded); err != nil {
			t.Fatalf("AddVersionVectorEntry(%x): %v", writer, err)
		}
	}
	assembled, err := assembler.BuildState(parts.head)
	if err != nil {
		t.Fatalf("BuildState: %v", err)
	}
	for _, b := range assembled.branches {
		b.Body = newTestLeaf(b.ID, false).Body
	}
	return assembled
}

// addResolvedConflicts adds, each under a new writer id, branches that fork up to 50 generations
// below the winner, their tombstones, and 10 edits of the winner for each.
func addResolvedConflicts(t testing.TB, s *State, random *rand.Rand, count int) {
	t.Helper()
	for range count {
		options, label := Options{Writer: WriterID(random.Uint64()), RevsLimit: 100}, fmt.Sprint(random.Uint64())
		fork := s.Winner().ID.generation - random.Uint64N(50)
		extendTrunk(t, s, s.Winner().ID.generation+10, options)
		options.Writer++
		addTestPath(t, s, newTestPath(label, fork+5, fork, fork), options)
		options.Writer++
		deleteLeaf(t, s, newTestID(fork+5, label), options)
	}
}

func TestSketchListsManyRecentChanges(t *testing.T) {
	runSeeds(t, *historyCount/10, func(t *testing.T, seed uint64) {
		random, options := rand.New(rand.NewPCG(seed, 0)), Options{Writer: 1, RevsLimit: 100}
		hub := new(State)
		addTestPath(t, hub, newTestPath("trunk", 100, 100, 1), options)
		addResolvedConflicts(t, hub, random, 300)
		tablet := hub.Clone()
		extendLeaf(t, tablet, tablet.Winner().ID, "offline", Options{Writer: 2})
		const conflictCount = 100
		addResolvedConflicts(t, hub, random, conflictCount)
		expected := tablet.Clone()
		if _, err := expected.Merge(hub, options); err != nil {
			t.Fatalf("Merge: %v", err)
		}
		encoded, err := AppendTransfer(nil, reloadFromParts(t, hub), AppendHaveSet(nil, tablet), TransferOptions{})
		if err != nil {
			t.Fatalf("AppendTransfer: %v", err)
		}
		if _, err := mergeEncoded(t, tablet, encoded, options); err != nil || tablet.Digest() != expected.Digest() {
			t.Fatalf("merge = %v with digest %x, expected %x", err, tablet.Digest(), expected.Digest())
		}
		// A conflict has a leaf with a test body of 53 bytes, three version vector entries, and a path of six ids.
		if maxBytes := 250 * conflictCount; len(encoded) > maxBytes {
			t.Errorf("the transfer has %d bytes, expected at most %d", len(encoded), maxBytes)
		}
	})
}

// Replicas fall far behind.
func TestWideLeavesMatchGraphAfterLongAbsences(t *testing.T) {
	runSeeds(t, *historyCount/10, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.widenDocument()
		syncByTransfer := func(f *fleet, target, source *replica) {
			encoded, err := AppendTransfer(nil, source.state, AppendHaveSet(nil, target.state), TransferOptions{})
			if err != nil {
				t.Fatalf("AppendTransfer: %v", err)
			}
			if encoded[0] == transferRefused {
				syncByRandomMethod(f, target, source)
			} else if result, err := mergeEncoded(t, target.state, encoded, target.options); err != nil || result.ReissuedLeaves > 0 {
				t.Fatalf("merge = %+v, %v", result, err)
			}
		}
		f.runHistory(40, syncByTransfer, func(r *replica) {
			for range f.random.IntN(40) {
				f.addBranch(r)
			}
			f.resolveConflicts(r)
			// Unlike a snapshot, the state of r has its change numbers.
			if target := f.selectReplica(); target != r {
				maps.Copy(target.known, r.known)
				syncByTransfer(f, target, r)
				f.checkExactLeaves(target)
			}
		})
		f.checkConvergence(syncByTransfer)
	})
}

// A leaf with unrelated dots is superseded only by a path.
func TestWideTransferKeepsLinkToReceiverLeaf(t *testing.T) {
	for _, conflictCount := range []int{0, 20} {
		hub, options := new(State), Options{Writer: 1, RevsLimit: 100}
		addTestPath(t, hub, newTestPath("trunk", 100, 100, 1), options)
		addResolvedConflicts(t, hub, rand.New(rand.NewPCG(1, 0)), conflictCount)
		tablet := hub.Clone()
		addResolvedConflicts(t, hub, rand.New(rand.NewPCG(2, 0)), 20)
		addTestPath(t, tablet, newTestPath("stock", 62, 60, 60), Options{Writer: 2})
		addTestPath(t, hub, newTestPath("stock", 65, 60, 60), options)
		encoded, err := AppendTransfer(nil, hub, AppendHaveSet(nil, tablet), TransferOptions{})
		if err != nil {
			t.Fatalf("AppendTransfer: %v", err)
		}
		if _, err := mergeEncoded(t, tablet, encoded, Options{Writer: 2}); err != nil || !slices.Equal(listLeafIDs(tablet), listLeafIDs(hub)) {
			t.Errorf("merge = %v with leaves %v, expected %v", err, listLeafIDs(tablet), listLeafIDs(hub))
		}
	}
}

func TestSketchIsRepeatedOnce(t *testing.T) {
	hub, options := new(State), Options{Writer: 1, RevsLimit: 100, RepeatsSketch: true}
	addTestPath(t, hub, newTestPath("trunk", 100, 100, 1), options)
	addResolvedConflicts(t, hub, rand.New(rand.NewPCG(1, 0)), 20)
	tablet := hub.Clone()
	addResolvedConflicts(t, hub, rand.New(rand.NewPCG(2, 0)), 100)
	for _, expectedKind := range []byte{haveSetSketch, haveSetLeaves} {
		_, err := mergeEncoded(t, hub, encodeTransfer(t, tablet, AppendHaveSet(nil, hub)), options)
		if kind := AppendHaveSet(nil, hub)[0]; !errors.Is(err, ErrStaleHaveSet) || kind != expectedKind {
			t.Fatalf("merge = %v and the next have set has kind %d, expected ErrStaleHaveSet and %d", err, kind, expectedKind)
		}
	}
}
