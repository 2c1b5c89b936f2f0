package store

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// downloadAttachment continues a download up to endOffset, and returns the offset at which it
// resumed, or -1 if target needed no download.
func downloadAttachment(t testing.TB, source, target *Handle, id string, attachment revtree.Attachment, endOffset int64) int64 {
	t.Helper()
	upload, err := target.ResumeDownload(id, attachment)
	require.NoError(t, err)
	if upload == nil {
		return -1
	}
	content, err := source.OpenAttachment(id, attachment.SHA256)
	require.NoError(t, err)
	offset := upload.Offset()
	_, err = io.Copy(upload, io.NewSectionReader(content, offset, endOffset-offset))
	require.NoError(t, errors.Join(err, content.Close()))
	if endOffset == attachment.Length {
		release, err := upload.Commit()
		require.NoError(t, err)
		release()
	}
	require.NoError(t, upload.Close())
	return offset
}

// syncDocument is copyDocument with the downloads that it needs. It returns their number.
func syncDocument(t testing.TB, source, target *Handle, id string) int {
	t.Helper()
	missing := copyDocument(t, source, target, id, target.isTrusted()).MissingBlobs
	require.NoError(t, target.PrepareDownloads(id, missing))
	for _, attachment := range missing {
		downloadAttachment(t, source, target, id, attachment, attachment.Length)
	}
	result := copyDocument(t, source, target, id, target.isTrusted())
	require.NoError(t, result.Err)
	requireEqual(t, "IsIncomplete", result.IsIncomplete, false)
	return len(missing)
}

func serveAttachment(h *Handle, peer, id string, attachment revtree.Attachment) error {
	content, err := h.ServeAttachment(peer, id, attachment.SHA256)
	if err != nil {
		return err
	}
	return content.Close()
}

func TestDownloadsSurviveRestartsUntilTheirLeaseExpires(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, tablet := newHub(t), newFixture(t)
		photos := hub.putAttachments("a", "crew", "complete", "partial")
		downloadAttachment(t, hub.Handle, tablet.Handle, "a", photos[0], photos[0].Length)
		downloadAttachment(t, hub.Handle, tablet.Handle, "a", photos[1], 3)
		time.Sleep(21 * 24 * time.Hour)
		tablet.crash(vfs.CrashCloneCfg{})
		require.NoError(t, tablet.db.Compact(t.Context()))
		tablet.requireFiles(photos[0])
		requireEqual(t, "resumed offset", downloadAttachment(t, hub.Handle, tablet.Handle, "a", photos[1], 4), 3)

		time.Sleep(downloadLeaseTimeout)
		tablet.put("b", "any write")
		waitForCollection()
		tablet.requireFiles()
		requireEqual(t, "AttachmentBytes", tablet.db.AttachmentBytes(), 0)
	})
}

func TestPartialDownloadOfReplacedAttachmentIsDiscarded(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, tablet := newHub(t), newFixture(t)
		downloadAttachment(t, hub.Handle, tablet.Handle, "a", hub.putAttachments("a", "crew", "first")[0], 3)
		second := hub.putAttachments("a", "crew", "second")
		require.NoError(t, tablet.PrepareDownloads("a", second))
		requireEqual(t, "a recent partial file stays", tablet.db.AttachmentBytes() > 0, true)
		time.Sleep(serveLeaseTimeout)
		require.NoError(t, tablet.PrepareDownloads("a", second))
		requireEqual(t, "AttachmentBytes after PrepareDownloads", tablet.db.AttachmentBytes(), 0)

		downloadAttachment(t, hub.Handle, tablet.Handle, "a", second[0], 3)
		hub.put("a", "no attachment", "crew")
		copyDocument(t, hub.Handle, tablet.Handle, "a", true)
		requireEqual(t, "AttachmentBytes after Merge", tablet.db.AttachmentBytes(), 0)
		tablet.requireFiles()
	})
}

func TestAbandonedDownloadsEndOnceTheirEditHasArrivedByAnotherRoute(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		source, hub := newHub(t), newHub(t)
		source.put("a", "created", "crew")
		syncDocument(t, source.Handle, hub.Handle, "a")
		photos, uploader := source.putAttachments("a", "crew", "complete", "partial"), hub.db.WithAccess(crewAccess)
		version := copyDocument(t, source.Handle, uploader, "a", false).VersionVector
		for index, endOffset := range []int64{photos[0].Length, 3} {
			downloadAttachment(t, source.Handle, uploader, "a", photos[index], endOffset)
			uploader.SetAwaitedVersion("a", photos[index], version)
		}
		hub.put("a", "a concurrent edit", "crew")
		time.Sleep(2 * serveLeaseTimeout)
		hub.requireFiles(photos[0])
		requireEqual(t, "resumed offset", downloadAttachment(t, source.Handle, uploader, "a", photos[1], 4), 3)

		source.put("a", "no attachment", "crew")
		syncDocument(t, source.Handle, hub.Handle, "a")
		time.Sleep(serveLeaseTimeout)
		waitForCollection()
		hub.requireFiles()
		requireEqual(t, "AttachmentBytes", hub.db.AttachmentBytes(), 0)
	})
}

