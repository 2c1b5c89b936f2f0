package delta

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func (r *replica) writeCounters(name string, count int) {
	for index := range count {
		r.write(fmt.Sprintf(`{"description":"the text that no edit changes","%s":%d}`, name, index))
	}
}

func (r *replica) requireSamePath(sender *replica) {
	r.t.Helper()
	id := sender.state.Winner().ID
	if actual, expected := r.state.Path(id), sender.state.Path(id); !slices.Equal(actual, expected) {
		r.t.Errorf("path = %v, expected %v", actual, expected)
	}
}

func TestEntryOmitsTheIDsThatTheReceiverCanCompute(t *testing.T) {
	const heldBytes = 1
	for name, test := range map[string]struct {
		editCount, expectedBytes    int
		hasForeignIDs, omitsRouting bool
	}{
		"one edit":      {editCount: 1, expectedBytes: heldBytes},
		"three edits":   {editCount: 3, expectedBytes: heldBytes + 2*hashBytes},
		"foreign id":    {editCount: 1, expectedBytes: heldBytes + hashBytes, hasForeignIDs: true},
		"release 0.4.0": {editCount: 3, expectedBytes: hashBytes + 3*(1+hashBytes), omitsRouting: true},
	} {
		t.Run(name, func(t *testing.T) {
			hub := newReplica(t, 1)
			hub.hasForeignIDs = test.hasForeignIDs
			hub.writeCounters("a", 2)
			tablet := hub.clone(2)
			hub.writeCounters("b", test.editCount)
			block := hub.encode(Options{Base: tablet.document.Sequence, OmitsRouting: test.omitsRouting})
			if !tablet.apply(block, hub) || len(block.Verbatim) != checkBytes+test.expectedBytes {
				t.Errorf("the entry fails or has %d bytes of hashes, expected %d", len(block.Verbatim), checkBytes+test.expectedBytes)
			}
			tablet.requireSamePath(hub)
		})
	}
}

func TestWronglyDerivedIDFailsTheEntry(t *testing.T) {
	hub := newReplica(t, 1)
	hub.hasForeignIDs = true
	hub.writeCounters("a", 1)
	tablet := hub.clone(2)
	hub.writeCounters("b", 1)
	hub.document.Stamps = append(hub.document.Stamps, 1)
	if tablet.apply(hub.encode(Options{Base: tablet.document.Sequence}), hub) {
		t.Error("the entry applies, expected its check to refuse the derived id")
	}
}

func TestConflictCarriesItsWholePathIfThePeerHasPrunedTheFork(t *testing.T) {
	hub := newReplica(t, 1)
	hub.writeCounters("a", 5)
	tablet, base := hub.clone(2), hub.document.Sequence
	tablet.writeCounters("b", 2)
	edited := tablet.clone(2)
	hub.writeCounters("c", 150)
	tablet.merge(hub)
	if !hub.apply(tablet.encode(Options{Base: base, OmitAfter: edited.document.Sequence}), tablet) {
		t.Fatal("the entry fails, expected it to apply")
	}
	hub.requireSamePath(edited)
}

func TestAbbreviatedAncestorsStayOnTheReceiver(t *testing.T) {
	hub := newReplica(t, 1)
	hub.writeCounters("a", 2)
	tablet, base := hub.clone(2), hub.document.Sequence
	hub.writeCounters("b", 5)
	path := hub.state.Path(hub.state.Winner().ID)
	block := hub.encode(Options{Base: base, AbbreviatesPaths: true})
	if expected := checkBytes + 1 + hashBytes + 3*revtree.AbbreviationBytes; !tablet.apply(block, hub) || len(block.Verbatim) != expected {
		t.Fatalf("the entry fails or has %d bytes of hashes, expected %d", len(block.Verbatim), expected)
	}
	for _, id := range path {
		if !tablet.state.Contains(id) || len(tablet.state.DescendantLeaves(id)) != 1 {
			t.Errorf("the tablet does not know the ancestor %s", id)
		}
	}
	encodedTransfer, err := revtree.AppendEncodedTransfer(nil, tablet.document.State, nil, revtree.TransferOptions{})
	require.NoError(t, err)
	transfer, err := revtree.DecodeTransfer(encodedTransfer)
	require.NoError(t, err)
	for name, transfer := range map[string]*revtree.Transfer{"transfer": transfer, "entry": newReplica(t, 3).expand(tablet.encode(Options{}))} {
		other := newReplica(t, 3)
		_, err := other.state.MergeTransfer(transfer, other.getOptions())
		require.NoError(t, err)
		if !other.state.Contains(path[1]) || other.state.Contains(path[2]) {
			t.Errorf("the path of the tablet's %s does not end at the parent", name)
		}
	}
	server := new(revtree.State)
	_, err = server.Merge(tablet.state, revtree.Options{DocumentID: testID, Writer: 3})
	require.NoError(t, err)
	if server.Contains(path[2]) {
		t.Error("a merge without KeepsAbbreviations has stored an abbreviated ancestor")
	}
}

func TestStandaloneTombstoneOmitsOnlyADerivedID(t *testing.T) {
	for hasForeignIDs, expectedBytes := range map[bool]int{false: hashBytes, true: 2 * hashBytes} {
		hub := newReplica(t, 1)
		hub.hasForeignIDs = hasForeignIDs
		hub.writeCounters("a", 1)
		hub.extend(hub.state.Winner().ID, revtree.Leaf{Deleted: true, Body: []byte("{}")})
		if block := hub.encode(Options{}); !newReplica(t, 2).apply(block, hub) || len(block.Verbatim) != expectedBytes {
			t.Errorf("the entry fails or has %d bytes of hashes, expected %d", len(block.Verbatim), expectedBytes)
		}
	}
}
