package node_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

func (f *fleet) setOnAttachmentRequest(callback func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.onAttachmentRequest = callback
}

// reopen restarts m on disk. Its downloads from the server stalledName stop in the middle of the content.
func (m *member) reopen(disk vfs.FS, stalledName string) {
	links := m.Links()
	m.stop()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != stalledName+":443" {
			return m.fleet.dialAttachmentServer(ctx, network, address)
		}
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			if request, err := http.ReadRequest(bufio.NewReader(server)); err == nil && request.URL.Query().Get("offset") == "0" {
				_, _ = fmt.Fprintf(server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", onDemandPhotoBytes)
				_, _ = server.Write(generateOnDemandPhoto(request.URL.Query().Get("id"))[:onDemandPhotoBytes/2])
			}
			_, _ = io.Copy(io.Discard, server)
		}()
		return client, nil
	}
	n, err := node.Open(node.Options{
		Store: store.Options{Directory: "data", FS: disk}, Name: m.name, Role: m.role, Links: links,
		Transport: &http.Transport{DialTLSContext: dial, DisableKeepAlives: true}, Connect: m.fleet.connect,
	})
	require.NoError(m.fleet.t, err)
	m.fleet.mutex.Lock()
	m.Node = n
	m.fleet.mutex.Unlock()
	waitUntilQuiescent()
}

func TestReadOutlastsTheReplacementOfItsAttachment(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		during, before := hub.attachPhoto("during"), hub.attachPhoto("before")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		f.setOnAttachmentRequest(sync.OnceFunc(func() { tablet.edit("during", "crew") }))
		require.NoError(t, tablet.fetchPhoto("during", during))

		tablet.edit("before", "crew")
		defer tablet.getDatabase().Blobs().Protect(before.SHA256)()
		content, err := tablet.getHandle().FetchViewedAttachment(t.Context(), "before", before)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	})
}

func TestOrdinaryLinkNeedsNoAttachmentOfAHiddenDocument(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub-1", node.RoleHub, node.Link{})
		photo := hub.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		tablet.edit("a", "crew", photo)
		waitUntilQuiescent()
		hub.edit("a", "other", photo)
		waitUntilQuiescent()
		link := tablet.Links()[0]
		link.OnDemand = false
		require.NoError(t, tablet.SetLink(link))
		tablet.sync()
		waitUntilQuiescent()
		tablet.requireCaughtUp()
	})
}

func TestDownloadAndSyncOutlastADiscard(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		tablet.edit("refused", "other")
		waitUntilQuiescent()
		f.setOnAttachmentRequest(func() { time.Sleep(5 * time.Second) })
		f.readDelay.Store(int64(2 * time.Second))
		results := make(chan error)
		go func() { results <- tablet.fetchPhoto("a", photo) }()
		go func() {
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			results <- err
		}()
		time.Sleep(time.Second)
		f.readDelay.Store(0)
		require.NoError(t, tablet.discardRefused("refused"))
		for _, err := range []error{<-results, <-results} {
			require.NoError(t, err)
		}
		waitUntilQuiescent()
	})
}

func TestPinOutlastsADiscard(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		require.NoError(t, tablet.SetPin(databaseName, store.Pin{ID: "a"}, true))
		waitUntilQuiescent()
		tablet.edit("a", "other", photo)
		waitUntilQuiescent()
		tablet.SetOnline(false)
		require.NoError(t, tablet.discardRefused("a"))
		waitUntilQuiescent()
		tablet.SetOnline(true)
		waitUntilQuiescent()
		tablet.requireDownloaded(true, photo)
	})
}

func TestReadOutlastsAFailoverOfItsDepot(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "hub-2"), OnDemand: true})
		depot.reopen(depot.disk, "hub-1")
		require.NoError(t, f.addContinuousTablet("tablet", true, "depot").fetchPhoto("a", photo))
	})
}

func TestAbandonedDownloadsCountTowardTheBudget(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		tablet := f.addOnDemandTablet("hub-1")
		tablet.reopen(tablet.disk, "hub-1")
		for index := range 8 {
			id := fmt.Sprint(index)
			photo := hub.attachPhoto(id)
			waitUntilQuiescent()
			require.ErrorIs(t, tablet.fetchPhoto(id, photo), store.ErrNotDownloaded)
		}
		waitUntilQuiescent()
		if status := tablet.getStatus().Attachments; status.StoredBytes == 0 || status.StoredBytes > status.BudgetBytes {
			t.Errorf("attachments: %+v, expected the newest partial files, within the budget", status)
		}
	})
}

func TestTabletEvictsForANewAttachmentOnlyWhileConnected(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, _, _ *member) {
		link := buildOnDemandLink(0, "hub-1")
		link.Manual = false
		tablet := f.add("tablet", node.RoleTablet, link)
		disk := disktest.NewFS(tablet.disk, 64<<20)
		tablet.reopen(disk, "")
		for index := range 4 {
			info, release, err := tablet.getDatabase().PutBlob(bytes.NewReader(bytes.Repeat([]byte{byte(index)}, 4<<20)))
			require.NoError(t, err)
			tablet.edit(fmt.Sprint(index), "crew", revtree.Attachment{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5})
			release()
		}
		waitUntilQuiescent()
		tablet.SetOnline(false)
		tablet.SetAttachmentsPaused(true)
		pending, video := tablet.attachPhoto("pending"), bytes.Repeat([]byte("v"), 14<<20)
		disk.Fill(25 << 20)
		_, _, err := tablet.getDatabase().PutBlob(bytes.NewReader(video))
		require.ErrorIs(t, err, store.ErrDiskFull) // The hubs may have been restored.
		tablet.SetOnline(true)
		waitUntilQuiescent()
		_, release, err := tablet.getDatabase().PutBlob(bytes.NewReader(video))
		require.NoError(t, err)
		release()
		tablet.requireDownloaded(true, pending)
	})
}

func TestPausedTabletUploadsAnEditWhoseAttachmentItLacks(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		f.addOnDemandDepot(true, "")
		tablet := f.addContinuousTablet("tablet", true, "depot")
		tablet.SetOnline(false)
		tablet.SetAttachmentsPaused(true)
		tablet.edit("a", "crew", photo)
		hub.edit("a", "other", photo)
		waitUntilQuiescent()
		tablet.SetOnline(true)
		waitUntilQuiescent()
		hub.requireAttachments("a", "2 photo", "2 photo")
	})
}

func TestPausedHubExchangesNoAttachmentsWithItsPeer(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		// It would carry the attachments if the hubs reported the pause as a refusal.
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "hub-2")})
		waitUntilQuiescent()
		for _, hubs := range [][2]*member{{hub1, hub2}, {hub2, hub1}} {
			paused, other := hubs[0], hubs[1]
			paused.SetAttachmentsPaused(true)
			outgoing, incoming := paused.attachPhoto("from "+paused.name), other.attachPhoto("to "+paused.name)
			waitUntilQuiescent()
			other.requireDownloaded(false, outgoing)
			paused.requireDownloaded(false, incoming)
			paused.SetAttachmentsPaused(false)
			time.Sleep(5 * time.Second)
			other.requireDownloaded(true, outgoing)
			paused.requireDownloaded(true, incoming)
		}
	})
}
