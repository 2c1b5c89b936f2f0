package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

// A small tablet has a reserve of 2 MiB, and starts downloads up to 5.5 MiB.
const smallDiskBytes = 8 << 20

func newSmallTablet(t *testing.T) (*fixture, *disktest.FS) {
	disk := disktest.NewFS(vfs.NewMem(), smallDiskBytes)
	f := openFixture(t, Options{FS: disk})
	require.NoError(t, f.db.SetSubscription([]string{"crew"}))
	return f, disk
}

// buildMebibytes returns one distinct content of 1 MiB for each character of names.
func buildMebibytes(names string) (contents []string) {
	for _, name := range names {
		contents = append(contents, strings.Repeat(string(name), 1<<20))
	}
	return contents
}

func TestNoWriteOfContentTakesTheReserve(t *testing.T) {
	tablet, disk := newSmallTablet(t)
	content := strings.Repeat("x", 6<<20)
	_, _, err := tablet.db.PutBlob(strings.NewReader(content))
	require.ErrorIs(t, err, ErrDiskFull)
	require.ErrorIs(t, tablet.db.Blobs().Spool(strings.NewReader(content), func(io.Reader) error { return nil }), ErrDiskFull)

	upload, err := tablet.ResumeDownload("a", newFixture(t).putBlob("photo", content[:3<<20]))
	require.NoError(t, err)
	disk.Fill(3 << 20)
	_, err = io.WriteString(upload, content[:3<<20])
	require.ErrorIs(t, err, ErrDiskFull)
	require.NoError(t, upload.Close())
	requireEqual(t, "AttachmentBytes", tablet.db.AttachmentBytes(), 0)
	tablet.requireFiles()
	tablet.put("a", "documents still fit", "crew")

	disk.Fill(1 << 20)
	tablet.db.engine.freeSpaceExpiry.Store(0)
	require.ErrorIs(t, tablet.StageBodies("b", []StagedBody{{Revision: parsePath(t, "1-a")[0], Body: []byte("{}")}}), ErrDiskFull)
}

func TestGarbageGivesWayToNewAttachments(t *testing.T) {
	tablet, _ := newSmallTablet(t)
	for _, content := range buildMebibytes("abcdefghijkl") {
		tablet.putAttachments("a", "crew", content)
	}
}

func TestDownloadsMustFitTogether(t *testing.T) {
	hub := newFixture(t)
	tablet, _ := newSmallTablet(t)
	photos := hub.putAttachments("a", "crew", append(buildMebibytes("abcd"), strings.Repeat("x", 2<<20))...)
	requireEqual(t, "error", fmt.Sprint(tablet.PrepareDownloads("a", photos)), `attachment "photo4" of 2097152 bytes and 4 more do not fit: `+
		"disk is full: 6 MiB are needed beyond a reserve of 3 MiB, and the free space is 7 MiB")
	for _, photo := range photos[:4] {
		_, err := tablet.ResumeDownload(photo.Name, photo)
		require.NoError(t, err)
	}
	_, err := tablet.ResumeDownload("b", photos[4])
	require.ErrorIs(t, err, ErrDiskFull)
}

func TestFullTabletFreesAttachments(t *testing.T) {
	for name, freeAttachments := range map[string]func(t *testing.T, hub, tablet *fixture){
		"drop": func(t *testing.T, hub, tablet *fixture) {
			hub.put("a", "reassigned", "other")
			sendRemoval(t, hub.Handle, tablet, true)
		},
		"remote edit": func(t *testing.T, hub, tablet *fixture) {
			hub.put("a", "no attachments", "crew")
			require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
		},
		"local deletion": func(_ *testing.T, _, tablet *fixture) {
			tablet.apply(Edit{ID: "a", Parent: tablet.getLeaves("a")[0], Deleted: true})
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts=", restarts), func(t *testing.T) {
				bubbletest.Run(t, func(t *testing.T) {
					hub := newFixture(t)
					tablet, disk := newSmallTablet(t)
					hub.putAttachments("a", "crew", buildMebibytes("abc")...)
					syncDocument(t, hub.Handle, tablet.Handle, "a")
					waitForCollection()
					disk.Fill(0)
					if restarts {
						_ = tablet.store.Close() // closing writes too
						disk.Fill(0)
						tablet.open()
					}
					hub.put("b", "new", "crew")
					require.ErrorIs(t, copyDocument(t, hub.Handle, tablet.Handle, "b", true).Err, ErrDiskFull)
					_, err := writeEdit(tablet.Handle, newEdit("c", noParent, "local", "crew"))
					require.ErrorIs(t, err, ErrDiskFull)

					freeAttachments(t, hub, tablet)
					time.Sleep(2 * collectionInterval)
					tablet.requireFiles()
					tablet.put("c", "local", "crew")
				})
			})
		}
	}
}

