package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (m *member) requireFindingCount(expected int) {
	m.fleet.t.Helper()
	actual, damage := 0, m.Store().Damage()
	if damage != nil {
		actual = damage.EventCount
	}
	if actual != expected {
		m.fleet.t.Errorf("the alarm of %s has %d findings, expected %d: %v", m.name, actual, expected, damage)
	}
}

func (m *member) requireNoMissingContent() {
	m.fleet.t.Helper()
	m.requireFindingCount(0)
	if status := m.getStatus().Attachments; status != nil && status.MissingCount > 0 {
		m.fleet.t.Errorf("%s reports: %s", m.name, status.LastMissing)
	}
}

func TestAlarmEndsWhenMissingContentArrives(t *testing.T) {
	for name, endWait := range map[string]func(f restoredFleet){
		"holder":  restoredFleet.connectHolder,
		"upload":  func(f restoredFleet) { f.hub2.attachPhoto("a") },
		"removal": func(f restoredFleet) { f.hub2.edit("a", "crew") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestoredHubs(t, nil, func(t *testing.T, f restoredFleet) {
				f.hub2.Store().RecordDamage(store.DamageEvent{Problem: "unrelated", IsLossless: true})
				f.uploadWithoutContent()
				f.hub1.requireFindingCount(1)
				f.hub2.requireFindingCount(2)
				endWait(f)
				for range 2 {
					waitUntilQuiescent()
					f.hub1.requireNoMissingContent()
					if damage := f.hub2.Store().Damage(); damage == nil || damage.EventCount != 1 || damage.MayHaveLostData {
						t.Errorf("the alarm of hub-2 is %v, expected only the lossless finding", damage)
					}
					f.hub1.restartFrom(f.hub1.disk)
					f.hub2.restartFrom(f.hub2.disk)
				}
			})
		})
	}
}

// addForeignDepot adds a depot that may not read the channel "crew".
func (f *fleet) addForeignDepot() *member {
	f.mutex.Lock()
	f.grants["foreign"] = store.Access{Name: "foreign", Read: []string{"other"}, WriteAll: true, Tier: store.TierDepot}
	f.mutex.Unlock()
	defer waitUntilQuiescent()
	return f.add("foreign", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"other"}, Token: "foreign"})
}

func TestDepotThatMayNotReadADocumentRaisesNoAlarmForItsContent(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		photo, foreign := hub1.attachPhoto("a"), f.addForeignDepot()
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		tablet.setUpstream("foreign")
		tablet.edit("a", "crew", photo)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if damage := foreign.Store().Damage(); damage != nil {
				t.Fatalf("the depot reports damage although the hubs have the content: %v", damage)
			}
		}
		waitUntilQuiescent()
		hub1.requireAttachments("a", "2 photo")
		require.NoError(t, hub1.fetchPhoto("a", photo))
		hub1.requireNoMissingContent()
		foreign.requireNoMissingContent()
	})
}

func TestOnDemandDepotDownloadsContentForAnUpstreamDepot(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, _ *member) {
		photo, foreign := hub1.attachPhoto("a"), f.addForeignDepot()
		foreign.SetOnline(false) // It keeps its pending record of the edit.
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-2", "foreign", "hub-1"), OnDemand: true})
		waitUntilQuiescent()
		depot := f.members["depot"]
		link := depot.Links()[0]
		link.Upstreams, link.Channels = buildURLs("foreign", "hub-1"), []string{"other"}
		require.NoError(t, depot.SetLink(link))
		depot.edit("a", "crew", photo)
		waitUntilQuiescent()
		foreign.requireDownloaded(true, photo)
		foreign.requireNoMissingContent()
		foreign.SetOnline(true)
		waitUntilQuiescent()
		hub1.requireAttachments("a", "2 photo")
	})
}

// runWithInterruptedSearch leaves a manual tablet whose edit hub-1 has deferred. The hubs have lost its photo, which only the offline depot has.
func runWithInterruptedSearch(t *testing.T, test func(t *testing.T, hub, depot, tablet *member, photo revtree.Attachment)) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		disk1, disk2 := hub1.copyDisk(), hub2.copyDisk()
		depot := f.addOnDemandDepot(false, "")
		photo := depot.attachPhoto("a")
		waitUntilQuiescent()
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "depot"))
		tablet.sync()
		depot.SetOnline(false)
		hub2.stop()
		hub1.restartFrom(disk1)
		hub2.disk = disk2
		hub2.start()
		waitUntilQuiescent()
		tablet.edit("a", "crew", photo)
		tablet.setUpstream("hub-1")
		tablet.requireSyncFailure("still asking other nodes")
		waitUntilQuiescent()
		test(t, hub1, depot, tablet, photo)
	})
}

func TestInterruptedSearchWaitsForAHolderThatReconnects(t *testing.T) {
	runWithInterruptedSearch(t, func(t *testing.T, hub, depot, tablet *member, photo revtree.Attachment) {
		time.AfterFunc(2*time.Second, func() { depot.SetOnline(true) })
		tablet.sync()
		hub.requireNoMissingContent()
		require.NoError(t, hub.fetchPhoto("a", photo))
	})
}

func TestInterruptedSearchEndsInTheNextSync(t *testing.T) {
	runWithInterruptedSearch(t, func(_ *testing.T, hub, _, tablet *member, _ revtree.Attachment) {
		tablet.sync()
		hub.requireAttachments("a", "2 photo")
		hub.requireFindingCount(1)
	})
}

func TestEditThroughAForeignDepotKeepsTheContentOfTheOnlyHub(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint("removed=", isRemoved), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				hub := f.add("hub-1", node.RoleHub, node.Link{})
				photo, _ := hub.attachPhoto("a"), f.addForeignDepot()
				tablet := f.addContinuousTablet("tablet", true, "hub-1")
				tablet.setUpstream("foreign")
				tablet.edit("a", "crew", photo)
				expected := []string{"2 photo"}
				if isRemoved {
					hub.edit("a", "crew")
					expected = []string{"2", "2 photo"}
				}
				waitUntilQuiescent()
				hub.requireAttachments("a", expected...)
				require.NoError(t, hub.fetchPhoto("a", photo))
				hub.requireFindingCount(0)
			})
		})
	}
}

func TestUnreachableHolderCausesNoAlarm(t *testing.T) {
	runWithTwoHubs(t, func(_ *testing.T, f *fleet, hub, _ *member) {
		depot := f.addOnDemandDepot(false, "")
		depot.SetOnline(false)
		photo := depot.attachPhoto("a")
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "depot"))
		tablet.sync()
		tablet.edit("a", "crew", photo)
		tablet.setUpstream("hub-1")
		tablet.sync()
		waitUntilQuiescent()
		hub.requireFindingCount(0)
		hub.requireAttachments("a", "2 photo")
		hub.requireNoMissingContent()
	})
}
