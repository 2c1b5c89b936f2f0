package node_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// addCrewGrants adds the tokens "tablet" and "depot", which read only the channel "crew".
func (f *fleet) addCrewGrants() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}, Tier: store.TierDevice}
	f.grants["holder"] = store.Access{Name: "holder", Read: []string{"crew"}, Write: []string{"crew"}, Tier: store.TierDevice}
	f.grants["depot"] = store.Access{Name: "depot", Read: []string{"crew"}, WriteAll: true, Tier: store.TierDepot}
}

// addContinuousTablet adds a continuous link with the token name.
func (f *fleet) addContinuousTablet(name string, isOnDemand bool, upstream string) *member {
	f.addCrewGrants()
	defer waitUntilQuiescent()
	return f.add(name, node.RoleTablet, node.Link{Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Token: name, OnDemand: isOnDemand})
}

func (m *member) setUpstream(upstream string) {
	link := m.Links()[0]
	link.Upstreams = buildURLs(upstream)
	require.NoError(m.fleet.t, m.SetLink(link))
}

func (m *member) replaceDisk() {
	m.restartFrom(vfs.NewCrashableMem(), m.Links()...)
	waitUntilQuiescent()
}

// requireAttachments takes, for each leaf of id, its generation and the names of its attachments.
func (m *member) requireAttachments(id string, expected ...string) {
	m.fleet.t.Helper()
	var actual []string
	require.NoError(m.fleet.t, m.getHandle().View(id, func(document *store.Document) error {
		for _, leaf := range document.State.Leaves() {
			description := fmt.Sprint(leaf.ID.Generation())
			for _, attachment := range leaf.Attachments {
				description += " " + attachment.Name
			}
			actual = append(actual, description)
		}
		return nil
	}))
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		m.fleet.t.Fatalf("%s has the leaves %q of %q, expected %q", m.name, actual, id, expected)
	}
}

func (m *member) requireCaughtUp() {
	m.fleet.t.Helper()
	if status := m.getStatus(); !status.CaughtUp || status.RefusedCount > 0 {
		m.fleet.t.Fatalf("status of %s: %+v, expected it to be caught up", m.name, status)
	}
}

func TestOfflineEditArrivesAfterItsAttachmentHasExpired(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				f.addCrewGrants()
				photo := hub1.attachPhoto("a")
				depot := f.addOnDemandDepot(false, "depot")
				tablet := f.addContinuousTablet("tablet", true, upstream)
				tablet.SetOnline(false)
				tablet.edit("a", "crew", photo)
				hub1.edit("a", "crew")
				waitUntilQuiescent()
				members := []*member{tablet, depot, hub1, hub2}
				for _, m := range members {
					m.stop()
				}
				time.Sleep(store.AttachmentRetention)
				for _, m := range slices.Backward(members) {
					m.start()
					waitUntilQuiescent()
				}
				for _, m := range members {
					m.requireAttachments("a", "2", "2 photo")
					require.ErrorIs(t, m.fetchPhoto("a", photo), store.ErrContentMissing)
					if actual := m.getStatus().Attachments.LastMissing; !strings.Contains(actual, `"photo" of document "a"`) {
						t.Errorf("%s reports %q, expected the attachment and its document", m.name, actual)
					}
					require.NoError(t, m.Store().Backup(t.Context(), io.Discard))
				}
				tablet.requireCaughtUp()
				if damage := f.members[upstream].Store().Damage(); damage == nil || !strings.Contains(damage.String(), `attachment "photo"`) {
					t.Errorf("the alarm of %s is %v, expected it to name the attachment", upstream, damage)
				}
			})
		})
	}
}

func TestOfflineEditWaitsForAHubThatMayHaveItsAttachment(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		photo := hub1.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		tablet.SetOnline(false)
		tablet.edit("a", "crew", photo)
		hub1.edit("a", "crew")
		waitUntilQuiescent()
		hub2.stop()
		hub1.removeBlobFiles(photo.SHA256)
		tablet.SetOnline(true)
		waitUntilQuiescent()
		hub1.requireAttachments("a", "2")
		hub2.start()
		waitUntilQuiescent()
		hub1.requireAttachments("a", "2", "2 photo")
		require.NoError(t, hub1.fetchPhoto("a", photo))
	})
}

