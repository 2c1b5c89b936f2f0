package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/require"
)

func TestFullTabletRegainsSpaceWithoutRoomForACopyOfItsDocuments(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		disk := disktest.NewFS(vfs.NewMem(), 64<<20)
		tablet := openFixture(t, Options{FS: disk})
		var revisions []revtree.RevisionID
		for index := range 30 {
			revisions = append(revisions, tablet.put(fmt.Sprint(index), buildIncompressibleText(index, 1_300_000), "crew"))
		}
		tablet.waitForReclamation()
		disk.Fill(12 << 20)
		tablet.db.engine.freeSpaceExpiry.Store(0)
		for index, revision := range revisions[:10] {
			tablet.apply(Edit{ID: fmt.Sprint(index), Parent: revision, Deleted: true})
		}
		tablet.waitForReclamation()
		results, err := tablet.Write([]Edit{newEdit("new", revtree.RevisionID{}, "text", "crew")})
		require.NoError(t, err)
		require.NoError(t, errors.Join(results[0].Err, tablet.store.Statistics().Failure))
		requireEqual(t, "ReopenCount", tablet.store.Statistics().ReopenCount, 0)
	})
}
