package revtree

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
)

// buildHotState returns a state at generation 900, and the have set of a copy taken at haveSetGeneration.
func buildHotState(t testing.TB, haveSetGeneration uint64) (s *State, encodedHaveSet []byte) {
	s = new(State)
	var parent RevisionID
	for parent.generation < 900 {
		leaf := newTestLeaf(newTestID(parent.generation+1, "trunk"), false, "crew-1", "depot-1")
		if err := s.Edit(parent, leaf, Options{Writer: WriterID(parent.generation % 3), RevsLimit: 100}); err != nil {
			t.Fatal(err)
		}
		if parent = leaf.ID; parent.generation == haveSetGeneration {
			encodedHaveSet = AppendHaveSet(nil, s)
		}
	}
	return s, encodedHaveSet
}

func TestTransferOmitsWhatTheReceiverHolds(t *testing.T) {
	for _, test := range []struct {
		haveSetGeneration uint64
		expectedAncestors int
		expectsBody       bool
	}{{0, 99, true}, {60, 99, true}, {895, 5, true}, {900, 0, false}} {
		s, encodedHaveSet := buildHotState(t, test.haveSetGeneration)
		transfer, err := DecodeTransfer(encodeTransfer(t, s, encodedHaveSet))
		if err != nil {
			t.Fatal(err)
		}
		if b := transfer.branches[0]; b.ancestors.count != test.expectedAncestors || (b.Body != nil) != test.expectsBody {
			t.Errorf("%+v: transfer has %d ancestors and body %q", test, b.ancestors.count, b.Body)
		}
	}
}

func TestSingleLeafPathsDoNotAllocate(t *testing.T) {
	s, encodedHaveSet := buildHotState(t, 895)
	encoded, buffer := AppendState(nil, s), make([]byte, 0, 4096)
	allocations := testing.AllocsPerRun(10, func() {
		_, transferErr := AppendEncodedTransfer(buffer, encoded, encodedHaveSet, TransferOptions{})
		_, haveSetErr := AppendEncodedHaveSet(buffer, encoded)
		if transferErr != nil || haveSetErr != nil {
			t.Fatal(transferErr, haveSetErr)
		}
	})
	if allocations != 0 {
		t.Errorf("allocations = %v, expected 0", allocations)
	}
}

func TestBodiesOverBudgetAreStaged(t *testing.T) {
	source, target := buildWideState(t, 5, branchShapes[0].getPath), new(State)
	budget := TransferOptions{MaxBodyBytes: 100}
	encoded, err := AppendTransfer(nil, source, nil, budget)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := mergeEncoded(t, target, encoded, Options{}); !errors.Is(err, ErrMissingBody) || target.LeafCount()+len(target.VersionVector()) != 0 {
		t.Fatalf("merge without bodies = %v and %d leaves, expected ErrMissingBody and none", err, target.LeafCount())
	}
	staged := source.Clone()
	newID := extendLeaf(t, source, source.Winner().ID, "later", Options{Writer: 99})
	if encoded, err = AppendTransfer(nil, source, AppendStagedHaveSet(nil, nil, staged.VersionVector()), budget); err != nil {
		t.Fatal(err)
	}
	_, err = mergeEncoded(t, target, encoded, Options{Admit: func(added []*Leaf, _ []string) error {
		for _, leaf := range added {
			if (leaf.Body != nil) != (leaf.ID == newID) {
				return fmt.Errorf("leaf %s has body %q", leaf.ID, leaf.Body)
			}
			if leaf.Body == nil {
				leaf.Body = staged.Leaf(leaf.ID).Body
			}
		}
		return nil
	}})
	checkValid(t, target)
	if err != nil || target.Digest() != source.Digest() {
		t.Fatalf("merge with staged bodies = %v, digest %x; expected %x", err, target.Digest(), source.Digest())
	}
}

func TestPathsOverBudgetAreShortened(t *testing.T) {
	source, target := buildWideState(t, 50, branchShapes[2].getPath), new(State)
	encoded, err := AppendTransfer(nil, source, nil, TransferOptions{MaxPathBytes: 50 * 10 * 17})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := mergeEncoded(t, target, encoded, Options{}); err != nil || target.Digest() != source.Digest() {
		t.Fatalf("merge = %v, digest %x; expected %x", err, target.Digest(), source.Digest())
	}
	if length := len(target.Path(target.Winner().ID)); length != 11 {
		t.Errorf("path length = %d, expected 11", length)
	}
}

func TestAttachmentsTransferWithoutAncestors(t *testing.T) {
	source, target := new(State), new(State)
	leaf := newTestLeaf(newTestID(900, "trunk"), false, "crew-1")
	leaf.Attachments = []Attachment{{Name: "a.jpg", ContentType: "image/jpeg", Length: 1 << 30, SHA256: [32]byte{1}, MD5: [16]byte{2}, RevisionPosition: 3}}
	if _, err := source.AddPath(leaf, []RevisionID{leaf.ID}, Options{}); err != nil {
		t.Fatal(err)
	}
	pullState(t, target, source, Options{Writer: 1})
	if !reflect.DeepEqual(target.Winner(), source.Winner()) {
		t.Errorf("leaf = %+v, expected %+v", target.Winner(), source.Winner())
	}
}

