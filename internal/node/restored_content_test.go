package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// A restoredFleet has two hubs that have forgotten the document "a". Both tablets hold it and are offline. Only holder has its photo.
type restoredFleet struct {
	*fleet
	hub1, hub2, holder, tablet *member
	photo                      revtree.Attachment
}

func runWithRestoredHubs(t *testing.T, holderWriteGrants []string, test func(t *testing.T, f restoredFleet)) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		f.mutex.Lock()
		f.grants["mover"] = store.Access{Name: "mover", Read: []string{"crew"}, Write: []string{"crew", "other"}, Tier: store.TierDevice}
		f.grants["reader"] = store.Access{Name: "reader", Read: []string{"crew"}, Write: holderWriteGrants, Tier: store.TierDevice}
		f.mutex.Unlock()
		holder := f.add("holder", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-2"), Channels: []string{"crew"}, Token: "reader"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, Token: "mover", OnDemand: true})
		waitUntilQuiescent()
		disk1, disk2 := hub1.copyDisk(), hub2.copyDisk()
		photo := hub1.attachPhoto("a")
		waitUntilQuiescent()
		holder.SetOnline(false)
		tablet.SetOnline(false)
		hub2.stop()
		hub1.restartFrom(disk1)
		hub2.disk = disk2
		hub2.start()
		waitUntilQuiescent()
		test(t, restoredFleet{f, hub1, hub2, holder, tablet, photo})
	})
}

// uploadWithoutContent restarts the hubs afterwards, so that only their durable state counts.
func (f restoredFleet) uploadWithoutContent() {
	f.tablet.SetOnline(true)
	waitUntilQuiescent()
	for _, hub := range []*member{f.hub1, f.hub2} {
		if !hub.holdsState("a") {
			f.t.Fatalf("%s has not stored the document", hub.name)
		}
		hub.restartFrom(hub.disk)
	}
	waitUntilQuiescent()
}

func (f restoredFleet) connectHolder() {
	f.holder.SetOnline(true)
	waitUntilQuiescent()
}

func TestFormerReaderSuppliesMissingContentBeforeItDrops(t *testing.T) {
	runWithRestoredHubs(t, []string{"crew"}, func(t *testing.T, f restoredFleet) {
		f.tablet.edit("a", "other", f.photo)
		f.uploadWithoutContent()
		f.holder.SetAttachmentsPaused(true)
		f.connectHolder()
		f.holder.requireDownloaded(true, f.photo)
		f.holder.SetAttachmentsPaused(false)
		waitUntilQuiescent()
		require.NoError(t, f.hub1.fetchPhoto("a", f.photo))
		require.NoError(t, f.hub2.fetchPhoto("a", f.photo))
		if f.holder.holdsState("a") {
			t.Error("the holder keeps a removed document that two hubs hold whole")
		}
	})
}

func TestMissingContentCausesNoConflict(t *testing.T) {
	for expected, change := range map[string]func(f restoredFleet){
		"2":       func(f restoredFleet) { f.holder.deleteWinner("a") },
		"2 photo": func(f restoredFleet) { f.holder.edit("a", "crew", f.photo) },
	} {
		t.Run(expected, func(t *testing.T) {
			runWithRestoredHubs(t, []string{"crew"}, func(t *testing.T, f restoredFleet) {
				change(f)
				f.uploadWithoutContent()
				f.connectHolder()
				for _, m := range []*member{f.hub1, f.hub2, f.holder, f.tablet} {
					m.requireAttachments("a", expected)
					if status := m.getStatus().Attachments; status != nil && status.LastMissing != "" {
						t.Errorf("%s still reports: %s", m.name, status.LastMissing)
					}
				}
			})
		})
	}
}

func TestReadOnlyHolderSuppliesMissingContent(t *testing.T) {
	runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
		f.tablet.edit("a", "crew", f.photo)
		f.uploadWithoutContent()
		f.connectHolder()
		f.holder.requireCaughtUp()
		require.NoError(t, f.tablet.fetchPhoto("a", f.photo))
	})
}

