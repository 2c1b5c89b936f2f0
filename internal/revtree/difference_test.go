package revtree

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func describeLeaves(leaves []*Leaf) string {
	var headers []string
	for _, leaf := range slices.SortedFunc(slices.Values(leaves), CompareLeaves) {
		headers = append(headers, fmt.Sprint(leaf.ID, leaf.Deleted, leaf.Dots, leaf.Channels))
	}
	return fmt.Sprint(headers)
}

func TestCompletedDifferenceDescribesTheSender(t *testing.T) {
	addLeaf := func(s *State, writer WriterID, path ...string) {
		ids := make([]RevisionID, len(path))
		for index, text := range path {
			var err error
			ids[index], err = ParseRevisionID(text)
			require.NoError(t, err)
		}
		_, err := s.AddPath(Leaf{ID: ids[0], Channels: []string{path[0]}, Body: []byte("{}")}, ids, Options{Writer: writer})
		require.NoError(t, err)
	}
	receiver := new(State)
	for index := range 20 {
		addLeaf(receiver, WriterID(1+index%3), fmt.Sprint("1-", index))
	}
	sender := receiver.Clone()
	addLeaf(sender, 1, "2-sender", "1-0")
	addLeaf(sender, 8, "1-new")
	addLeaf(receiver, 2, "2-before", "1-1")
	addLeaf(receiver, 9, "1-unsent")
	encoded, err := AppendTransfer(nil, sender, AppendHaveSet(nil, receiver), TransferOptions{})
	require.NoError(t, err)
	// These edits follow the sketch, so only the undo log has the shared leaf 1-2 and the counter of writer 3.
	addLeaf(receiver, 3, "2-after", "1-2")
	addLeaf(receiver, 10, "3-after", "2-before")

	transfer, err := DecodeTransfer(encoded)
	require.NoError(t, err)
	require.NoError(t, receiver.CompleteTransfer(transfer))
	if transfer.kind != transferDifference || !slices.Equal(transfer.VersionVector(), sender.VersionVector()) {
		t.Errorf("kind %d has the version vector %v, expected a difference with %v", transfer.kind, transfer.VersionVector(), sender.VersionVector())
	}
	if actual, expected := describeLeaves(slices.Collect(transfer.Leaves())), describeLeaves(sender.Leaves()); actual != expected {
		t.Errorf("Leaves() = %s, expected %s", actual, expected)
	}
}
