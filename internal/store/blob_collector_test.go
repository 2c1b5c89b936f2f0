package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

// waitForCollection requires a simulated clock.
func waitForCollection() { time.Sleep(2 * (policyDefault.gracePeriod + collectionInterval)) }

// writeAttachments gives the winner of id a child in channel that has one attachment for each of contents.
func writeAttachments(h *Handle, id, channel string, contents ...string) ([]revtree.Attachment, error) {
	edit := newEdit(id, noParent, "", channel)
	if err := h.View(id, func(d *Document) error {
		edit.Parent = d.State.Winner().ID
		return nil
	}); err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	for index, content := range contents {
		info, release, err := h.database.PutBlob(strings.NewReader(content))
		if err != nil {
			return nil, err
		}
		defer release()
		edit.Attachments = append(edit.Attachments, revtree.Attachment{
			Name: fmt.Sprint("photo", index), ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5,
		})
	}
	_, err := writeEdit(h, edit)
	return edit.Attachments, err
}

func (f *fixture) putAttachments(id, channel string, contents ...string) []revtree.Attachment {
	f.t.Helper()
	attachments, err := writeAttachments(f.Handle, id, channel, contents...)
	require.NoError(f.t, err)
	return attachments
}

// requireFiles requires exactly the blobs of expected on disk, and a matching AttachmentBytes.
func (f *fixture) requireFiles(expected ...revtree.Attachment) {
	f.t.Helper()
	actualNames, expectedNames := map[string]bool{}, map[string]bool{}
	require.NoError(f.t, f.db.blobs.List(func(sha [32]byte, _ int64) error {
		actualNames[fmt.Sprintf("%x", sha[:4])] = true
		return nil
	}))
	for _, attachment := range expected {
		expectedNames[fmt.Sprintf("%x", attachment.SHA256[:4])] = true
	}
	requireEqual(f.t, "blob files", actualNames, expectedNames)
	referenceBytes := max(0, f.db.measureReferenceFile(referenceLogName)) + max(0, f.db.measureReferenceFile(referenceSnapshotName))
	requireEqual(f.t, "AttachmentBytes", int64(f.db.AttachmentBytes()), disktest.MeasureBytes(f.options.FS, f.store.joinPath(blobDirectoryName))-referenceBytes)
}

func (f *fixture) listAttachments() (attachments []revtree.Attachment) {
	f.t.Helper()
	require.NoError(f.t, f.db.read(func(r *reader) error {
		return r.visitAttachments(context.Background(), func(a *revtree.Attachment) { attachments = append(attachments, *a) })
	}))
	return attachments
}

func TestBlobIsRemovedWithItsLastReference(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.putAttachments("a", "crew", "shared", "superseded")
		shared, current := f.putAttachments("b", "crew", "shared"), f.putAttachments("a", "crew", "current")
		f.putBlob("photo", "never referenced")
		waitForCollection()
		f.requireFiles(shared[0], current[0])
		f.apply(Edit{ID: "b", Parent: f.getLeaves("b")[0], Deleted: true})
		waitForCollection()
		f.requireFiles(current...)
	})
}

func TestBlobsOfWideDocumentAreCollected(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for index := range 40 {
			f.apply(Edit{ID: "a", Path: parsePath(t, fmt.Sprint("1-", index)), Attachments: []revtree.Attachment{f.putBlob("photo", fmt.Sprint(index%7))}})
		}
		for _, leaf := range f.getLeaves("a") {
			f.apply(Edit{ID: "a", Parent: leaf, Deleted: true})
			waitForCollection()
			f.requireFiles(f.listAttachments()...)
		}
		f.requireFiles()
	})
}

func TestDroppedDocumentLeavesOnlyItsEvictionMarker(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newHub(t)
		hub.putAttachments("a", "crew", "pixels")
		tablet := newFixture(t)
		require.NoError(t, errors.Join(tablet.db.SetSubscription([]string{"crew"}), tablet.db.SetRevsLimit(1)))
		syncDocument(t, hub.Handle, tablet.Handle, "a")
		hub.putAttachments("a", "crew", "other pixels")
		syncDocument(t, hub.Handle, tablet.Handle, "a")
		pending := hub.putAttachments("a", "crew", "complete", "partial")
		downloadAttachment(t, hub.Handle, tablet.Handle, "a", pending[0], pending[0].Length)
		downloadAttachment(t, hub.Handle, tablet.Handle, "a", pending[1], 3)
		require.NoError(t, tablet.db.WithAccess(crewAccess).StageBodies("a", []StagedBody{{Revision: parsePath(t, "9-a")[0], Body: []byte("{}")}}))

		hub.put("a", "reassigned", "other")
		requireEqual(t, "Dropped", sendRemoval(t, hub.Handle, tablet, true).Dropped, true)
		waitForCollection()
		tablet.requireFiles()
		requireEqual(t, "AttachmentBytes", tablet.db.AttachmentBytes(), 0)
		var kinds []byte
		lower, upper := tablet.db.space.GetBounds()
		require.NoError(t, tablet.db.scanPaged(kv.Range{Lower: lower, Upper: upper}, func(key, _ []byte) error {
			kinds = append(kinds, layout.DecodeKind(key))
			return nil
		}))
		expected := []byte{layout.KindBlob, layout.KindBlob, layout.KindChannel, layout.KindChannel, layout.KindPointer, layout.KindCounters, layout.KindRecord, layout.KindSettings}
		requireEqual(t, "kinds of the remaining keys", string(kinds), string(expected))
	})
}

