package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func (m *member) setLink(channel string, upstreams ...string) {
	m.fleet.t.Helper()
	link := node.Link{Database: databaseName, Upstreams: buildURLs(upstreams...), Channels: strings.Fields(channel), Manual: m.role == node.RoleTablet}
	require.NoError(m.fleet.t, m.SetLink(link))
}

func TestDepotsThatListEachOtherAreNoFullReplicas(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		wide := f.add("wide", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-a"), Channels: []string{"crew", "other"}})
		narrow := f.add("narrow", node.RoleDepot, node.Link{Upstreams: buildURLs("wide"), Channels: []string{"crew"}})
		tablet := f.addTablet("tablet", "crew", "narrow")
		a.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()

		wide.setLink("crew other", "narrow")
		tablet.edit("order", "other")
		tablet.sync()
		waitUntilQuiescent()
		tablet.sync()
		wide.requireGenerations("order", 2)
		narrow.requireHidden("order", true)
		tablet.requireHidden("order", true)

		b.stop()
		wide.restartFrom(vfs.NewCrashableMem(), node.Link{Database: databaseName, Upstreams: buildURLs("hub-a"), Channels: []string{"crew", "other"}})
		waitUntilQuiescent()
		a.requireGenerations("order", 2)
		narrow.requireHidden("order", true)

		b.start()
		waitUntilQuiescent()
		tablet.sync()
		narrow.requireHidden("order", false)
		tablet.requireHidden("order", false)
	})
}

func TestConfirmationPassesThroughDepotsThatKeepTheDocument(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		for name, upstream := range map[string]string{"near": "far", "far": "hub-a"} {
			f.add(name, node.RoleDepot, node.Link{Upstreams: buildURLs(upstream), Channels: []string{"crew", "other"}})
		}
		tablet := f.addTablet("tablet", "crew", "near")
		a.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()
		b.stop()
		a.edit("order", "other")
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireHidden("order", true)
		b.start()
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireHidden("order", false)
	})
}

func TestStaleHubDoesNotReturnAReassignedDocumentPermanently(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		tablet := f.addTablet("tablet", "crew", "hub-a", "hub-b")
		for _, channel := range []string{"crew", "other"} {
			a.edit("order", channel)
			waitUntilQuiescent()
			tablet.sync()
		}
		a.edit("order", "crew")
		waitUntilQuiescent()
		b.stop()
		a.edit("order", "other")
		tablet.sync()
		tablet.requireHidden("order", false)

		a.stop()
		b.start()
		b.serveWithoutWitness()
		tablet.sync()
		tablet.requireGenerations("order", 3)
		// Neither the tablet's memory nor the stale hub may cause the removal.
		tablet.restartFrom(tablet.disk)
		b.stop()
		a.start()
		a.serveWithoutWitness()
		tablet.sync()
		tablet.requireHidden("order", true)
		b.start()
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireHidden("order", false)
	})
}

func TestHiddenDocumentReturnsIfItsReassignmentIsLost(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		tablet := f.addTablet("tablet", "crew", "hub-b", "hub-a")
		a.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()
		b.stop()
		a.edit("order", "other")
		tablet.sync()
		tablet.requireHidden("order", true)
		a.stop()
		b.start()
		b.serveWithoutWitness()
		tablet.sync()
		tablet.requireGenerations("order", 1)
	})
}

// The tablet learns of the moves from one server, and then stays with another, which never sees them.
func TestRemovedDocumentReturnsIfTheSingleHubLosesItsReassignment(t *testing.T) {
	for _, test := range []struct{ informedServer, finalServer string }{{"hub", "stale"}, {"informed", "stale"}, {"informed", "hub"}} {
		t.Run(test.informedServer+" then "+test.finalServer, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub := f.add("hub", node.RoleHub, node.Link{})
				f.add("informed", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
				stale := f.add("stale", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
				tablet := f.addTablet("tablet", "crew", test.finalServer)
				syncWith := func(server string) {
					tablet.setLink("crew", server)
					for range 2 {
						time.Sleep(2 * time.Minute)
						tablet.sync()
					}
				}
				hub.edit("dropped", "crew")
				tablet.edit("retained", "crew")
				syncWith(test.finalServer)
				backup := hub.copyDisk()

				stale.setLink("crew", "unreachable")
				hub.edit("dropped", "other")
				hub.edit("retained", "other")
				syncWith(test.informedServer)
				if test.finalServer == "stale" {
					syncWith("stale") // A depot that is only stale must not return them.
					stale.restartFrom(stale.disk, node.Link{Database: databaseName, Upstreams: buildURLs("unreachable"), Channels: []string{"crew"}})
				}
				tablet.requireHidden("dropped", false)
				tablet.requireHidden("retained", true)

				hub.restartFrom(backup)
				stale.setLink("crew", "hub")
				syncWith(test.finalServer)
				tablet.requireGenerations("dropped", 1)
				tablet.requireGenerations("retained", 1)
			})
		})
	}
}

func TestOwnEditsOutlastARestoreOfTheSingleHub(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.edit("own", "crew")
		hub.edit("pulled", "crew")
		tablet.sync()
		backup := hub.copyDisk()
		info, release, err := tablet.getDatabase().PutBlob(strings.NewReader("pixels"))
		require.NoError(t, err)
		tablet.edit("own", "archive", revtree.Attachment{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5})
		release()
		hub.edit("pulled", "archive")
		for index := range 5 {
			tablet.edit(fmt.Sprint("created-", index), "archive")
		}
		tablet.sync()
		tablet.sync()
		tablet.requireHidden("own", true)
		tablet.requireHidden("created-0", true)
		tablet.requireHidden("pulled", false)
		// One request tells whether a backup has confirmed the removals.
		if total := tablet.sync().Pull.Total; total > 1 {
			t.Errorf("a sync during the retention requested %d documents, expected at most 1", total)
		}

		time.Sleep(365 * 24 * time.Hour)
		tablet.sync()
		hub.restartFrom(backup)
		tablet.sync()
		tablet.sync()
		hub.requireGenerations("own", 2)
		tablet.requireHidden("own", true)
		hub.takeConfirmedBackup()
		tablet.sync()
		tablet.requireHidden("own", false)
	})
}

func TestOwnEditsOutlastAFullDiskAndARestoreOfTheSingleHub(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.edit("own", "crew")
		tablet.sync()
		backup := hub.copyDisk()
		tablet.edit("own", "archive")
		tablet.reportFreeBytes(17 << 20)
		tablet.sync()
		tablet.sync()
		hub.restartFrom(backup)
		tablet.sync()
		hub.requireGenerations("own", 2)
	})
}
