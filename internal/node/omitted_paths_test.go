package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// Two separated hubs make the same edit, so generation 2 has unrelated dots. One extends it, and a tablet that
// gets no paths roams to the other.
func TestRevisionWithUnrelatedDotsAfterOmittedPaths(t *testing.T) {
	const documentCount = 100
	for name, hasHeldRevision := range map[string]bool{"held": true, "skipped": false} {
		t.Run(name, func(t *testing.T) {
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
					if generation == 1 || hasHeldRevision {
						f.tablet.sync()
					}
				}
				editAll(f.hub, 3)
				editAll(f.hub, 4)
				f.tablet.sync()
				require.NoError(f.t, f.tablet.getHandle().View(formatOrderID(0), func(document *store.Document) error {
					if leaves := document.State.Leaves(); len(document.State.Path(leaves[0].ID)) > 1 {
						f.t.Error("the tablet has received a path")
					}
					return nil
				}))

				f.unreachable = "hub"
				f.tablet.sync()
				if hasHeldRevision {
					f.tablet.requireGenerations(formatOrderID(0), 4)
					second.requireGenerations(formatOrderID(0), 4)
				}

				// The hub that has the path discards the revision, and the tablet pulls that state with its next sync.
				f.unreachable = ""
				f.tablet.sync()
				f.tablet.sync()
				f.unreachable = "hub"
				f.tablet.sync()
				for _, m := range []*member{f.hub, f.tablet, second} {
					for index := range documentCount {
						m.requireGenerations(formatOrderID(index), 4)
					}
				}
			})
		})
	}
}
