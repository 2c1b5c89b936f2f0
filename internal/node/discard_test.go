package node_test

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func (m *member) discardRefused(id string) error {
	digest, err := m.ExportRefused(databaseName, id, io.Discard)
	if err != nil {
		return err
	}
	return m.DiscardRefused(m.fleet.t.Context(), databaseName, id, digest)
}

func (m *member) requireIncompleteSync() {
	m.fleet.t.Helper()
	_, err := m.Sync(m.fleet.t.Context(), databaseName, nil)
	require.ErrorIs(m.fleet.t, err, node.ErrIncomplete)
}

func (m *member) writeChannels(id string, channels ...string) {
	m.fleet.t.Helper()
	body, err := json.Marshal(map[string]any{"channels": channels})
	require.NoError(m.fleet.t, err)
	results, err := m.getHandle().Write([]store.Edit{{ID: id, Parent: m.listLeaves(id)[0], Body: body, Channels: channels}})
	require.NoError(m.fleet.t, err)
	require.NoError(m.fleet.t, results[0].Err)
}

func TestReaderFollowsAConnectedDepotsDiscardOfAMoveOutOfItsChannels(t *testing.T) {
	knownbug.ExpectFailure(t, 254, "reader holds generations [2]")
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addGrantedDepot("crew", "crew")
		author, reader := f.addTablet("author", "crew", "depot"), f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("depot")})
		hub.edit("order", "crew")
		waitUntilQuiescent()
		author.sync()
		depot.SetOnline(false)
		author.edit("order", "archive")
		author.sync()
		waitUntilQuiescent()
		depot.SetOnline(true)
		waitUntilQuiescent()
		require.NoError(t, depot.discardRefused("order"))
		waitUntilQuiescent()
		depot.requireGenerations("order", 1)
		reader.requireGenerations("order", 1)
	})
}

// The tablets are offline during the discard, so they see only the hub's state that replaces it.
func TestDiscardOnADepotReachesItsTablets(t *testing.T) {
	for _, channels := range [][]string{{"archive", "crew"}, {"archive"}} {
		t.Run(fmt.Sprint(channels), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub := f.add("hub", node.RoleHub, node.Link{})
				depot := f.addGrantedDepot("crew", "crew")
				author, reader := f.addTablet("author", "crew", "depot"), f.addTablet("reader", "crew", "depot")
				unsubscribed := f.add("unsubscribed", node.RoleTablet, node.Link{Upstreams: buildURLs("depot")})
				hub.edit("order", "crew")
				waitUntilQuiescent()
				author.sync()
				f.mutex.Lock()
				f.unreachable = "hub"
				f.mutex.Unlock()
				hub.restartFrom(hub.disk)
				author.writeChannels("order", channels...)
				author.sync()
				author.sync()
				reader.sync()
				f.mutex.Lock()
				f.unreachable = ""
				f.mutex.Unlock()
				waitUntilQuiescent()

				require.NoError(t, depot.discardRefused("order"))
				depot.restartFrom(depot.disk)
				waitUntilQuiescent()
				depot.requireGenerations("order", 1)
				author.requireIncompleteSync()
				author.requireUploadState("order", uploads.StatePending)
				if status, err := author.SyncStatus(databaseName); err != nil || status.PendingEdits != 1 {
					t.Errorf("PendingEdits = %d with error %v, expected 1", status.PendingEdits, err)
				}
				depot.requireGenerations("order", 1)
				reader.sync()
				reader.requireGenerations("order", 1)
				if !slices.Contains(channels, "crew") { // bug 254
					require.NoError(t, unsubscribed.discardRefused("order"))
				}
				unsubscribed.requireGenerations("order", 1)

				require.NoError(t, author.discardRefused("order"))
				author.edit("order", "crew")
				author.sync()
				waitUntilQuiescent()
				reader.sync()
				author.requireUploadState("order", uploads.StateUploaded)
				for _, m := range []*member{hub, depot, author, reader} {
					m.requireGenerations("order", 2)
					m.requireHistory("order", "crew")
				}
			})
		})
	}
}

