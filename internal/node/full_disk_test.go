package node_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// reportFreeBytes changes only what the disk reports. Its reserve is 16 MiB.
func (m *member) reportFreeBytes(byteCount uint64) {
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: byteCount})
	time.Sleep(time.Second) // the store reuses a reading
}

func TestFullTabletUploads(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		waitUntilQuiescent()
		tablet.SetOnline(false)
		tablet.editMany("crew", 600)
		tablet.edit("photo", "crew", tablet.storeAttachment(make([]byte, 1<<20)))
		hub.edit("new", "crew")
		tablet.reportFreeBytes(0)
		tablet.SetOnline(true)
		waitUntilQuiescent()
		hub.requireDocumentCount(602)
		// The assignments of its own 601 creations wait for space too.
		if status := tablet.getStatus(); status.PendingEdits != 0 || status.CaughtUp || !status.Connected || len(status.Deferred) != 602 {
			t.Fatalf("status = %+v, expected a connection with no pending edit and 602 documents deferred", status)
		}
		tablet.reportFreeBytes(1 << 40)
		waitUntilQuiescent()
		if status := tablet.getStatus(); !status.CaughtUp || len(status.Deferred) != 0 {
			t.Fatalf("status = %+v with free space, expected caught up", status)
		}
	})
}

func TestAttachmentThatDoesNotFitIsNamedAndWaitsForSpace(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		tablet.reportFreeBytes(21 << 20)
		hub.edit("large", "crew", hub.storeAttachment(make([]byte, 2<<20)))
		hub.edit("small", "crew", hub.storeAttachment([]byte("pixels")))
		time.Sleep(time.Minute)
		tablet.requireDocumentCount(1)
		status := tablet.getStatus()
		if len(status.Deferred) != 1 || !strings.Contains(status.Deferred[0].Reason, `"photo" of 2097152 bytes`) ||
			!strings.Contains(status.Deferred[0].Reason, "free space is 21 MiB") {
			t.Fatalf("Deferred = %+v, expected the name and size of the attachment and the free space", status.Deferred)
		}
		// The reason changes only if the document is transferred again.
		tablet.reportFreeBytes(20 << 20)
		waitUntilQuiescent()
		if reason := tablet.getStatus().Deferred[0].Reason; reason != status.Deferred[0].Reason {
			t.Fatalf("reason = %q, expected no retry without more space", reason)
		}
		tablet.reportFreeBytes(30 << 20)
		time.Sleep(3 * time.Second)
		tablet.requireDocumentCount(2)
	})
}

func TestDocumentThatDoesNotFitIsNotStaged(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		tablet.reportFreeBytes(20 << 20)
		content := make([]byte, 5<<20)
		_, _ = rand.Read(content) // never fails
		_, err := hub.getHandle().Write([]store.Edit{{ID: "large", Channels: []string{"crew"},
			Body: fmt.Appendf(nil, `{"channels":["crew"],"data":%q}`, base64.StdEncoding.EncodeToString(content))}})
		require.NoError(t, err)
		hub.edit("small", "crew")
		time.Sleep(time.Minute)
		tablet.requireDocumentCount(1)
		if entries := tablet.getStatus().Deferred; len(entries) != 1 || !strings.Contains(entries[0].Reason, "free space is 20 MiB") {
			t.Fatalf("Deferred = %+v, expected the large document and the free space", entries)
		}
		tablet.reportFreeBytes(40 << 20)
		time.Sleep(time.Minute)
		tablet.requireDocumentCount(2)
	})
}

func TestFullServerDoesNotFinishCatchingUp(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("crew", 3)
		depot := &member{fleet: f, name: "depot", role: node.RoleDepot, disk: vfs.NewCrashableMem()}
		hub.stop()
		depot.start(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		depot.reportFreeBytes(1 << 20)
		hub.start()
		waitUntilQuiescent()
		if depot.CheckReady(databaseName) == nil {
			t.Fatal("CheckReady() = nil, expected an error while no document fits")
		}
		depot.reportFreeBytes(60 << 20)
		waitUntilQuiescent()
		depot.requireDocumentCount(3)
		if depot.CheckReady(databaseName) != nil {
			t.Fatalf("CheckReady() = %v, expected nil", depot.CheckReady(databaseName))
		}
	})
}

func TestChangedLinkStartsOnAFullDisk(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		link := node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"crew"}}
		tablet := f.add("tablet", node.RoleTablet, link)
		waitUntilQuiescent()
		tablet.SetOnline(false)
		tablet.edit("offline", "crew")
		tablet.reportFreeBytes(0)
		link.Token, f.grants["renewed"] = "renewed", store.FullAccess
		tablet.restartFrom(tablet.disk, link)
		waitUntilQuiescent()
		hub.requireDocumentCount(1)
	})
}

func TestDocumentDeferredBetweenTwoPollsIsRetriedWhenSpaceReturns(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		tablet.reportFreeBytes(21 << 20)
		hub.edit("large", "crew", hub.storeAttachment(make([]byte, 2<<20)))
		time.Sleep(time.Minute + 500*time.Millisecond)

		tablet.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 10 << 20})
		hub.edit("small", "crew")
		time.Sleep(500 * time.Millisecond)
		if deferred := tablet.getStatus().Deferred; len(deferred) != 2 {
			t.Fatalf("Deferred = %+v, expected both documents", deferred)
		}
		tablet.reportFreeBytes(21 << 20)
		time.Sleep(time.Minute)
		tablet.requireDocumentCount(1)
	})
}
