package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func (f *fleet) setUnreachable(name string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unreachable = name
}

// addOnDemandTablet adds a continuous link whose budget holds one photo.
func (f *fleet) addOnDemandTablet(upstream string) *member {
	link := buildOnDemandLink(onDemandPhotoBytes*3/2, upstream)
	link.Manual = false
	return f.add("tablet", node.RoleTablet, link)
}

// holdsState includes a hidden state.
func (m *member) holdsState(id string) bool {
	return m.getHandle().WithHidden().View(id, func(*store.Document) error { return nil }) == nil
}

func (m *member) losePhoto(id string, photo revtree.Attachment) {
	m.removeBlobFiles(photo.SHA256)
	require.ErrorIs(m.fleet.t, m.fetchPhoto(id, photo), store.ErrCorruption)
}

// replaceSecondHub gives hub2 an empty disk, and a link so slow that it takes hours to get a photo.
func replaceSecondHub(f *fleet, hub1, hub2 *member) {
	hub2.stop()
	f.readDelay.Store(int64(10 * time.Second))
	hub2.restartFrom(vfs.NewCrashableMem(), node.Link{Database: databaseName, Peers: buildURLs(hub1.name)})
	time.Sleep(time.Minute)
}

func TestEvictionStopsWhileAReplacedHubIsEmpty(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				f.addOnDemandDepot(false, "")
				tablet := f.addOnDemandTablet(upstream)
				first := tablet.attachPhoto("first")
				waitUntilQuiescent()
				replaceSecondHub(f, hub1, hub2)
				second := tablet.attachPhoto("second")
				time.Sleep(time.Minute)
				hub2.requireDownloaded(false, first)
				tablet.requireDownloaded(true, first, second)

				f.readDelay.Store(0)
				hub2.restartFrom(hub2.disk)
				waitUntilQuiescent()
				hub2.requireDownloaded(true, first)
				tablet.requireDownloaded(false, first)
			})
		})
	}
}

func TestTabletEvictsNothingThatRestoredHubsHaveLost(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		t.Run(fmt.Sprint("manual=", isManual), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				link := buildOnDemandLink(onDemandPhotoBytes*3/2, "hub-1")
				link.Manual = isManual
				tablet := f.add("tablet", node.RoleTablet, link)
				pulled := hub1.attachPhoto("pulled")
				waitUntilQuiescent()
				backup1, backup2 := hub1.copyDisk(), hub2.copyDisk()
				first := tablet.attachPhoto("first")
				for range 2 {
					tablet.sync()
					waitUntilQuiescent()
				}
				tablet.SetOnline(false)
				hub2.stop()
				hub1.restartFrom(backup1)
				hub2.restartFrom(backup2)
				tablet.attachPhoto("second")
				waitUntilQuiescent()
				tablet.requireDownloaded(true, first)
				tablet.restartFrom(tablet.disk)
				if isManual {
					require.NoError(t, tablet.fetchPhoto("pulled", pulled))
					waitUntilQuiescent()
					tablet.requireDownloaded(true, first)
				}
				tablet.sync()
				waitUntilQuiescent()
				hub2.requireDownloaded(true, first)
			})
		})
	}
}

func TestRemovalIsNotConfirmedWhileAReplacedHubIsEmpty(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				f.addOnDemandDepot(false, "")
				photo := hub1.attachPhoto("a")
				tablet := f.addTablet("tablet", "crew", upstream)
				waitUntilQuiescent()
				tablet.sync()
				hub1.edit("a", "other", photo)
				waitUntilQuiescent()
				replaceSecondHub(f, hub1, hub2)
				f.readDelay.Store(0)
				tablet.sync()
				hub2.requireGenerations("a")
				if !tablet.holdsState("a") {
					t.Fatal("the tablet has dropped a document that only one hub holds")
				}

				hub2.restartFrom(hub2.disk)
				waitUntilQuiescent()
				tablet.sync()
				if tablet.holdsState("a") {
					t.Error("the tablet keeps a removed document that two hubs hold")
				}
			})
		})
	}
}

func TestEvictionSparesAnAttachmentThatAHubHasLost(t *testing.T) {
	for _, damaged := range []string{"hub-1", "hub-2"} {
		t.Run(damaged, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				f.addOnDemandDepot(true, "")
				first := hub1.attachPhoto("first")
				tablet := f.addOnDemandTablet("depot")
				waitUntilQuiescent()
				require.NoError(t, tablet.fetchPhoto("first", first))
				waitUntilQuiescent()
				for _, m := range []*member{hub1, hub2, f.members["depot"]} {
					m.removeBlobFiles(first.SHA256)
				}
				f.members[damaged].losePhoto("first", first)
				time.Sleep(time.Second)
				tablet.attachPhoto("second")
				waitUntilQuiescent()
				require.NoError(t, tablet.fetchPhoto("first", first))
			})
		})
	}
}