func TestDiscardOfARefusalBeyondTheListedOnes(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addCrewTablet("hub", true)
		edits := make([]store.Edit, protocol.MaxListedRefusals+1)
		for index := range edits {
			edits[index] = store.Edit{ID: fmt.Sprintf("order-%04d", index), Body: []byte(`{"channels":["typo"]}`), Channels: []string{"typo"}}
		}
		_, err := tablet.getHandle().Write(edits)
		require.NoError(t, err)
		tablet.requireIncompleteSync()
		tablet.edit("unsent", "crew")
		for _, id := range []string{"unsent", "missing"} {
			require.ErrorIs(t, tablet.discardRefused(id), node.ErrNotRefused)
		}
		lastID := edits[len(edits)-1].ID
		require.NoError(t, tablet.discardRefused(lastID))
		tablet.requireHidden(lastID, false)
	})
}

func TestDiscardThatAStaleHubAnswersEndsWithTheNewestState(t *testing.T) {
	for _, channels := range [][]string{crewChannels, nil} {
		for _, author := range []string{"current", "tablet"} {
			t.Run(fmt.Sprint(channels, author), func(t *testing.T) {
				runFleetTest(t, func(t *testing.T, f *fleet) {
					setUnreachable := func(name string) {
						f.mutex.Lock()
						defer f.mutex.Unlock()
						f.unreachable = name
					}
					current := f.addUnlinkedHub("current")
					stale := f.add("stale", node.RoleHub, node.Link{Peers: buildURLs("current"), Manual: true})
					f.setGrant("tablet", crewChannels, nil)
					tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("current", "stale"), Channels: channels, Token: "tablet", Manual: true})
					current.edit("order", "crew")
					stale.sync()
					tablet.sync()
					map[string]*member{"current": current, "tablet": tablet}[author].edit("order", "crew")
					tablet.sync()
					tablet.sync()

					setUnreachable("current")
					f.setGrant("tablet", crewChannels, []string{})
					tablet.edit("order", "crew")
					tablet.requireIncompleteSync()
					require.NoError(t, tablet.discardRefused("order"))
					tablet.requireGenerations("order", 1)
					setUnreachable("")
					tablet.sync()
					tablet.requireGenerations("order", 2)
				})
			})
		}
	}
}

func TestDiscardAfterAChangeOfTheOnlyUpstreamEndsWithTheNewestState(t *testing.T) {
	for _, channels := range [][]string{crewChannels, nil} {
		t.Run(fmt.Sprint(channels), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				current := f.addUnlinkedHub("current")
				stale := f.add("stale", node.RoleHub, node.Link{Peers: buildURLs("current"), Manual: true})
				f.setGrant("tablet", crewChannels, nil)
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("current"), Channels: channels, Token: "tablet", Manual: true})
				setUpstream := func(name string) {
					settings := tablet.Links()[0]
					settings.Upstreams = buildURLs(name)
					require.NoError(t, tablet.SetLink(settings))
				}
				current.edit("order", "crew")
				stale.sync()
				current.edit("order", "crew")
				tablet.sync()
				tablet.sync()

				setUpstream("stale")
				f.setGrant("tablet", crewChannels, []string{})
				tablet.edit("order", "crew")
				tablet.requireIncompleteSync()
				require.NoError(t, tablet.discardRefused("order"))
				tablet.requireGenerations("order", 1)
				setUpstream("current")
				tablet.sync()
				tablet.requireGenerations("order", 2)
			})
		})
	}
}

func TestDiscardWithAnotherDigestKeepsThePullCheckpoints(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("first", node.RoleHub, node.Link{}).edit("order", "crew")
		f.add("second", node.RoleHub, node.Link{Peers: buildURLs("first")})
		waitUntilQuiescent()
		f.setGrant("tablet", crewChannels, []string{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("first", "second"), Channels: crewChannels, Token: "tablet", Manual: true})
		tablet.sync()
		tablet.edit("order", "crew")
		tablet.requireIncompleteSync()
		require.ErrorIs(t, tablet.DiscardRefused(t.Context(), databaseName, "order", "1"), store.ErrConflict)
		checkpointCount := 0
		require.NoError(t, tablet.getDatabase().ScanMetadata(store.SyncMetadataPrefix+"checkpoint/", func(string, []byte) error {
			checkpointCount++
			return nil
		}))
		if checkpointCount == 0 {
			t.Fatal("checkpointCount is 0 after a discard that failed, expected at least 1")
		}
	})
}

