package revtree

import (
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// newTestID returns a binary-hash id that depends on generation and label.
func newTestID(generation uint64, label string) RevisionID {
	return NewHashedRevisionID(generation, md5.Sum(fmt.Appendf(nil, "%d %s", generation, label)))
}

func newTestLeaf(id RevisionID, deleted bool, channels ...string) Leaf {
	return Leaf{ID: id, Deleted: deleted, Channels: channels, Body: fmt.Appendf(nil, `{"revision":%q}`, id)}
}

// newTestPath returns generations tip down to root, labelled label above fork and "trunk" from fork down.
func newTestPath(label string, tip, fork, root uint64) (revisions []RevisionID) {
	for generation := tip; generation >= root; generation-- {
		if generation <= fork {
			label = "trunk"
		}
		revisions = append(revisions, newTestID(generation, label))
	}
	return revisions
}

func addTestPath(t testing.TB, s *State, revisions []RevisionID, options Options) Result {
	t.Helper()
	result, err := s.AddPath(newTestLeaf(revisions[0], false), revisions, options)
	if err != nil {
		t.Fatalf("AddPath(%s): %v", revisions[0], err)
	}
	return result
}

func extendLeaf(t testing.TB, s *State, parent RevisionID, label string, options Options) RevisionID {
	t.Helper()
	id := newTestID(parent.generation+1, label)
	if err := s.Edit(parent, newTestLeaf(id, false), options); err != nil {
		t.Fatalf("Edit(%s): %v", parent, err)
	}
	return id
}

func listLeafIDs(s *State) (ids []RevisionID) {
	for _, leaf := range s.Leaves() {
		ids = append(ids, leaf.ID)
	}
	return ids
}

// encodeTransfer also checks that the encoded-state functions agree with the State functions.
func encodeTransfer(t testing.TB, source *State, encodedHaveSet []byte) []byte {
	t.Helper()
	encoded, err := AppendTransfer(nil, source, encodedHaveSet, TransferOptions{})
	if err != nil {
		t.Fatalf("AppendTransfer: %v", err)
	}
	if !source.IsWide() {
		direct, err := AppendEncodedTransfer(nil, AppendState(nil, source), encodedHaveSet, TransferOptions{})
		if err != nil || !slices.Equal(direct, encoded) {
			t.Fatalf("AppendEncodedTransfer = %x, %v; expected %x", direct, err, encoded)
		}
	}
	return encoded
}

func mergeEncoded(t testing.TB, target *State, encoded []byte, options Options) (Result, error) {
	t.Helper()
	transfer, err := DecodeTransfer(encoded)
	if err != nil {
		t.Fatalf("DecodeTransfer: %v", err)
	}
	return target.MergeTransfer(transfer, options)
}

// pullState merges source into target as the sync layer does, and returns the bytes exchanged.
func pullState(t testing.TB, target, source *State, options Options) (result Result, byteCount int) {
	t.Helper()
	for attempt := range 2 {
		encodedHaveSet := AppendHaveSet(nil, target)
		encoded := encodeTransfer(t, source, encodedHaveSet)
		byteCount += len(encodedHaveSet) + len(encoded)
		result, err := mergeEncoded(t, target, encoded, options)
		if err == nil {
			return result, byteCount
		}
		if !errors.Is(err, ErrStaleHaveSet) {
			t.Fatalf("MergeTransfer, attempt %d: %v", attempt, err)
		}
	}
	t.Fatal("MergeTransfer returned ErrStaleHaveSet for a leaf have set")
	return Result{}, 0
}

func reloadState(t testing.TB, s *State) *State {
	t.Helper()
	decoded, err := DecodeState(AppendState(nil, s))
	if err != nil {
		t.Fatalf("DecodeState: %v", err)
	}
	return decoded
}

func checkValid(t testing.TB, s *State) {
	t.Helper()
	if err := s.Validate(); err != nil {
		t.Fatalf("Validate: %v", err)
	}
	for _, leaf := range s.Leaves() {
		if expected := newTestLeaf(leaf.ID, false).Body; !slices.Equal(leaf.Body, expected) {
			t.Fatalf("body of %s = %q, expected %q", leaf.ID, leaf.Body, expected)
		}
	}
}

// branchShapes return the path of the index-th of many branches.
var branchShapes = []struct {
	name    string
	getPath func(index int) []RevisionID
}{
	{"siblings", func(index int) []RevisionID { return newTestPath(fmt.Sprint(index), 901, 900, 802) }},
	{"trunk", func(index int) []RevisionID {
		fork := uint64(100 + 17*index)
		return newTestPath(fmt.Sprint(index), fork+5, fork, fork-94)
	}},
	{"disjoint", func(index int) []RevisionID { return newTestPath(fmt.Sprint(index), 900, 0, 801) }},
}

func buildWideState(t testing.TB, branchCount int, getPath func(int) []RevisionID) *State {
	t.Helper()
	s := new(State)
	for index := range branchCount {
		addTestPath(t, s, getPath(index), Options{Writer: WriterID(1 + index), RevsLimit: 100})
	}
	return s
}
