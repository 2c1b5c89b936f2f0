package replicate

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// pipelineFixture is the receiver of a one-shot server session. Nothing but the test runs it.
type pipelineFixture struct {
	*receiver
	t      testing.TB
	disk   *vfs.MemFS
	source *store.Handle
}

func openStore(t testing.TB, disk vfs.FS) *store.Store {
	opened, err := store.Open(store.Options{Directory: "/data", FS: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// offerPages returns a receiver that has requested each of ids in a page of its own.
func offerPages(t testing.TB, ids ...string) *pipelineFixture {
	return offerPagesOnDisk(t, vfs.NewCrashableMem(), ids...)
}

func offerPagesOnDisk(t testing.TB, disk *vfs.MemFS, ids ...string) *pipelineFixture {
	f := &pipelineFixture{t: t, disk: disk}
	opened := openStore(t, f.disk)
	createDatabase := func(name string) *store.Handle {
		database, err := opened.CreateDatabase(name)
		require.NoError(t, err)
		return database.WithAccess(store.FullAccess)
	}
	f.source = createDatabase("source")
	f.receiver = newReceiver(newSession(NewEngine(Tuning{}), ClientOptions{Options: Options{Handle: createDatabase("target")}}))
	t.Cleanup(func() { require.NoError(t, f.merges.finishMerges()) })
	f.peer = f.engine.buildHello(&Options{Handle: f.source})
	require.NoError(t, f.subscribe(t.Context()))
	for index, id := range ids {
		f.offerPage(protocol.Offer{ID: id, Digest: uint64(index + 1)})
	}
	return f
}

func (f *pipelineFixture) deliverMessage(message protocol.Message) {
	require.NoError(f.t, f.handleMessage(f.t.Context(), message))
	require.NoError(f.t, f.advance(f.t.Context()))
}

func (f *pipelineFixture) offerPage(offer protocol.Offer) {
	sequence := f.pages.receivedPageCount + 1
	f.deliverMessage(&protocol.Offers{Offers: []protocol.Offer{offer}, Through: sequence, HighWatermark: sequence})
}

func (f *pipelineFixture) deliverTransfer(id string) {
	_, err := f.source.Write([]store.Edit{{ID: id, Body: []byte(`{}`)}})
	require.NoError(f.t, err)
	message := new(protocol.Documents)
	require.NoError(f.t, f.source.ReadTransfers([]store.TransferRequest{{ID: id}}, nil, func(_ int, transfer store.Transfer) bool {
		message.Documents = append(message.Documents, protocol.Document{Kind: protocol.KindTransfer, Data: transfer.Data})
		return false
	}))
	f.deliverMessage(message)
}

// requireDurablePosition reads the checkpoint that a power loss would leave.
func (f *pipelineFixture) requireDurablePosition(expected uint64) {
	f.t.Helper()
	database, err := openStore(f.t, f.disk.CrashClone(vfs.CrashCloneCfg{})).Database("target")
	require.NoError(f.t, err)
	restarted := newSession(f.engine, ClientOptions{Options: Options{Handle: database.WithAccess(store.FullAccess)}})
	restarted.peer = f.peer
	stored, err := restarted.loadCheckpoint()
	require.NoError(f.t, err)
	if position, count := stored.indexPositions()[""], database.Info().DocumentCount; position != expected || count < expected {
		f.t.Fatalf("checkpoint position = %d with %d documents, expected %d", position, count, expected)
	}
}

func TestCheckpointWaitsForRunningMerges(t *testing.T) {
	f := offerPages(t, "a", "b", "c")
	f.deliverTransfer("a")
	f.deliverTransfer("b")
	f.requireDurablePosition(0)

	f.peerEnd = io.EOF
	if err := f.handlePeerEnd(); !errors.Is(err, io.EOF) {
		t.Fatalf("handlePeerEnd() = %v, expected io.EOF", err)
	}
	f.requireDurablePosition(2)
}

func TestFrameThatSpansACheckpointIsDurableWhenAcknowledged(t *testing.T) {
	f := offerPages(t, "a", "b")
	f.deliverTransfer("a")
	f.deliverTransfer("b")
	for pageCount := range uint64(2) {
		require.NoError(t, f.merges.finishOldestMerge())
		require.NoError(t, f.database.WaitUntilDurable()) // leaves no fsync for a lazy checkpoint to share
		require.NoError(t, f.advance(t.Context()))
		f.requireDurablePosition(pageCount + 1)
	}
}

// A departure that overtook a transfer would find the document still dropped, and be skipped.
func TestMessagesAboutOneDocumentAreHandledInOrder(t *testing.T) {
	for name, deliverNext := range map[string]func(*pipelineFixture){
		"transfer":  func(f *pipelineFixture) { f.deliverTransfer("a") },
		"departure": func(f *pipelineFixture) { f.offerPage(protocol.Offer{ID: "a"}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := offerPages(t, "a", "a", "b")
			f.deliverTransfer("a")
			deliverNext(f)
			if progress := f.getProgress().Pull; progress.Done != 1 || progress.Changed != 1 {
				t.Errorf("progress = %+v, expected the first frame to finish before the next message is handled", progress)
			}
		})
	}
}

func TestEarlierMergeDoesNotClearALaterFailure(t *testing.T) {
	f := offerPages(t, "a", "a")
	f.deliverTransfer("a")
	f.deliverMessage(&protocol.Documents{Documents: []protocol.Document{{Kind: protocol.KindFailure}}})
	require.NoError(t, f.merges.finishMerges())
	if f.checkpoint.deferred["a"].code == "" {
		t.Error("the document is not deferred, expected a retry of its second state")
	}
}

func TestReaderWaitsForRunningMerges(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := offerPages(t, "a", "b")
		slots := f.engine.scheduler
		for range slots.GetInitialSlotCount() {
			require.NoError(t, slots.Acquire(t.Context(), scheduler.CatchUp, time.Time{}))
			time.AfterFunc(time.Second, slots.Release)
		}
		f.deliverTransfer("a")
		f.peerEnd = io.EOF
		go func() {
			for err := error(nil); err == nil; {
				err = f.waitForEvent(t.Context())
			}
		}()
		require.NoError(t, f.waitForReceiver(t.Context()))
		if count := f.getProgress().Pull.Done; count != 1 {
			t.Errorf("%d documents are merged after waitForReceiver, expected 1", count)
		}
		close(f.receiverMailbox)
		time.Sleep(time.Second)
		synctest.Wait()
	})
}