// addGrantedDepot adds a depot of the hub that may read only channel, and write only writeChannel.
func (f *fleet) addGrantedDepot(channel, writeChannel string) *member {
	f.grants["depot"] = store.Access{Name: "depot", Read: []string{channel}, Write: []string{writeChannel}}
	return f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{channel}, Token: "depot"})
}

func TestEarlierAuthorFollowsADiscard(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{})
		depot, tablet := f.addGrantedDepot("crew", "crew"), f.addTablet("tablet", "crew", "depot")
		waitUntilQuiescent()
		tablet.edit("order", "crew")
		tablet.sync()
		waitUntilQuiescent()
		depot.writeChannels("order", "archive", "crew")
		_, _ = tablet.Sync(t.Context(), databaseName, nil) // The depot may relay the refusal already.
		tablet.requireGenerations("order", 2)
		waitUntilQuiescent()
		require.NoError(t, depot.discardRefused("order"))
		tablet.sync()
		tablet.requireGenerations("order", 1)
	})
}

func TestForwardersDiscardRemovesNoAcceptedOrder(t *testing.T) {
	t.Run("new order", func(t *testing.T) { checkForwardersDiscard(t, false) })
	t.Run("former order of the depot", func(t *testing.T) { checkForwardersDiscard(t, true) })
}

func checkForwardersDiscard(t *testing.T, isReassigned bool) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addGrantedDepot("other", "log")
		author, reader := f.addTablet("author", "crew", "depot"), f.addTablet("reader", "crew", "hub")
		generation := uint64(1)
		if isReassigned {
			hub.edit("order", "other")
			hub.edit("order", "crew")
			author.setLink("crew", "hub")
			author.sync()
			author.setLink("crew", "depot")
			generation = 3
		}
		waitUntilQuiescent()
		author.edit("order", "crew")
		author.requireIncompleteSync()
		waitUntilQuiescent()
		require.NoError(t, depot.discardRefused("order"))
		author.setLink("crew", "hub")
		author.sync()
		hub.requireGenerations("order", generation)
		reader.sync()
		reader.setLink("crew other", "depot")
		reader.requireIncompleteSync()
		reader.requireIncompleteSync()
		reader.requireGenerations("order", generation)
		reader.setLink("crew", "hub")
		reader.sync()
		reader.requireUploadState("order", uploads.StateUploaded)
	})
}

// The order moves to a channel that the depot lacks. The depot is offline after its discard, so it never learns that the hub accepts the move.
func TestReaderKeepsAnAcceptedMoveThatItsDepotHasDiscarded(t *testing.T) {
	for _, channels := range []string{"crew next", "log next"} {
		t.Run(channels, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub := f.add("hub", node.RoleHub, node.Link{})
				f.setGrant("depot", []string{"crew", "log"}, crewChannels)
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew", "log"}, Token: "depot"})
				author, reader := f.addTablet("author", "crew", "depot"), f.addTablet("reader", "next", "hub")
				hub.edit("order", "crew")
				waitUntilQuiescent()
				author.sync()
				author.edit("order", "next")
				_, _ = author.Sync(t.Context(), databaseName, nil) // The depot may relay the refusal already.
				waitUntilQuiescent()
				require.NoError(t, depot.discardRefused("order"))
				depot.SetOnline(false)
				waitUntilQuiescent()
				author.setLink("crew", "hub")
				author.sync()
				reader.setLink(channels, "hub")
				reader.sync()
				reader.requireGenerations("order", 2)

				reader.setLink(channels, "depot")
				reader.requireIncompleteSync()
				reader.requireGenerations("order", 2)
				reader.setLink(channels, "hub")
				reader.sync()
				reader.requireGenerations("order", 2)
			})
		})
	}
}

func TestAuthorKeepsADiscardedEditThatItsDepotHasExtended(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{}).edit("order", "crew")
		depot, author := f.addGrantedDepot("crew", "log"), f.addTablet("author", "crew", "depot")
		waitUntilQuiescent()
		depot.SetOnline(false)
		waitUntilQuiescent()
		author.sync()
		author.edit("order", "crew")
		author.sync()
		depot.edit("order", "crew")
		author.sync()
		depot.SetOnline(true)
		waitUntilQuiescent()
		require.NoError(t, depot.discardRefused("order"))
		author.requireIncompleteSync()
		author.requireGenerations("order", 3)
	})
}
