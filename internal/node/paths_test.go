package node_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// ancestorBytes is what one id of a path costs on the wire.
const ancestorBytes = 17

// Two separated hubs make the same edit, so generation 2 has unrelated dots. One extends it, and a tablet
// that has caught up there roams to the other.
func TestRevisionWithUnrelatedDotsIsLinkedByTablet(t *testing.T) {
	const documentCount = 100
	for name, heldGeneration := range map[string]int{"held": 2, "skipped": 1, "first sync": 0} {
		for _, tombstoneCount := range []int{0, 17} {
			t.Run(fmt.Sprint(name, "-", tombstoneCount), func(t *testing.T) {
				runResumeTest(t, func(f *resumeFixture) {
					second := f.add("second", node.RoleHub, node.Link{})
					editAll := func(m *member, generation int) {
						for index := range documentCount {
							f.writeEdits(m, store.Edit{ID: formatOrderID(index), Body: fmt.Appendf(nil, `{"channels":["crew"],"n":%d}`, generation)})
						}
					}
					for generation := 1; generation <= 2; generation++ {
						editAll(f.hub, generation)
						editAll(second, generation)
						if generation == 1 {
							f.hub.addTombstones(formatOrderID(0), tombstoneCount)
						}
						if generation <= heldGeneration {
							f.tablet.sync()
						}
					}
					editAll(f.hub, 3)
					editAll(f.hub, 4)
					f.tablet.sync()

					f.unreachable = "hub"
					f.tablet.sync()
					for _, m := range []*member{f.tablet, second} {
						if leaves := m.listLeaves(formatOrderID(0)); len(leaves) != 1+tombstoneCount || leaves[0].Generation() != 4 {
							f.t.Errorf("%s holds %v, expected generation 4 and %d tombstones", m.name, leaves, tombstoneCount)
						}
						for index := 1; index < documentCount; index++ {
							m.requireGenerations(formatOrderID(index), 4)
						}
					}
				})
			})
		}
	}
}

// addTombstones gives the document id count deleted roots.
func (m *member) addTombstones(id string, count int) {
	for index := range count {
		root := revtree.NewHashedRevisionID(1, [16]byte{byte(index)})
		results, err := m.getHandle().Write([]store.Edit{{ID: id, Path: []revtree.RevisionID{root}, Deleted: true, Body: []byte("{}")}})
		require.NoError(m.fleet.t, err)
		require.NoError(m.fleet.t, results[0].Err)
	}
}

func TestSyncEndsWithTheLeafThatTheHubDiscardedByFingerprint(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		require.NoError(f.t, f.hub.getDatabase().SetRevsLimit(10))
		edit := func(m *member, generation int) {
			f.writeEdits(m, store.Edit{ID: "order", Body: fmt.Appendf(nil, `{"channels":["crew"],"n":%d}`, generation)})
		}
		edit(f.hub, 1)
		f.tablet.sync()
		edit(f.tablet, 2)
		for generation := 2; generation <= 32; generation++ {
			edit(f.hub, generation)
		}
		f.tablet.sync()
		f.tablet.requireGenerations("order", 32)
	})
}

// The tablet holds the hub's leaves without their paths, as after a catch-up of 0.3.0.
func TestTabletFillsGapsInItsPaths(t *testing.T) {
	const documentCount = 600 // more than one request
	runResumeTest(t, func(f *resumeFixture) {
		second := f.add("second", node.RoleHub, node.Link{})
		for generation := 1; generation <= 4; generation++ {
			edits := make([]store.Edit, documentCount)
			for index := range edits {
				edits[index] = store.Edit{ID: formatOrderID(index), Body: fmt.Appendf(nil, `{"channels":["crew"],"n":%d}`, generation)}
			}
			if f.writeEdits(f.hub, edits...); generation <= 2 {
				f.writeEdits(second, edits...)
			}
		}
		f.tablet = f.add("upgraded", node.RoleTablet, node.Link{})
		batch := store.MergeBatch{Documents: make([]store.Incoming, documentCount), FromUpstream: true, Origin: 1}
		for index := range batch.Documents {
			incoming := &batch.Documents[index]
			incoming.ID = formatOrderID(index)
			require.NoError(f.t, f.hub.getHandle().View(incoming.ID, func(d *store.Document) (err error) {
				incoming.Transfer, err = revtree.AppendTransfer(nil, d.State, nil, revtree.TransferOptions{MaxPathBytes: 1})
				return err
			}))
		}
		results, err := f.tablet.getHandle().Merge(batch)
		require.NoError(f.t, errors.Join(err, results[0].Err, f.tablet.getDatabase().SetShortPathPosition(""))) // as a migration does
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub", "second"), Manual: true}))
		f.tablet.sync()
		f.unreachable = "hub"
		f.tablet.sync()
		for index := range documentCount {
			f.tablet.requireGenerations(formatOrderID(index), 4)
		}
	})
}
