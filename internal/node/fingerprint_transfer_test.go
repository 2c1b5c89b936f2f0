package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// editPastIdenticalRevision makes generation 2 of "order" on the tablet and on server, which extends it to lastGeneration.
func (f *resumeFixture) editPastIdenticalRevision(server *member, lastGeneration, tombstoneCount int) {
	require.NoError(f.t, server.getDatabase().SetRevsLimit(10))
	edit := func(m *member, generation int) {
		f.writeEdits(m, store.Edit{ID: "order", Body: fmt.Appendf(nil, `{"channels":["crew"],"n":%d}`, generation)})
	}
	edit(f.tablet, 1)
	edit(f.tablet, 2)
	edit(server, 1)
	if tombstoneCount > 0 {
		server.addTombstones("order", tombstoneCount)
		server.sync()
	}
	for generation := 2; generation <= lastGeneration; generation++ {
		edit(server, generation)
	}
}

// The server that has pruned the identical edit never meets it, as after a drop or the loss of its disk.
func TestHubGetsTheFingerprintsOfAnotherServer(t *testing.T) {
	for _, role := range []node.Role{node.RoleDepot, node.RoleHub} {
		for _, scenario := range []string{"narrow", "wide", "short connections"} {
			t.Run(fmt.Sprint(role, "/", scenario), func(t *testing.T) {
				runResumeTest(t, func(f *resumeFixture) {
					server := f.add("server", role, node.Link{Upstreams: buildURLs("hub"), Manual: true})
					lastGeneration, tombstoneCount := 32, 0
					switch scenario {
					case "wide":
						tombstoneCount = 17
					case "short connections":
						lastGeneration = 6000
					}
					f.editPastIdenticalRevision(server, lastGeneration, tombstoneCount)
					tablet := f.tablet
					if f.tablet = server; scenario == "short connections" {
						f.useSlowLink(connectionBudgetBytes)
					}
					_, err := f.syncFor(time.Hour, nil)
					require.NoError(t, err)
					server.stop()
					f.link.Store(nil)
					tablet.sync()
					for _, m := range []*member{f.hub, tablet} {
						if leaves := m.listLeaves("order"); len(leaves) != 1+tombstoneCount || leaves[0].Generation() != uint64(lastGeneration) {
							t.Errorf("%s holds %v, expected one live leaf of generation %d", m.name, leaves, lastGeneration)
						}
					}
				})
			})
		}
	}
}

func TestIdenticalEditIsRecognizedAfterAnyNumberOfEdits(t *testing.T) {
	if bubbletest.IsRaceBuild {
		t.Skip("it takes minutes under the race detector")
	}
	runResumeTest(t, func(f *resumeFixture) {
		f.editPastIdenticalRevision(f.hub, 16_500, 0)
		f.tablet.sync()
		f.hub.requireGenerations("order", 16_500)
	})
}

func TestHubGetsFingerprintsAtARevsLimitOfOne(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		f.editPastIdenticalRevision(depot, 4, 0)
		require.NoError(f.t, errors.Join(depot.getDatabase().SetRevsLimit(1), f.hub.getDatabase().SetRevsLimit(1)))
		depot.edit("order", "crew")
		depot.sync()
		depot.stop()
		f.tablet.sync()
		f.hub.requireGenerations("order", 5)
	})
}

func TestHubGetsTheFingerprintsOfAStateThatATabletHasCarried(t *testing.T) {
	stopDepotAfterCarriedState(t, false)
}

func TestDepotUploadsTheFingerprintsOfACarriedStateBeforeItDropsIt(t *testing.T) {
	stopDepotAfterCarriedState(t, true)
}

func stopDepotAfterCarriedState(t *testing.T, isReassigned bool) {
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Manual: true})
		f.editPastIdenticalRevision(depot, 32, 0)
		depot.SetOnline(false)
		carrier := f.add("carrier", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		f.copyStateWithoutFingerprints(depot, carrier)
		carrier.sync()
		f.hub.requireDocumentCount(2)
		depot.SetOnline(true)
		lastGeneration := uint64(32)
		if isReassigned {
			f.hub.edit("order", "other")
			lastGeneration++
			depot.sync()
		}
		depot.sync()
		depot.stop()
		f.tablet.sync()
		f.hub.requireGenerations("order", lastGeneration)
	})
}

