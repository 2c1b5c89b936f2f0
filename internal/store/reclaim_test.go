package store

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func buildIncompressibleText(seed, byteCount int) string {
	content := make([]byte, byteCount*3/4)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(content) // never fails
	return base64.StdEncoding.EncodeToString(content)
}

// waitForReclamation requires a simulated clock.
func (f *fixture) waitForReclamation() {
	time.Sleep(time.Minute)
	f.bindDatabase()
}

// Format 1 has no blob index and no ballast, and its downloads could take the last byte.
func TestFullDiskWithoutBlobIndexFreesUnusedFiles(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, disk := newSmallTablet(t)
		tablet.putAttachments("a", "crew", buildMebibytes("abc")...)
		live := tablet.putAttachments("a", "crew", "live")
		bounds := kv.NewPrefixRange(tablet.db.space.AppendPrefix(nil, layout.KindBlob))
		require.NoError(t, tablet.db.commitDurably(func(batch kv.Batch) { batch.DeleteRange(bounds.Lower, bounds.Upper) }))
		require.NoError(t, tablet.store.Close())
		tablet.store.ballast.release()
		disk.Fill(0)
		tablet.open()
		require.ErrorIs(t, tablet.db.engine.ReadOnlyCause, ErrDiskFull)

		tablet.waitForReclamation()
		tablet.requireFiles(live...)
		tablet.put("b", "local", "crew")
	})
}

func TestFullDiskOpensForWritesInTheSpaceOfFlushedLogs(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, disk := newSmallTablet(t)
		tablet.put("flushed", buildIncompressibleText(0, 400_000), "crew")
		require.NoError(t, tablet.db.engine.FlushMemtable(t.Context()))
		tablet.put("logged", "text", "crew")
		require.NoError(t, tablet.store.Close())
		disk.Fill(0)
		tablet.open()
		require.NoError(t, tablet.db.engine.ReadOnlyCause)

		tablet.reopen()
		requireEqual(t, "DocumentCount", tablet.db.Info().DocumentCount, 2)
		requireEqual(t, "has a damage alarm", tablet.store.Damage() != nil, false)
	})
}

func TestFilesOfLostDocumentsAreRemovedIfRecoveryNeedsTheirSpace(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, _ := newSmallTablet(t)
		tablet.putAttachments("a", "crew", buildMebibytes("abc")...)
		live := tablet.putAttachments("a", "crew", "live")
		require.NoError(t, tablet.db.MarkRolledBack(tablet.db.DurableSequence()))
		tablet.reopenWithoutBlobIndex()
		waitForCollection()
		requireEqual(t, "AttachmentBytes in MiB during the recovery", tablet.db.AttachmentBytes()>>20, 3)

		video := []revtree.Attachment{{Name: "video", Length: 4 << 20}}
		require.ErrorIs(t, tablet.PrepareDownloads("b", video), ErrDiskFull)
		tablet.waitForReclamation()
		tablet.requireFiles(live...)
		require.NoError(t, tablet.PrepareDownloads("b", video))
	})
}

func TestTabletFullOfDocumentsRegainsSpace(t *testing.T) {
	for name, removeDocument := range map[string]func(t *testing.T, hub, tablet *fixture, id string){
		"drop": func(t *testing.T, hub, tablet *fixture, id string) {
			hub.put(id, "reassigned", "other")
			removal := readTransfer(t, hub.Handle, TransferRequest{ID: id, HaveSet: getHaveSet(t, tablet.Handle, id)}, []string{"crew"}).Removal
			removal.Confirmed = true
			requireEqual(t, "Dropped", mergeIncoming(t, tablet.Handle, Incoming{ID: id, Removal: removal}, true).Dropped, true)
		},
		"remote deletion": func(t *testing.T, hub, tablet *fixture, id string) {
			hub.apply(Edit{ID: id, Parent: hub.getLeaves(id)[0], Deleted: true})
			require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, id, true).Err)
		},
		"local deletion": func(_ *testing.T, _, tablet *fixture, id string) {
			tablet.apply(Edit{ID: id, Parent: tablet.getLeaves(id)[0], Deleted: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				const documentCount = 15
				hub := newFixture(t)
				tablet, disk := newSmallTablet(t)
				for index := range documentCount {
					hub.put(fmt.Sprint(index), buildIncompressibleText(index, 200_000), "crew")
					syncDocument(t, hub.Handle, tablet.Handle, fmt.Sprint(index))
				}
				tablet.reopen()
				require.NoError(t, tablet.db.Compact(t.Context()))
				tablet.waitForReclamation()
				disk.Fill(3 << 19)
				_, err := writeEdit(tablet.Handle, newEdit("local", noParent, "text", "crew"))
				require.ErrorIs(t, err, ErrDiskFull)

				for index := range documentCount - 1 {
					removeDocument(t, hub, tablet, fmt.Sprint(index))
				}
				tablet.waitForReclamation()
				tablet.put("local", "text", "crew")
				requireEqual(t, "ReopenCount", tablet.store.Statistics().ReopenCount, 0)
			})
		})
	}
}

func TestIdleStagedContentExpiresWhenSpaceIsLow(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, _ := newSmallTablet(t)
		idle, active := StagedKey{ID: "idle"}, StagedKey{ID: "active"}
		require.NoError(t, tablet.Staging().WriteItem(idle, 0, []byte(buildIncompressibleText(1, 3<<20))))
		tablet.reopen()
		time.Sleep(2 * time.Hour)
		require.NoError(t, tablet.Staging().WriteItem(active, 0, []byte("x")))
		tablet.waitForReclamation()

		video := []revtree.Attachment{{Name: "video", Length: 4 << 20}}
		require.ErrorIs(t, tablet.PrepareDownloads("b", video), ErrDiskFull)
		tablet.waitForReclamation()
		require.NoError(t, tablet.PrepareDownloads("b", video))
		requireStaged(t, tablet.Handle, active, "x")
	})
}

// A crash between RecordBlob and the rename leaves this state, and so does a restore.
func TestLeasedFileThatDoesNotExistIsNotCounted(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		photo := revtree.Attachment{SHA256: [32]byte{1}, Length: 1000}
		upload, err := f.ResumeDownload("a", photo)
		require.NoError(t, err)
		require.NoError(t, upload.Close())
		require.NoError(t, f.db.blobs.ledger.RecordBlob(photo.SHA256, photo.Length))
		f.reopen()
		waitForCollection()
		f.requireFiles()
	})
}

func TestTabletRecoversFromACompactionLargerThanItsFreeSpace(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const documentCount = 16
		tablet, disk := newSmallTablet(t)
		for index := range documentCount {
			tablet.put(fmt.Sprint(index), buildIncompressibleText(index, 200_000), "crew")
			if index%8 == 7 {
				tablet.reopen()
			}
		}
		// A compaction that a crash or a full disk interrupts leaves its completed output tables.
		require.NoError(t, tablet.store.Close())
		orphan, err := disk.Create(tablet.store.joinPath(engineDirectoryName, "000900.sst"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = orphan.Write(make([]byte, 5<<19))
		require.NoError(t, errors.Join(err, orphan.Close()))
		disk.Fill(0)
		tablet.open()

		// The free space exceeds the reserve, but not the tables that these flushes make Pebble compact.
		for index := range 20 {
			tablet.put(fmt.Sprint("small", index), "text", "crew")
			require.NoError(t, tablet.db.engine.FlushMemtable(t.Context()))
			tablet.waitForReclamation()
		}
		requireEqual(t, "ReopenCount", tablet.store.Statistics().ReopenCount, 1)
	})
}
