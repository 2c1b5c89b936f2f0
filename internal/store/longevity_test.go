package store

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

var steadyEditCount = flag.Int("steady-edits", 0, "edits in TestDiskUseLevelsOff; 0 skips it")

func measureDirectory(directory string) (byteCount int64) {
	// Background compactions delete files during the walk.
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

// Every document is pruned after a tenth of the run. Nothing calls Compact.
func TestDiskUseLevelsOff(t *testing.T) {
	const documentCount, intervalCount = 500, 20
	if *steadyEditCount < 1000*documentCount {
		t.Skip("needs -steady-edits of at least 500000")
	}
	directory := t.TempDir()
	f := openFixture(t, Options{Directory: directory, Profile: ProfileTablet})
	require.NoError(t, f.db.SetRevsLimit(workload.RevsLimit))
	random, channels := rand.New(rand.NewPCG(1, 1)), []string{"crew-1", "depot-1"}
	edits := make([]Edit, documentCount)
	var peakBytes [intervalCount]int64
	for round := range *steadyEditCount / documentCount {
		for index := range edits {
			edit := &edits[index]
			edit.ID, edit.Channels = fmt.Sprint("order-", index), channels
			edit.Body = workload.AppendBody(edit.Body[:0], 1, uint64(index), random.Uint64N(1000), channels)
		}
		results, err := f.Write(edits)
		require.NoError(t, err)
		for index, result := range results {
			require.NoError(t, result.Err)
			edits[index].Parent = result.Revision
		}
		interval := round * intervalCount / (*steadyEditCount / documentCount)
		peakBytes[interval] = max(peakBytes[interval], measureDirectory(directory))
	}
	_, fingerprintBytes := f.measureKeys(layout.KindFingerprints)
	t.Logf("peak directory bytes in each twentieth of the run: %v; fingerprints at the end: %d bytes", peakBytes, fingerprintBytes)
	var early, late int64
	for index := range intervalCount / 4 {
		early, late = early+peakBytes[intervalCount/4+index], late+peakBytes[intervalCount-1-index]
	}
	if late > early*5/4 {
		t.Errorf("the last quarter used %d%% of the disk space of the second, expected at most 125%%", late*100/early)
	}
}