func TestNodeEvictsNothingBeforeTheHubsRetain(t *testing.T) {
	for _, switched := range []string{"depot", "tablet"} {
		t.Run(switched, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
				photo := hub1.attachPhoto("a")
				depot := f.addOnDemandDepot(false, "")
				f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
				waitUntilQuiescent()
				f.setUnreachable("hub-1")
				depot.restartFrom(depot.disk)
				m := f.members[switched]
				link := m.Links()[0]
				link.OnDemand, link.AttachmentBudgetBytes = true, 1
				require.NoError(t, m.SetLink(link))
				waitUntilQuiescent()
				m.requireDownloaded(true, photo)

				f.setUnreachable("")
				waitUntilQuiescent()
				m.requireDownloaded(false, photo)
				for _, name := range []string{"hub-1", "hub-2"} {
					if !f.members[name].getDatabase().HasOnDemandNodes() {
						t.Errorf("%s retains nothing after an eviction", name)
					}
				}
			})
		})
	}
}

func TestAuthorKeepsTheAttachmentOfADocumentThatItsDepotDiscarded(t *testing.T) {
	for name, channels := range map[string][]string{"subscribed": {"crew"}, "outside the subscription": {"other"}, "no subscription": nil} {
		t.Run(name, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, _, _ *member) {
				f.mutex.Lock()
				f.grants["depot"] = store.Access{Name: "depot", ReadAll: true, Write: []string{"other"}, Tier: store.TierDepot}
				f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew", "other"}, Write: []string{"crew", "other"}, Tier: store.TierDevice}
				f.mutex.Unlock()
				var depotChannels []string
				if channels != nil {
					depotChannels = []string{"crew", "other"}
				}
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: depotChannels, Token: "depot"})
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: channels, Token: "tablet", OnDemand: true, AttachmentBudgetBytes: 1})
				waitUntilQuiescent()
				photo := tablet.attachPhoto("a")
				waitUntilQuiescent()
				digest, err := depot.ExportRefused(databaseName, "a", new(bytes.Buffer))
				require.NoError(t, errors.Join(err, depot.DiscardRefused(t.Context(), databaseName, "a", digest)))
				tablet.edit("later", "other")
				waitUntilQuiescent()
				tablet.requireDownloaded(true, photo)
			})
		})
	}
}

func TestDepotRetainsTheAttachmentsOfADroppedDocument(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		depot := f.addOnDemandDepot(false, "")
		reader := f.add("reader", node.RoleTablet, buildOnDemandLink(0, "depot"))
		author := f.addTablet("author", "crew", "depot")
		reader.sync()
		depot.SetOnline(false)
		photo := author.attachPhoto("a")
		author.sync()
		reader.sync()
		reader.edit("a", "crew", photo)
		author.edit("a", "other")
		author.setLink("crew", "hub-1")
		author.sync()
		waitUntilQuiescent()
		depot.SetOnline(true)
		waitUntilQuiescent()
		if depot.holdsState("a") {
			t.Fatal("the depot has not dropped the document")
		}
		reader.sync()
		waitUntilQuiescent()
		require.NoError(t, hub1.fetchPhoto("a", photo))
	})
}

func TestManyRefusalsOnADepotStopNoOtherDropOrEviction(t *testing.T) {
	for name, token := range map[string]string{"other channel": "tablet", "readable channel": ""} {
		t.Run(name, func(t *testing.T) { checkDeletionsBehindRefusals(t, token, 300) })
	}
}

func TestThousandsOfRefusalsOnADepotStopNoEviction(t *testing.T) {
	checkDeletionsBehindRefusals(t, "tablet", 4200)
}

func TestThousandsOfReadableRefusalsStopNoEviction(t *testing.T) {
	knownbug.ExpectFailure(t, 120, "tablet has the content of photo 0: true, expected false")
	checkDeletionsBehindRefusals(t, "", 4200)
}

func checkDeletionsBehindRefusals(t *testing.T, tabletToken string, refusalCount int) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		f.addCrewGrants()
		f.mutex.Lock()
		f.grants["depot"] = store.Access{Name: "depot", ReadAll: true, Write: []string{"crew", "other"}, Tier: store.TierDepot}
		f.mutex.Unlock()
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Token: "depot"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Token: tabletToken, OnDemand: true, AttachmentBudgetBytes: 1})
		waitUntilQuiescent()
		depot.editMany("mistyped", refusalCount)
		hub.edit("moved", "crew")
		waitUntilQuiescent()
		hub.edit("moved", "other")
		photo := tablet.attachPhoto("a")
		waitUntilQuiescent()
		if tablet.holdsState("moved") {
			t.Error("the tablet keeps a removed document that two hubs hold")
		}
		tablet.requireDownloaded(false, photo)
	})
}

func TestManyDamagedDocumentsOnAHubStopNoOtherEviction(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		lost := hub1.storeAttachment([]byte("lost"))
		for index := range 300 {
			hub1.edit(fmt.Sprint("damaged-", index), "other", lost)
		}
		waitUntilQuiescent()
		hub1.removeBlobFiles(lost.SHA256)
		hub2.losePhoto("damaged-0", lost)
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, OnDemand: true, AttachmentBudgetBytes: 1})
		photo := tablet.attachPhoto("a")
		waitUntilQuiescent()
		if actual := len(hub2.getDatabase().ListDamagedDocuments(1000)); actual != 300 {
			t.Fatalf("hub-2 has %d damaged documents, expected 300", actual)
		}
		tablet.requireDownloaded(false, photo)
	})
}
