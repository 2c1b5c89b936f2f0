package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestMergeUnderAFormerGrantAdmitsUnobtainableContent(t *testing.T) {
	depot, tablet := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileDepot}), newFixture(t)
	photo := tablet.putAttachments("order", "old", "photo")[0]
	session := depot.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old")}, nil })
	results, err := session.Merge(MergeBatch{
		Unobtainable: []SoughtAttachment{{"order", photo.SHA256, photo.Length}}, IsAbsenceUnconfirmed: true,
		Documents: []Incoming{{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}},
	})
	require.NoError(t, err)
	requireEqual(t, "Changed", results[0].Changed, true)
	requireEqual(t, "the depot has an alarm", depot.store.Damage() != nil, false)
}

func TestReadDuringTheRemovalAndReturnOfAnAttachmentRaisesNoAlarm(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newHub(t)
		photo := hub.putAttachments("order", "crew", "photo")[0]
		// Each opening of the file by the reader runs one step.
		steps, isRunning := make(chan func(), 2), new(atomic.Bool)
		tablet := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, fmt.Sprintf("%x", photo.SHA256[4:12])) && len(steps) > 0 && !isRunning.Swap(true) {
				(<-steps)()
				isRunning.Store(false)
			}
			return nil
		}))})
		pullEdit := func(contents ...string) {
			hub.putAttachments("order", "crew", contents...)
			_, err := tablet.Merge(MergeBatch{FromUpstream: true, LeavesAttachments: true, Documents: []Incoming{
				{ID: "order", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "order"}, nil).Data},
			}})
			require.NoError(t, err)
		}
		pullEdit("photo")
		synctest.Wait()
		steps <- func() { pullEdit() }
		steps <- func() { pullEdit("photo") }
		_, err := tablet.OpenAttachment("order", photo.SHA256)
		requireEqual(t, "remaining steps", len(steps), 0)
		require.ErrorIs(t, err, ErrNotDownloaded)
		requireEqual(t, "the tablet has an alarm", tablet.store.Damage() != nil, false)
	})
}