func TestCompactionThatFillsTheDiskIsNotRepeated(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, disk := newSmallTablet(t)
		recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
		for index := range 200 {
			require.NoError(t, recorded.extend(t, tablet.store, fmt.Sprint(index), random))
			if index%100 == 99 {
				tablet.reopen()
			}
		}
		time.Sleep(time.Minute)
		disk.Fill(300 << 10)
		require.ErrorIs(t, tablet.db.Compact(t.Context()), ErrDiskFull)
		time.Sleep(time.Minute)
		tablet.bindDatabase()
		require.ErrorIs(t, tablet.db.Compact(t.Context()), ErrDiskFull) // skips the tables
		require.NoError(t, tablet.db.PutMetadata(MetadataEntry{Key: "checkpoint", Value: []byte{1}}))
		requireEqual(t, "ReopenCount", tablet.store.Statistics().ReopenCount, 1)

		disk.Free()
		time.Sleep(time.Minute)
		require.NoError(t, errors.Join(tablet.db.Compact(t.Context()), tablet.store.Statistics().Failure))
		requireEqual(t, "compactions run again", tablet.store.Statistics().CompactionCount > 0, true)
	})
}

func TestShortageOfSpaceDoesNotEndTheRetentionOfUploadedEdits(t *testing.T) {
	hub := newFixture(t)
	tablet, _ := newSmallTablet(t)
	tablet.putAttachments("a", "crew", buildMebibytes("abc")...)
	syncDocument(t, tablet.Handle, hub.Handle, "a")
	hub.put("a", "reassigned", "other")
	removal := readTransfer(t, hub.Handle, TransferRequest{ID: "a", HaveSet: getHaveSet(t, tablet.Handle, "a")}, []string{"crew"}).Removal
	removal.Confirmed, removal.IsSingleCopy = true, true
	// Only the second would fit in place of the retained attachments.
	for _, length := range []int64{smallDiskBytes, 4 << 20} {
		require.ErrorIs(t, tablet.PrepareDownloads("b", []revtree.Attachment{{Name: "video", Length: length}}), ErrDiskFull)
		requireEqual(t, "Dropped", mergeIncoming(t, tablet.Handle, Incoming{ID: "a", Removal: removal}, true).Dropped, false)
	}
}

func TestOnlyCredentialRecordsUseTheReserve(t *testing.T) {
	var log bytes.Buffer
	disk := disktest.NewFS(vfs.NewMem(), smallDiskBytes)
	f := openFixture(t, Options{FS: disk, Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))})
	records, err := f.store.CreateDatabase(AuthDatabaseName)
	require.NoError(t, err)
	upstream := newFixture(t)
	upstream.put("pulled", "text")
	disk.Fill(1 << 20)
	time.Sleep(freeSpaceInterval)
	for handle, expected := range map[*Handle]error{f.Handle: ErrDiskFull, records.WithAccess(FullAccess): nil} {
		_, err := writeEdit(handle, Edit{ID: "written"})
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, copyDocument(t, upstream.Handle, handle, "pulled", true).Err, expected)
	}
	requireEqual(t, "log entries about the disk", strings.Count(log.String(), ErrDiskFull.Error()), 1)
}