func TestClientsGetAnEditBeforeItsMissingContent(t *testing.T) {
	for _, isDepotOnDemand := range []bool{false, true} {
		t.Run(fmt.Sprint("onDemand=", isDepotOnDemand), func(t *testing.T) {
			runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
				f.tablet.edit("a", "crew", f.photo)
				f.uploadWithoutContent()
				f.addCrewGrants()
				f.addOnDemandDepot(isDepotOnDemand, "depot")
				continuous := f.add("continuous", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
				manual := f.addTablet("manual", "crew", "depot")
				manual.sync()
				manual.edit("a", "crew", f.photo)
				manual.sync()
				waitUntilQuiescent()
				for _, m := range []*member{f.hub2, continuous} {
					m.requireAttachments("a", "3 photo")
					m.requireCaughtUp()
				}
				f.connectHolder()
				manual.sync()
				manual.requireDownloaded(true, f.photo)
				continuous.requireDownloaded(true, f.photo)
			})
		})
	}
}

// runWithMissingContent adds a depot and its clients, which lack the photo of "a" and repeat their requests only once a minute.
func runWithMissingContent(t *testing.T, test func(t *testing.T, f restoredFleet, depot *member, clients []*member)) {
	runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
		f.uploadWithoutContent()
		depot := f.addOnDemandDepot(false, "")
		link := node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}}
		ordinary := f.add("ordinary", node.RoleTablet, link)
		link.OnDemand = true
		pinning := f.add("pinning", node.RoleTablet, link)
		waitUntilQuiescent()
		require.NoError(t, pinning.SetPin(databaseName, store.Pin{ID: "a"}, true))
		waitUntilQuiescent()
		for _, client := range []*member{ordinary, pinning} {
			client.sync()
			client.requireCaughtUp()
		}
		f.holder.setUpstream("depot")
		test(t, f, depot, []*member{ordinary, pinning})
	})
}

func TestReturnedContentSpreadsAtOnce(t *testing.T) {
	runWithMissingContent(t, func(t *testing.T, f restoredFleet, _ *member, clients []*member) {
		f.holder.SetOnline(true)
		time.Sleep(3 * time.Second)
		for _, m := range append(clients, f.hub1, f.hub2) {
			m.requireDownloaded(true, f.photo)
		}
	})
}

func TestSyncAsksOnlyItsServerForMissingContent(t *testing.T) {
	runWithMissingContent(t, func(t *testing.T, f restoredFleet, _ *member, clients []*member) {
		link := clients[0].Links()[0]
		link.Upstreams = buildURLs("depot", "hub-1", "hub-2")
		require.NoError(t, clients[0].SetLink(link))
		waitUntilQuiescent()
		var requestCount atomic.Int64
		f.setOnAttachmentRequest(func() { requestCount.Add(1) })
		clients[0].sync()
		if actual := requestCount.Load(); actual != 1 {
			t.Errorf("the sync caused %d requests for content, expected only that to the depot", actual)
		}
	})
}

func TestSyncIsIncompleteWithoutReturnedContent(t *testing.T) {
	runWithMissingContent(t, func(t *testing.T, f restoredFleet, depot *member, clients []*member) {
		for _, client := range clients {
			client.SetAttachmentsPaused(true)
		}
		f.holder.SetOnline(true)
		time.Sleep(time.Second)
		depot.requireDownloaded(true, f.photo)
		for _, client := range clients {
			if client.getStatus().CaughtUp {
				t.Errorf("%s is caught up without the content that its depot has", client.name)
			}
			client.requireSyncFailure("which was missing")
			client.SetAttachmentsPaused(false)
			client.sync()
			client.requireDownloaded(true, f.photo)
		}
	})
}

func TestRewriteOfAMissingAttachmentPermitsDropsAgain(t *testing.T) {
	for _, uploadsContent := range []bool{false, true} {
		t.Run(fmt.Sprint("uploadsContent=", uploadsContent), func(t *testing.T) {
			runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
				f.uploadWithoutContent()
				if uploadsContent {
					f.hub2.edit("a", "other", f.hub2.attachPhoto("a"))
				} else {
					f.hub2.edit("a", "other")
				}
				waitUntilQuiescent()
				if f.tablet.holdsState("a") {
					t.Error("the tablet keeps a removed document that two hubs hold whole")
				}
				if uploadsContent {
					require.NoError(t, f.hub1.fetchPhoto("a", f.photo))
				}
			})
		})
	}
}
