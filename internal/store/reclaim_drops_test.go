package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestTabletCompactsAfterDroppingMostDocuments(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const bodyBytes = 2000
		tablet, edits := newFixture(t), make([]Edit, minReclaimedDropCount)
		ids := make([]string, len(edits))
		for index := range edits {
			ids[index] = strconv.Itoa(index)
			edits[index] = newEdit(ids[index], noParent, buildIncompressibleText(index, bodyBytes), "former")
		}
		_, err := tablet.Write(edits)
		require.NoError(t, err)
		require.NoError(t, tablet.db.compactor.compactTables(t.Context(), true))
		fullBytes := tablet.db.EstimateDiskBytes()
		require.NoError(t, tablet.db.updateInBatches(len(ids), new(durabilityPoint), func(index int) (string, int) { return ids[index], 0 }, func(t *transaction, index int) error {
			err := t.load(t.byID[ids[index]])
			t.replaceWithEvictionMarker(t.byID[ids[index]])
			return err
		}))
		time.Sleep(time.Minute)
		if byteCount := tablet.db.EstimateDiskBytes(); byteCount > fullBytes/4 {
			t.Errorf("the tables have %d bytes after the drops, expected at most a quarter of %d", byteCount, fullBytes)
		}
	})
}