func TestCrashAtEveryOperationLeavesNoGarbage(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var images []*vfs.MemFS
		var isRecording atomic.Bool
		f := openFixture(t, Options{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isRecording.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				for _, percent := range []int{0, 60} {
					images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
			return nil
		}))})
		isRecording.Store(true)
		for _, content := range []string{"first", "second"} {
			f.putAttachments("a", "crew", content)
			waitForCollection()
		}
		f.put("a", "no attachment")
		isRecording.Store(false)
		require.NoError(t, f.store.Close())
		for _, image := range images {
			f.options.FS = image
			f.reopen()
			waitForCollection()
			f.requireFiles(f.listAttachments()...)
		}
	})
}

func TestBlobStaysUntilTheLossOfItsReferenceIsDurable(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, tablet := newHub(t), newFixture(t)
		hub.putAttachments("a", "crew", "pixels")
		syncDocument(t, hub.Handle, tablet.Handle, "a")
		hub.put("a", "no attachment", "crew")
		_, err := tablet.Merge(MergeBatch{Documents: []Incoming{{ID: "a", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "a"}, nil).Data}}})
		require.NoError(t, err)
		tablet.db.collector.tryCollect(policyDiskFull)
		tablet.requireFiles()
		tablet.crash(vfs.CrashCloneCfg{})
		requireEqual(t, "attachments after a power loss", tablet.listAttachments(), nil)
	})
}

func TestCollectionTouchesOnlyTheChangedFile(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var blobOperationCount, operationCount atomic.Int64
		f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			operationCount.Add(1)
			if strings.Contains(op.Path, blobDirectoryName) {
				blobOperationCount.Add(1)
			}
			return nil
		}))})
		for index := range 200 {
			f.putAttachments(fmt.Sprint(index), "crew", fmt.Sprintf("%03d", index))
		}
		totalBytes := f.db.AttachmentBytes()
		f.put("0", "no attachment")
		blobOperationCount.Store(0)
		f.reopen()
		waitForCollection()
		requireEqual(t, "AttachmentBytes", f.db.AttachmentBytes(), totalBytes/200*199)
		if count := blobOperationCount.Load(); count > 10 {
			t.Errorf("a restart and one removal took %d operations on blob files, expected at most 10", count)
		}
		operationCount.Store(0)
		time.Sleep(2 * downloadLeaseTimeout)
		requireEqual(t, "file operations of an idle store", operationCount.Load(), 0)
	})
}

func TestSlowReaderKeepsTheBlobsOfItsDocuments(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		photo := f.putAttachments("b", "crew", "pixels")
		require.NoError(t, f.ViewMany([]string{"a", "b"}, func(index int, _ *Document) error {
			f.put("b", fmt.Sprint(index))
			waitForCollection()
			f.requireFiles(photo...)
			return nil
		}))
		waitForCollection()
		f.requireFiles()
	})
}

func TestBackupDelaysCollection(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		incompressible := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
		photo := f.putAttachments("a", "crew", string(incompressible))
		source, destination := io.Pipe()
		go func() { destination.CloseWithError(f.store.Backup(t.Context(), destination)) }()
		_, err := io.CopyN(io.Discard, source, 100)
		require.NoError(t, err)
		f.put("a", "no attachment")
		waitForCollection()
		f.requireFiles(photo...)
		_, err = io.Copy(io.Discard, source)
		require.NoError(t, err)
		waitForCollection()
		f.requireFiles()
	})
}

func TestCollectionUnderConcurrentWritesKeepsReferencedBlobs(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	var collector, writers sync.WaitGroup
	collector.Go(func() {
		for ctx.Err() == nil {
			f.db.collector.tryCollect(policyDiskFull)
		}
	})
	for writer := range 4 {
		writers.Go(func() {
			for round := 0; round < 300 && !t.Failed(); round++ {
				_, err := writeAttachments(f.Handle, fmt.Sprint(writer), "crew", fmt.Sprint((writer+round)%6))
				if err := errors.Join(err, f.ViewMany([]string{"0", "1", "2", "3"}, func(_ int, d *Document) (err error) {
					if d != nil {
						_, err = f.db.blobs.Verify(d.State.Winner().Attachments[0].SHA256)
					}
					return err
				})); err != nil {
					t.Errorf("writer %d, round %d: %v", writer, round, err)
				}
			}
		})
	}
	writers.Wait()
	cancel()
	collector.Wait()
	f.db.collector.tryCollect(policyDiskFull)
	f.requireFiles(f.listAttachments()...)
}
