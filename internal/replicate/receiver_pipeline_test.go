package replicate

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/require"
	"github.com/portmere/coppice/internal/store"
)

// offerPages returns a receiver that has requested each of ids in a page of its own, and a
// function that delivers the next reply. Nothing but the test runs the receiver.
func offerPages(t *testing.T, ids ...string) (r *receiver, deliverReply func()) {
	opened, err := store.Open(store.Options{Directory: "/data", FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	createDatabase := func(name string) *store.Handle {
		database, err := opened.CreateDatabase(name)
		require.NoError(t, err)
		return database.WithAccess(store.FullAccess)
	}
	source := createDatabase("source")
	r = newReceiver(newSession(NewEngine(Tuning{}), ClientOptions{Options: Options{Handle: createDatabase("target")}}))
	t.Cleanup(func() { require.NoError(t, r.finishMerges()) })
	r.peer = buildHello(&Options{Handle: source})
	require.NoError(t, r.subscribe(t.Context()))
	for index, id := range ids {
		sequence := uint64(index + 1)
		require.NoError(t, r.handleMessage(t.Context(), &protocol.Offers{Offers: []protocol.Offer{{ID: id, Digest: sequence}}, Through: sequence, Horizon: sequence}))
	}
	return r, func() {
		_, err := source.Write([]store.Edit{{ID: ids[0], Body: []byte(`{}`)}})
		require.NoError(t, err)
		message := new(protocol.Documents)
		require.NoError(t, source.ReadTransfers([]store.TransferRequest{{ID: ids[0]}}, nil, func(_ int, transfer store.Transfer) bool {
			message.Documents = append(message.Documents, protocol.Document{Kind: protocol.KindTransfer, Data: transfer.Data})
			return false
		}))
		ids = ids[1:]
		require.NoError(t, r.handleMessage(t.Context(), message))
		require.NoError(t, r.advance(t.Context()))
	}
}

func TestCheckpointWaitsForRunningMerges(t *testing.T) {
	r, deliverReply := offerPages(t, "a", "b", "c")
	requirePosition := func(expected uint64) {
		t.Helper()
		stored, err := r.loadCheckpoint()
		if require.NoError(t, err); stored.positions[""] != expected {
			t.Fatalf("checkpoint position = %d, expected %d", stored.positions[""], expected)
		}
	}
	deliverReply()
	deliverReply()
	requirePosition(0)

	r.peerEnd = io.EOF
	if err := r.handlePeerEnd(); !errors.Is(err, io.EOF) {
		t.Fatalf("handlePeerEnd() = %v, expected io.EOF", err)
	}
	requirePosition(2)
	if count := r.database.Info().DocumentCount; count != 2 {
		t.Errorf("%d documents are durable, expected 2", count)
	}
}

func TestFramesThatShareADocumentMergeInOrder(t *testing.T) {
	r, deliverReply := offerPages(t, "a", "a", "b")
	deliverReply()
	deliverReply()
	if progress := r.getProgress().Pull; progress.Done != 1 || progress.Changed != 1 {
		t.Errorf("progress = %+v, expected the first frame to finish before the second starts", progress)
	}
}