func TestWideSyncCostsOneBodyPlus4KB(t *testing.T) {
	for _, shape := range branchShapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			source, target := buildWideState(t, 2000, shape.getPath), new(State)
			options := Options{Writer: 1 << 40, RevsLimit: 100}
			checkSync := func(step string, maxBytes int) {
				_, byteCount := pullState(t, target, source, Options{Writer: 1 << 41, RevsLimit: 100})
				if byteCount > maxBytes || target.Digest() != source.Digest() || !slices.Equal(target.Path(target.Winner().ID), source.Path(source.Winner().ID)) {
					t.Fatalf("%s: %d bytes, digest %x; expected at most %d and %x, with equal paths", step, byteCount, target.Digest(), maxBytes, source.Digest())
				}
			}
			checkSync("empty receiver", 4<<20)
			extendLeaf(t, source, source.Winner().ID, "edit", options)
			checkSync("one edit", 1500)
			addTestPath(t, source, shape.getPath(2000), options)
			checkSync("one more branch", 3200)
			for index := range 200 {
				addTestPath(t, source, shape.getPath(3000+index), options)
			}
			checkSync("more than a sketch can list", 600<<10)
			extendLeaf(t, source, source.Winner().ID, "edit", options)
			checkSync("a sketch again", 1500)
			checkValid(t, target)
		})
	}
}

func TestDeltaForAnotherStateIsStale(t *testing.T) {
	source := buildWideState(t, 40, branchShapes[0].getPath)
	encodedHaveSet := AppendHaveSet(nil, source)
	extendLeaf(t, source, source.Winner().ID, "edit", Options{Writer: 99})
	encoded := encodeTransfer(t, source, encodedHaveSet)
	for _, branchCount := range []int{0, 1, 39} {
		target := buildWideState(t, branchCount, branchShapes[0].getPath)
		if _, err := mergeEncoded(t, target, encoded, Options{}); !errors.Is(err, ErrStaleHaveSet) || target.LeafCount() != branchCount {
			t.Errorf("merge into %d branches = %v and %d leaves, expected ErrStaleHaveSet and no change", branchCount, err, target.LeafCount())
		}
	}
}

func TestTruncatedTransferIsRejected(t *testing.T) {
	for _, s := range buildSeedStates(t) {
		encoded := encodeTransfer(t, s, nil)
		for length := range encoded {
			if _, err := DecodeTransfer(encoded[:length]); !errors.Is(err, ErrInvalidEncoding) {
				t.Fatalf("DecodeTransfer of %d of %d bytes = %v, expected ErrInvalidEncoding", length, len(encoded), err)
			}
		}
	}
}

func BenchmarkEncodedTransfer(b *testing.B) {
	hot, hotHaveSet := buildHotState(b, 895)
	ordinary := new(State)
	parent := extendLeaf(b, ordinary, RevisionID{}, "trunk", Options{Writer: 1})
	ordinaryHaveSet := AppendHaveSet(nil, ordinary)
	leaf := Leaf{ID: newTestID(2, "trunk"), Channels: []string{"crew-1", "depot-1"}, Body: make([]byte, 2000)}
	if err := ordinary.Edit(parent, leaf, Options{Writer: 2}); err != nil {
		b.Fatal(err)
	}
	for name, input := range map[string][2][]byte{"ordinary": {AppendState(nil, ordinary), ordinaryHaveSet}, "hot": {AppendState(nil, hot), hotHaveSet}} {
		b.Run(name, func(b *testing.B) {
			buffer := make([]byte, 0, 8192)
			for b.Loop() {
				if _, err := AppendEncodedTransfer(buffer, input[0], input[1], TransferOptions{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestStagedWideStateSendsItsPathsOnce(t *testing.T) {
	source, target := buildWideState(t, 50, branchShapes[2].getPath), new(State)
	budget := TransferOptions{MaxBodyBytes: 100}
	options := Options{Admit: func(added []*Leaf, _ []string) error {
		for _, leaf := range added {
			leaf.Body = source.Leaf(leaf.ID).Body
		}
		return nil
	}}
	listing, err := AppendTransfer(nil, source, nil, budget)
	if err != nil || len(listing) > 50*64 {
		t.Fatalf("first transfer has %d bytes, error %v; expected at most 64 per leaf", len(listing), err)
	}
	if _, err := mergeEncoded(t, target, listing, options); !errors.Is(err, ErrPathsOmitted) || target.LeafCount()+len(target.VersionVector()) != 0 {
		t.Fatalf("merge with every body staged = %v and %d leaves, expected ErrPathsOmitted and none", err, target.LeafCount())
	}
	encoded, err := AppendTransfer(nil, source, AppendStagedHaveSet(nil, nil, source.VersionVector()), budget)
	if err == nil {
		_, err = mergeEncoded(t, target, encoded, options)
	}
	if err != nil || !slices.Equal(AppendState(nil, target), AppendState(nil, source)) {
		t.Fatalf("second merge = %v, expected the source's leaves and paths", err)
	}
}

func TestOnlyAnAncestorIsSuperseded(t *testing.T) {
	old := new(State)
	parent := extendLeaf(t, old, RevisionID{}, "trunk", Options{Writer: 1})
	newer, sibling := reloadState(t, old), reloadState(t, old)
	extendLeaf(t, newer, extendLeaf(t, newer, parent, "trunk", Options{Writer: 1}), "trunk", Options{Writer: 1})
	extendLeaf(t, sibling, parent, "branch", Options{Writer: 2})
	for senderIndex, sender := range []*State{old, newer, sibling} {
		for receiverIndex, receiver := range []*State{old, newer, sibling, new(State)} {
			encodedHaveSet := AppendHaveSet(nil, receiver)
			if actual := IsSuperseded("", encodeTransfer(t, sender, encodedHaveSet), encodedHaveSet); actual != (sender == old && (receiver == newer || receiver == sibling)) {
				t.Errorf("IsSuperseded = %v for sender %d and receiver %d", actual, senderIndex, receiverIndex)
			}
		}
	}
}