func TestSupersededStateIsServedWhileAPeerFetchesIt(t *testing.T) {
	for name, endLease := range map[string]func(*fixture){
		"release": func(f *fixture) { f.ReleaseServedAttachments("slow") },
		"timeout": func(*fixture) { time.Sleep(serveLeaseTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				hub := newHub(t)
				photos := hub.putAttachments("a", "crew", "first", "second")
				hub.put("a", "no attachment", "crew")
				require.NoError(t, serveAttachment(hub.Handle, "slow", "a", photos[0]))
				for range 3 {
					hub.reopen()
					time.Sleep(serveLeaseTimeout * 2 / 3)
					require.NoError(t, serveAttachment(hub.Handle, "slow", "a", photos[1]))
				}
				require.ErrorIs(t, serveAttachment(hub.db.WithAccess(crewAccess), "slow", "a", photos[1]), ErrNotFound)
				hub.requireFiles(photos...)
				endLease(hub)
				waitForCollection()
				hub.requireFiles()
			})
		})
	}
}

func TestNewHolderCannotFetchAttachmentOfFormerCrew(t *testing.T) {
	hub := newHub(t)
	secret := hub.putAttachments("a", "foreign", "gate code")
	hub.put("a", "reassigned", "crew")
	require.ErrorIs(t, serveAttachment(hub.db.WithAccess(crewAccess), "tablet", "a", secret[0]), ErrNotFound)
}

func TestDigestNeitherGrantsNorRevealsForeignContent(t *testing.T) {
	foreignAccess := Access{Name: "foreign", Read: []string{"foreign"}, Write: []string{"foreign"}}
	tablet := newFixture(t)
	secret := tablet.putAttachments("a", "crew", "gate code")[0]
	for name, storeContent := range map[string]func(hub *fixture){
		"absent":             func(*fixture) {},
		"foreign attachment": func(hub *fixture) { hub.putAttachments("b", "foreign", "gate code") },
		"superseded":         func(hub *fixture) { hub.putAttachments("b", "foreign", "gate code"); hub.put("b", "", "crew") },
		"foreign download": func(hub *fixture) {
			downloadAttachment(hub.t, tablet.Handle, hub.db.WithAccess(foreignAccess), "a", secret, secret.Length)
		},
		"foreign partial file": func(hub *fixture) {
			downloadAttachment(hub.t, tablet.Handle, hub.db.WithAccess(foreignAccess), "a", secret, secret.Length-1)
		},
		"open foreign download": func(hub *fixture) {
			_, err := hub.db.WithAccess(foreignAccess).ResumeDownload("a", secret)
			require.NoError(hub.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			hub := newHub(t)
			storeContent(hub)
			crew := hub.db.WithAccess(crewAccess)
			for range 2 {
				requireEqual(t, "missing blob count", len(copyDocument(t, tablet.Handle, crew, "a", false).MissingBlobs), 1)
				upload, err := crew.ResumeDownload("a", secret)
				require.NoError(t, err)
				requireEqual(t, "Offset", upload.Offset(), 0)
				_, err = upload.Write(make([]byte, secret.Length))
				require.NoError(t, err)
				_, err = upload.Commit()
				require.ErrorIs(t, err, blob.ErrDigestMismatch)
			}
			require.ErrorIs(t, serveAttachment(crew, "tablet", "a", secret), ErrNotFound)
			stub := newEdit("c", noParent, "", "crew")
			stub.Path, stub.AttachmentStubs = parsePath(t, "1-a"), []AttachmentStub{{Name: secret.Name, MD5: secret.MD5}}
			_, err := writeEdit(crew, stub)
			require.ErrorIs(t, err, ErrMissingAttachment)
			requireEqual(t, "download count with the true content", syncDocument(t, tablet.Handle, crew, "a"), 1)
		})
	}
}

func TestReadableContentIsNotSentAgain(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.putAttachments("a", "crew", "pixels")
	syncDocument(t, hub.Handle, tablet.Handle, "a")
	for _, id := range []string{"a", "copy"} {
		tablet.putAttachments(id, "crew", "pixels")
		requireEqual(t, "download count of "+id, syncDocument(t, tablet.Handle, hub.db.WithAccess(crewAccess), id), 0)
	}
}