func TestHubsRetainAttachmentsThroughTheReplacementOfBothDisks(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
				f.addCrewGrants()
				photo := hub1.attachPhoto("a")
				depot := f.addOnDemandDepot(false, "depot")
				tablet := f.addContinuousTablet("tablet", true, upstream)
				tablet.SetOnline(false)
				tablet.edit("a", "crew", photo)
				hub1.edit("a", "other")
				waitUntilQuiescent()
				for _, m := range []*member{hub1, hub2, depot} {
					m.replaceDisk()
				}
				tablet.SetOnline(true)
				waitUntilQuiescent()
				hub2.requireAttachments("a", "2", "2 photo")
				require.NoError(t, hub2.fetchPhoto("a", photo))
			})
		})
	}
}

// loseAttachmentOnHub lets the only hub forget a document whose photo holder has, and which tablet has edited without it.
func loseAttachmentOnHub(f *fleet, upstream string) (hub, holder, tablet *member, photo revtree.Attachment) {
	f.addCrewGrants()
	hub = f.add("hub-1", node.RoleHub, node.Link{})
	depot := f.addOnDemandDepot(true, "depot")
	holder, tablet = f.addContinuousTablet("holder", false, "hub-1"), f.addContinuousTablet("tablet", true, upstream)
	backup := hub.copyDisk()
	photo = holder.attachPhoto("a")
	waitUntilQuiescent()
	for _, m := range []*member{holder, tablet, depot} {
		m.SetOnline(false)
	}
	holder.setUpstream(upstream)
	hub.restartFrom(backup)
	return hub, holder, tablet, photo
}

func TestDepotAsksItsClientsForContentThatTheHubHasLost(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub, holder, _, photo := loseAttachmentOnHub(f, "depot")
		holder.SetOnline(true)
		f.members["depot"].SetOnline(true)
		waitUntilQuiescent()
		hub.requireAttachments("a", "1 photo")
		require.NoError(t, hub.fetchPhoto("a", photo))
		holder.requireCaughtUp()
	})
}

func TestReturningHolderSuppliesMissingContent(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		t.Run(upstream, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				hub, holder, tablet, photo := loseAttachmentOnHub(f, upstream)
				tablet.edit("a", "crew", photo)
				tablet.SetOnline(true)
				waitUntilQuiescent()
				depot := f.members["depot"]
				depot.SetOnline(true)
				waitUntilQuiescent()
				for _, m := range []*member{hub, depot} {
					m.restartFrom(m.disk) // It forgets the search.
				}
				hub.requireAttachments("a", "2 photo")
				require.ErrorIs(t, hub.fetchPhoto("a", photo), store.ErrContentMissing)
				holder.SetOnline(true)
				waitUntilQuiescent()
				for _, m := range []*member{hub, tablet} {
					m.requireAttachments("a", "2 photo")
					require.NoError(t, m.fetchPhoto("a", photo))
				}
			})
		})
	}
}

func TestHubAsksADepotForRetainedContent(t *testing.T) {
	for _, isDepotLate := range []bool{false, true} {
		t.Run(fmt.Sprint("late=", isDepotLate), func(t *testing.T) {
			runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
				f.addCrewGrants()
				depot := f.addOnDemandDepot(false, "depot")
				author, tablet := f.addTablet("author", "crew", "depot"), f.addContinuousTablet("tablet", true, "depot")
				depot.SetOnline(false)
				photo := author.attachPhoto("a")
				author.sync()
				waitUntilQuiescent()
				tablet.SetOnline(false)
				tablet.edit("a", "crew", photo)
				author.edit("a", "other")
				author.sync()
				depot.SetOnline(true)
				waitUntilQuiescent()
				depot.SetOnline(!isDepotLate)
				tablet.setUpstream("hub-1")
				tablet.SetOnline(true)
				waitUntilQuiescent()
				depot.SetOnline(true)
				waitUntilQuiescent()
				hub1.requireAttachments("a", "2", "2 photo")
				require.NoError(t, hub1.fetchPhoto("a", photo))
			})
		})
	}
}

