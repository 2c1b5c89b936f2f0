package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The hub only echoes the version vector of each state that the depot forwards.
func TestAuthorDropsADocumentThatItsDepotHasDroppedTwice(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runWithTwoHubs(t, func(_ *testing.T, f *fleet, hub, _ *member) {
				depot := f.addForeignDepot()
				authors := []*member{f.addTablet("first", "other", "foreign"), f.addTablet("second", "other", "foreign")}
				for _, author := range authors {
					f.setUnreachable("hub-1")
					depot.reconnect()
					author.edit("order", "crew")
					author.sync()
					if isRestarted {
						depot.restartFrom(depot.disk)
					}
					f.setUnreachable("")
					depot.reconnect()
					depot.requireHidden("order", false)
				}
				hub.requireGenerations("order", 1, 1)
				for _, author := range authors {
					author.sync()
					author.requireHidden("order", false)
				}
			})
		})
	}
}

func TestDepotWithoutAGrantDropsAStockPushThatTheHubHas(t *testing.T) {
	checkRepeatedPushToAForeignDepot(t, store.Access{Name: "stock", Read: crewChannels, Write: crewChannels})
}

// The hub must not confirm a revision id that the depot may have guessed. See docs/limits.md.
func TestDepotWithoutAGrantListsAnImportAsRefusedUntilItIsDiscarded(t *testing.T) {
	checkRepeatedPushToAForeignDepot(t, store.FullAccess)
}

func TestDepotWithoutAGrantListsNoRefusalOfARevisionThatTheHubHas(t *testing.T) {
	knownbug.ExpectFailure(t, 281, "foreign has 1 pending and 1 refused")
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		repeatPushToAForeignDepot(t, f, hub, store.FullAccess).requireBacklog(0, 0)
	})
}

// repeatPushToAForeignDepot lets client push one revision to hub, and then to the returned depot, which has no grant for it.
func repeatPushToAForeignDepot(t *testing.T, f *fleet, hub *member, client store.Access) *member {
	f.mutex.Lock()
	f.grants["stock"] = client
	f.mutex.Unlock()
	depot := f.addSubscriber("foreign", node.RoleDepot, "hub-1", []string{"other"}, []string{"other"})
	waitUntilQuiescent()
	edit := store.Edit{ID: "order", Path: []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte{1})}, Channels: crewChannels, Body: []byte(`{"channels":["crew"]}`)}
	for _, m := range []*member{hub, depot} {
		results, err := m.getDatabase().WithAccess(client).Write([]store.Edit{edit})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		waitUntilQuiescent()
	}
	return depot
}

func checkRepeatedPushToAForeignDepot(t *testing.T, client store.Access) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		depot := repeatPushToAForeignDepot(t, f, hub, client)
		depot.requireHidden("order", false)
		if client.IsFull() {
			depot.requireBacklog(1, 1)
			require.NoError(t, depot.getDatabase().DiscardPendingRecord(depot.getDatabase().ListPendingRecords()[0].ID))
			waitUntilQuiescent()
		}
		depot.requireBacklog(0, 0)
	})
}

// Bug 1694. The only hub echoes the version vector of the depot's request, which must therefore name the forwarded edit too.
func TestAuthorRemovesADocumentThatItsDepotRetains(t *testing.T) {
	for _, test := range []struct{ isRetainedFirst, isBackedUp bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runFleetTest(t, func(_ *testing.T, f *fleet) {
				hub, depot, author := f.forwardEditOfForeignOrder(test.isRetainedFirst)
				if test.isBackedUp {
					hub.takeConfirmedBackup()
					waitUntilQuiescent()
				}
				depot.requireHidden("order", !test.isBackedUp)
				author.sync()
				author.requireHidden("order", !test.isBackedUp)
			})
		})
	}
}

// The have set of the depot covers the forwarded leaf, whose body it lacks.
func TestDepotThatHasForwardedAnEditReceivesTheReturnedDocumentWhole(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, depot, _ := f.forwardEditOfForeignOrder(true)
		f.mutex.Lock()
		f.grants["foreign"] = store.Access{Name: "foreign", Read: []string{"crew", "other"}, WriteAll: true, Tier: store.TierDepot}
		f.mutex.Unlock()
		depot.restartFrom(depot.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub-1"), Channels: []string{"crew", "other"}, Token: "foreign"})
		waitUntilQuiescent()
		if actual, expected := depot.listLeaves("order"), hub.listLeaves("order"); !slices.Equal(actual, expected) {
			t.Errorf("the depot has the leaves %v, expected %v", actual, expected)
		}
		depot.requireBacklog(0, 0)
	})
}

// forwardEditOfForeignOrder lets a depot and its tablet each create an order in a channel that the depot may not read.
func (f *fleet) forwardEditOfForeignOrder(isRetainedFirst bool) (hub, depot, author *member) {
	hub, depot = f.add("hub-1", node.RoleHub, node.Link{}), f.addForeignDepot()
	author = f.addTablet("author", "other", "foreign")
	author.sync()
	if !isRetainedFirst {
		f.setUnreachable("hub-1")
		depot.reconnect()
	}
	depot.editRepeatedly("order", "crew", 2)
	waitUntilQuiescent()
	author.edit("order", "crew")
	author.sync()
	f.setUnreachable("")
	depot.reconnect()
	hub.requireGenerations("order", 2, 1)
	return hub, depot, author
}
