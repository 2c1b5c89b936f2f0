package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const abbreviatedOrderCount = 40

// editAllOrders adds editCount revisions to enough orders for a page with abbreviated paths.
func (f *resumeFixture) editAllOrders(m *member, editCount int) {
	for edit := range editCount {
		edits := make([]store.Edit, abbreviatedOrderCount)
		for index := range edits {
			edits[index] = store.Edit{ID: formatOrderID(index), Body: fmt.Appendf(nil, `{"channels":["crew"],%q:%d}`, m.name, edit)}
		}
		f.writeEdits(m, edits...)
	}
}

func (m *member) readFirstPath() (path []revtree.RevisionID) {
	require.NoError(m.fleet.t, m.getHandle().View(formatOrderID(0), func(document *store.Document) error {
		path = document.BuildPath(document.State.Winner().ID)
		return nil
	}))
	return path
}

func (m *member) storeStockCheckpoint() {
	require.NoError(m.fleet.t, m.getHandle().PutLocal("checkpoint", []byte("{}"), 1))
}

func TestTabletGetsWholePathsOnlyIfTheFleetHasStockPeers(t *testing.T) {
	const editCount = 6
	for _, holder := range []string{"nobody", "tablet", "hub", "depot"} {
		t.Run(holder, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.grants["depot"] = store.Access{Name: "depot", Read: crewChannels, Write: crewChannels}
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "depot"})
				time.Sleep(time.Minute) // The depot's session precedes its stock peer.
				expectedLength := 2
				if m := map[string]*member{"tablet": f.tablet, "hub": f.hub, "depot": depot}[holder]; m != nil {
					m.storeStockCheckpoint()
					expectedLength = editCount
				}
				f.editAllOrders(f.hub, editCount)
				time.Sleep(time.Minute)
				f.tablet.sync()
				if actual, expected := f.tablet.readFirstPath(), f.hub.readFirstPath()[:expectedLength]; !slices.Equal(actual, expected) {
					f.t.Errorf("the tablet shows the path %v, expected %v", actual, expected)
				}
				if actual := depot.readFirstPath(); len(actual) != editCount {
					f.t.Errorf("the depot shows the path %v, expected %d ids", actual, editCount)
				}
			})
		})
	}
}

// A stock peer that holds the first revision links it to the last only by the whole path.
func TestFirstStockPeerGetsTheWholePathFromATabletThatHasSyncedSince(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const editCount = 6
		f.editAllOrders(f.hub, editCount)
		f.tablet.sync()
		f.tablet.storeStockCheckpoint()
		f.tablet.sync()
		if path := f.tablet.readFirstPath(); len(path) != editCount {
			f.t.Errorf("the tablet shows %d ids, expected %d", len(path), editCount)
		}
	})
}

func TestAbbreviatedPathKeepsAConcurrentEditOfAnotherServer(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		second := f.add("second", node.RoleHub, node.Link{})
		f.editAllOrders(f.hub, 6)
		f.editAllOrders(second, 3)
		f.tablet.sync()
		f.unreachable = "hub"
		f.tablet.sync()
		f.tablet.requireGenerations(formatOrderID(0), 6, 3)
		second.requireGenerations(formatOrderID(0), 6, 3)
		if actual, expected := second.readFirstPath(), f.hub.readFirstPath()[:2]; !slices.Equal(actual, expected) {
			f.t.Errorf("the second hub shows the path %v, expected %v", actual, expected)
		}
	})
}

func TestExportOfTabletHasItsAbbreviatedAncestorsAsFingerprints(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.editAllOrders(f.hub, 6)
		f.tablet.sync()
		var actual, expected []uint64
		for _, id := range slices.Backward(f.hub.readFirstPath()[2:]) {
			expected = append(expected, id.Fingerprint())
		}
		require.NoError(f.t, f.tablet.getHandle().View(formatOrderID(0), func(document *store.Document) error {
			ancestry, err := document.ExportAncestry(document.State.Winner())
			ancestry.Fingerprints.Visit(func(_, fingerprint uint64) { actual = append(actual, fingerprint) })
			return err
		}))
		if !slices.Equal(actual, expected) {
			f.t.Errorf("exported fingerprints = %x, expected %x", actual, expected)
		}
	})
}

func TestHistoryKeepsThePathOfAConflictWhole(t *testing.T) {
	for _, isConflict := range []bool{false, true} {
		runResumeTest(t, func(f *resumeFixture) {
			setPolicy(f.t, historyPolicy, f.hub)
			f.editAllOrders(f.hub, 1)
			f.tablet.sync()
			expectedLength := 2
			if isConflict {
				f.editAllOrders(f.tablet, 1)
				expectedLength = 6
			}
			f.editAllOrders(f.hub, 5)
			f.tablet.sync()
			if actual, expected := f.tablet.readFirstPath(), f.hub.readFirstPath()[:expectedLength]; !slices.Equal(actual, expected) {
				f.t.Errorf("the tablet shows the path %v, expected %v", actual, expected)
			}
		})
	}
}

func TestFirstSyncAbbreviatesTheTombstonesOfAWideDocument(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const tombstoneCount, pathLength = 40, 8
		id := formatOrderID(0)
		f.editAllOrders(f.hub, 1)
		var paths [][]revtree.RevisionID
		for range tombstoneCount {
			var path []revtree.RevisionID
			for generation := uint64(pathLength); generation > 0; generation-- {
				path = append(path, revtree.NewHashedRevisionID(generation, [16]byte(f.generateBytes(16))))
			}
			paths = append(paths, path)
			_, err := f.hub.getHandle().Write([]store.Edit{{ID: id, Path: path, Deleted: true, Body: []byte("{}"), Channels: crewChannels}})
			require.NoError(f.t, err)
		}
		f.tablet.sync()
		f.requireConverged()
		require.NoError(f.t, f.tablet.getHandle().View(id, func(document *store.Document) error {
			for _, path := range paths {
				if actual := document.BuildPath(path[0]); !slices.Equal(actual, path[:2]) || !document.State.Contains(path[pathLength-1]) {
					f.t.Errorf("the tablet shows the path %v or lacks its root, expected %v", actual, path[:2])
				}
			}
			return nil
		}))
	})
}

func TestCostOfWholePaths(t *testing.T) {
	for _, editCount := range []int{10, 40} {
		runResumeTest(t, func(f *resumeFixture) {
			for edit := range editCount {
				edits := make([]store.Edit, 3000)
				for index := range edits {
					edits[index] = store.Edit{ID: formatOrderID(index), Body: fmt.Appendf(nil, `{"channels":["crew"],"id":%d,"edit":%d}`, index, edit)}
				}
				f.writeEdits(f.hub, edits...)
			}
			f.tablet.sync()
			f.link.Store(&unreliableLink{bytesPerSecond: 125_000, roundTrip: 300 * time.Millisecond})
			idle := f.tablet.sync()
			f.hub.storeStockCheckpoint()
			result := f.tablet.sync()
			f.t.Logf("%d edits: %v before, %v with the pass, path length %d: %+v", editCount, idle.Duration(), result.Duration(), len(f.tablet.readFirstPath()), result.Progress)
		})
	}
}
