package coppice_test

import (
	"crypto/rand"
	"io"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/proxy"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

func TestAttachmentsOnDemand(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	author, db := openLinkedDB(t, serverURL), openDB(t)
	for _, id := range []string{"opened", "pinned", "unused"} {
		_, err := author.PutAttachment(id, "", "photo", "image/jpeg", strings.NewReader("photo of "+id))
		require.NoError(t, err)
	}
	require.NoError(t, getError(author.Sync(t.Context(), nil)))
	require.ErrorIs(t, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, AttachmentBudgetBytes: 1}), coppice.ErrInvalid)
	require.NoError(t, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true, OnDemand: true}))
	require.NoError(t, getError(db.Sync(t.Context(), nil)))
	readPhoto := func(id string) error {
		reader, err := db.OpenAttachment(must(db.Get(id)), "photo")
		if err != nil {
			return err
		}
		defer reader.Close()
		content, err := io.ReadAll(reader)
		if string(content) != "photo of "+id {
			t.Errorf("the photo of %s is %q", id, content)
		}
		return err
	}
	require.NoError(t, readPhoto("opened"))
	require.NoError(t, db.PinAttachment("pinned", ""))
	require.NoError(t, getError(db.Sync(t.Context(), nil)))

	db.SetAttachmentsPaused(true)
	require.ErrorIs(t, readPhoto("unused"), coppice.ErrAttachmentsPaused)
	db.SetOnline(false)
	db.SetAttachmentsPaused(false)
	require.ErrorIs(t, readPhoto("unused"), coppice.ErrNotDownloaded)
	require.NoError(t, readPhoto("opened"))
	require.NoError(t, readPhoto("pinned"))

	unused := must(db.Get("unused"))
	if must(db.IsDownloaded(unused.Attachments[0])) {
		t.Error("IsDownloaded is true for an attachment that was never opened")
	}
	require.NoError(t, getError(db.Put("unused", unused.Revision, map[string]string{"status": "done"})))
	db.SetOnline(true)
	require.NoError(t, getError(db.Sync(t.Context(), nil)))
	if status := must(db.Status()); !status.CaughtUp || !status.Attachments.OnDemand || status.Attachments.BudgetBytes != 256<<20 {
		t.Errorf("status = %+v, expected it caught up and on demand", status)
	}
}

// BenchmarkCatchUpWithPhotos times a catch-up of 300 of 3,000 orders, of which 60 may have gained a photo of 3 MB.
func BenchmarkCatchUpWithPhotos(b *testing.B) {
	const documentCount, changeCount, photoBytes = 3000, 300, 3_000_000
	for _, variant := range []struct {
		name       string
		photoCount int
		isOnDemand bool
	}{{"no photos", 0, false}, {"on demand", 60, true}, {"all photos", 60, false}} {
		b.Run(variant.name, func(b *testing.B) {
			serverURL, stop := startHub()
			defer stop()
			address := must(url.Parse(serverURL))
			link := must(proxy.StartWithProfile(b.Context(), address.Host, proxy.Profile{RoundTrip: 100 * time.Millisecond, MegabitsPerSecond: 20}))
			address.Host = link.Address
			author, tablet, edits := openDB(b), openDB(b), buildEdits(documentCount)
			must(0, author.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}))
			must(0, tablet.SetLink(coppice.Link{Upstreams: []string{address.String()}, Manual: true, OnDemand: variant.isOnDemand}))
			must(author.Write(edits))
			must(author.Sync(b.Context(), nil))
			must(tablet.Sync(b.Context(), nil))
			var linkBytes int64
			for version := uint64(2); b.Loop(); version++ {
				b.StopTimer()
				for index := range changeCount {
					id := edits[index].ID
					revision := must(author.Put(id, must(author.Get(id)).Revision, workload.AppendBody(nil, 1, uint64(index), version, []string{"crew-1"})))
					if index < variant.photoCount {
						must(author.PutAttachment(id, revision, "photo.jpg", "image/jpeg", io.LimitReader(rand.Reader, photoBytes)))
					}
				}
				must(author.Sync(b.Context(), nil))
				linkBytes -= link.ByteCount.Load()
				b.StartTimer()
				must(tablet.Sync(b.Context(), nil))
				linkBytes += link.ByteCount.Load()
			}
			b.ReportMetric(float64(linkBytes)/float64(b.N), "link-bytes/op")
		})
	}
}