func TestLastHolderSuppliesALostAttachmentBeforeItDrops(t *testing.T) {
	for name, channel := range map[string]string{"reassigned": "other", "edited": "crew"} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				hub := f.add("hub-1", node.RoleHub, node.Link{})
				photo := hub.attachPhoto("a")
				holder := f.addContinuousTablet("holder", false, "hub-1")
				holder.SetOnline(false)
				hub.edit("a", channel, photo)
				hub.losePhoto("a", photo)
				holder.SetAttachmentsPaused(true)
				holder.SetOnline(true)
				waitUntilQuiescent()
				holder.requireDownloaded(true, photo)
				holder.SetAttachmentsPaused(false)
				waitUntilQuiescent()
				require.NoError(t, hub.fetchPhoto("a", photo))
				if actual, expected := holder.holdsState("a"), channel == "crew"; actual != expected {
					t.Errorf("the tablet holds the document: %v, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestDamageOnAServerDefersNothingOfATabletThatLacksTheContent(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub-1", node.RoleHub, node.Link{})
		photo := hub.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		hub.losePhoto("a", photo)
		waitUntilQuiescent()
		tablet.sync()
		tablet.requireCaughtUp()
		hub.requireAttachments("a", "1 photo")
	})
}

func TestDepotGetsNoContentThatADocumentGainedAfterItsDeparture(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		f.addContinuousTablet("tablet", true, "hub-1")
		earlier := hub.attachPhoto("a")
		hub.edit("a", "other", earlier)
		later := hub.storeAttachment([]byte("later"))
		hub.edit("a", "other", later)
		handle := hub.getDatabase().WithAccess(f.grants["depot"])
		_, err := handle.ServeOnDemand(t.Context(), store.AttachmentRequest{ID: "a", Attachment: later}, true)
		require.ErrorIs(t, err, store.ErrNotFound)
		_, err = handle.ServeOnDemand(t.Context(), store.AttachmentRequest{ID: "a", Attachment: earlier, Channel: "other"}, true)
		require.ErrorIs(t, err, store.ErrNotFound)
		content, err := handle.ServeOnDemand(t.Context(), store.AttachmentRequest{ID: "a", Attachment: earlier}, true)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	})
}

func TestMissingContentIsNotTakenFromAnotherDocument(t *testing.T) {
	for _, isDepotOnDemand := range []bool{false, true} {
		for _, upstream := range []string{"hub-1", "depot"} {
			t.Run(fmt.Sprint(upstream, "/onDemand=", isDepotOnDemand), func(t *testing.T) {
				runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
					content := generateOnDemandPhoto("foreign")
					photo := hub1.storeAttachment(content)
					hub1.edit("foreign", "other", photo)
					depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), OnDemand: isDepotOnDemand})
					tablet := f.addContinuousTablet("tablet", true, upstream)
					require.NoError(t, depot.fetchPhoto("foreign", photo))
					// The tablet uploads only the digest.
					tablet.SetOnline(false)
					_, release, err := tablet.getDatabase().PutBlob(bytes.NewReader(content))
					require.NoError(t, err)
					tablet.edit("own", "crew", photo)
					tablet.edit("second", "crew", photo)
					release()
					require.NoError(t, tablet.getDatabase().EvictAttachments(t.Context(), 0, 0, func(string, uint64) bool { return true }))
					tablet.requireDownloaded(false, photo)
					tablet.SetOnline(true)
					for _, expected := range []string{"1 photo", "2 photo"} {
						waitUntilQuiescent()
						for _, m := range []*member{tablet, depot, hub1, hub2} {
							m.requireAttachments("own", expected)
							require.ErrorIs(t, m.fetchPhoto("own", photo), store.ErrContentMissing)
							require.ErrorIs(t, m.fetchPhoto("second", photo), store.ErrContentMissing)
						}
						tablet.edit("own", "crew", photo)
					}
					tablet.edit("own", "crew")
					time.Sleep(time.Second)
					for _, m := range []*member{depot, hub1, hub2} {
						handle := m.getDatabase().WithAccess(f.grants["tablet"])
						_, err = handle.ServeAttachment("peer", "own", photo.SHA256)
						require.ErrorIs(t, err, store.ErrNotFound)
						if _, err = handle.ServeOnDemand(t.Context(), store.AttachmentRequest{ID: "own", Attachment: photo}, true); err == nil {
							t.Errorf("%s retains the content for a document that never had it", m.name)
						}
					}
				})
			})
		}
	}
}
