package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// addUnlinkedHub adds a hub from which other servers can also fetch the credentials.
func (f *fleet) addUnlinkedHub(name string) *member {
	hub := f.add(name, node.RoleHub, node.Link{})
	_, err := hub.Store().OpenOrCreateDatabase(auth.DatabaseName)
	require.NoError(f.t, err)
	return hub
}

func TestRestoredNodeAsksEveryUpstreamForItsWrites(t *testing.T) {
	for _, role := range []node.Role{node.RoleDepot, node.RoleTablet} {
		for _, mode := range []string{"continuous", "continuous with a sync", "manual"} {
			t.Run(fmt.Sprint(role, "/", mode), func(t *testing.T) {
				runFleetTest(t, func(t *testing.T, f *fleet) {
					// The hubs exchange nothing, as in a partition.
					f.addUnlinkedHub("first")
					f.addUnlinkedHub("second")
					m := f.add("restored", role, node.Link{Upstreams: buildURLs("first", "second", "absent"), Manual: mode == "manual"})
					m.sync()
					m.edit("early", "crew")
					m.sync()
					disk := m.backUpToDisk()
					m.stop()
					f.unreachable = "first"
					m.start()
					m.edit("late", "crew")
					m.sync()
					m.stop()
					f.unreachable = ""

					m.restartFrom(disk)
					if mode != "continuous" {
						m.sync()
					}
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					require.NoError(t, m.WaitUntilReady(ctx, databaseName))
					m.requireGenerations("late", 1)
				})
			})
		}
	}
}

func TestEmptyDepotWaitsForOneTimeoutOfASilentHub(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.addUnlinkedHub("first").edit("order", "crew")
		f.addUnlinkedHub("second")
		f.silent = "second"
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("first", "second")})
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, depot.CheckUp(), node.ErrNotReady)
		time.Sleep(8 * time.Second)
		require.NoError(t, depot.CheckUp())
		depot.requireDocumentCount(1)
	})
}

func TestRestoredHubRefusesADatabaseThatItsBackupLacks(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		first := f.addUnlinkedHub("first")
		first.restartFrom(first.backUpToDisk(), node.Link{Database: databaseName, Upstreams: buildURLs("absent")}, node.Link{Database: "parts", Upstreams: buildURLs("absent")})
		waitUntilQuiescent()
		if verdict := first.GetVerdict("parts"); !verdict.Documents.AwaitsCatchUp() {
			t.Errorf("verdict of the newer database = %+v, expected a refusal", verdict)
		}
	})
}

func TestEmptyHubWithAManualLinkWaitsForASync(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		link := node.Link{Database: databaseName, Peers: buildURLs("second"), Manual: true}
		f.addUnlinkedHub("second").edit("a", "crew")
		first := f.add("first", node.RoleHub, link)
		for range 2 {
			require.ErrorIs(t, first.CheckUp(), node.ErrNotReady)
			require.ErrorIs(t, first.readAsClient("a"), node.ErrNotReady)
			first.sync()
			require.NoError(t, first.CheckReady(""))
			first.requireDocumentCount(1)
			first.restartFrom(vfs.NewCrashableMem(), link)
		}
	})
}

func TestManualHubServesAfterASyncInWhichItsLastPeerHasTheFirstDocument(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		links := map[string]node.Link{}
		for name, peers := range map[string][]string{"a": {"b", "c"}, "b": {"a", "c"}, "c": {"a", "b"}} {
			links[name] = node.Link{Database: databaseName, Peers: buildURLs(peers...)}
			f.add(name, node.RoleHub, links[name])
		}
		waitUntilQuiescent()
		for name := range links {
			f.members[name].stop()
		}
		for name, link := range links {
			link.Manual = true
			f.members[name].start(link)
		}
		f.members["c"].edit("first", "crew")
		f.members["a"].sync()
		require.NoError(t, f.members["a"].CheckUp())
		require.NoError(t, f.members["a"].readAsClient("first"))
	})
}

func TestEmptyTabletAsksEveryUpstreamForItsWrites(t *testing.T) {
	knownbug.ExpectFailure(t, 887, `tablet holds generations [] of "late"`)
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.addUnlinkedHub("first").edit("early", "crew")
		f.addUnlinkedHub("second")
		tablet := f.addTablet("tablet", "crew", "second")
		tablet.edit("late", "crew")
		tablet.sync()
		tablet.restartFrom(vfs.NewCrashableMem(), node.Link{Database: databaseName, Upstreams: buildURLs("first", "second"), Channels: []string{"crew"}, Manual: true})
		tablet.sync()
		tablet.requireGenerations("late", 1)
	})
}

func TestEmptyTabletThatAServerKnowsAsksEveryUpstreamForItsWrites(t *testing.T) {
	for _, mode := range []string{"continuous", "continuous with a sync", "manual"} {
		t.Run(mode, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				// The hubs exchange nothing, as in a partition.
				first := f.addUnlinkedHub("first")
				f.addUnlinkedHub("second")
				tablet := f.addTablet("tablet", "crew", "first", "second")
				tablet.sync()
				f.unreachable = "first"
				tablet.edit("late", "crew")
				tablet.sync()
				first.stop()
				first.start()
				f.unreachable = ""

				tablet.restartFrom(vfs.NewCrashableMem(), node.Link{Database: databaseName, Upstreams: buildURLs("first", "second", "absent"), Channels: []string{"crew"}, Manual: mode == "manual"})
				if mode != "continuous" {
					tablet.sync()
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, tablet.WaitUntilReady(ctx, databaseName))
				tablet.requireGenerations("late", 1)
			})
		})
	}
}