func TestHubGetsTheFingerprintsOfATablet(t *testing.T) {
	for _, server := range []string{"hub", "depot"} {
		for _, isIdenticalEditFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(server, "/identical edit first: ", isIdenticalEditFirst), func(t *testing.T) {
				runResumeTest(t, func(f *resumeFixture) {
					depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
					depot.sync()
					writer := f.add("writer", node.RoleTablet, node.Link{Upstreams: buildURLs(server), Manual: true})
					f.editPastIdenticalRevision(writer, 32, 0)
					if isIdenticalEditFirst {
						f.tablet.sync()
					}
					for _, m := range []*member{writer, depot} {
						m.sync()
						m.stop()
					}
					f.tablet.sync()
					f.hub.requireGenerations("order", 32)
				})
			})
		}
	}
}

func TestHubGetsTheFingerprintsOfATabletsLargeDocument(t *testing.T) {
	for _, hasShortConnections := range []bool{false, true} {
		runResumeTest(t, func(f *resumeFixture) {
			writer, tablet := f.add("writer", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Manual: true}), f.tablet
			f.editPastIdenticalRevision(writer, 31, 0)
			f.writeDocument(writer, "order", 100_000, 0)
			if f.tablet = writer; hasShortConnections {
				f.useSlowLink(connectionBudgetBytes)
			}
			_, err := f.syncFor(time.Hour, nil)
			require.NoError(t, err)
			writer.stop()
			f.link.Store(nil)
			tablet.sync()
			f.hub.requireGenerations("order", 32)
		})
	}
}

func TestReplacedHubGetsItsPeersFingerprintsAfterADepotHasRefilledIt(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		peer := f.add("peer", node.RoleHub, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		peer.sync()
		f.editPastIdenticalRevision(peer, 32, 0)
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("peer", "hub"), Manual: true})
		for _, f.unreachable = range []string{"hub", "peer", ""} {
			depot.sync()
		}
		f.hub.requireGenerations("order", 32)
		peer.sync()
		peer.stop()
		f.tablet.sync()
		f.hub.requireGenerations("order", 32)
	})
}

func TestEachDepotUploadsItsFingerprintsForOneRemoval(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		link := node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Manual: true}
		first, second := f.add("first", node.RoleDepot, link), f.add("second", node.RoleDepot, link)
		carrier := f.add("carrier", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		f.editPastIdenticalRevision(second, 32, 0)
		f.copyStateWithoutFingerprints(second, first)
		require.NoError(t, first.getDatabase().SetRevsLimit(10))
		for range 20 {
			first.edit("order", "crew")
		}
		f.copyStateWithoutFingerprints(first, carrier)
		carrier.sync()
		f.hub.edit("order", "other")
		removal := &store.Removal{IsComplete: true, RequestsFingerprints: true, Channels: crewChannels}
		require.NoError(t, f.hub.getHandle().View("order", func(d *store.Document) error {
			removal.VersionVector = append(removal.VersionVector, d.State.VersionVector()...)
			return nil
		}))
		// Both depots receive the removal before either uploads.
		for _, depot := range []*member{first, second} {
			results, err := depot.getHandle().Merge(store.MergeBatch{Documents: []store.Incoming{{ID: "order", Removal: removal}}, FromUpstream: true, Origin: 1})
			require.NoError(t, errors.Join(err, results[0].Err))
		}
		for _, depot := range []*member{first, second} {
			depot.sync()
			depot.sync()
			depot.stop()
		}
		f.tablet.sync()
		f.hub.requireGenerations("order", 53)
	})
}

func (f *resumeFixture) copyStateWithoutFingerprints(source, target *member) {
	var transfer []byte
	require.NoError(f.t, source.getHandle().View("order", func(d *store.Document) (err error) {
		transfer, err = revtree.AppendTransfer(nil, d.State, nil, revtree.TransferOptions{})
		return err
	}))
	results, err := target.getHandle().Merge(store.MergeBatch{Documents: []store.Incoming{{ID: "order", Transfer: transfer}}, FromUpstream: true, Origin: 1})
	require.NoError(f.t, errors.Join(err, results[0].Err))
}
