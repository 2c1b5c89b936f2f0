//go:build unix

package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/scaling"
)

func openServerFixture(b *testing.B) *fixture {
	return openFixture(b, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileServer})
}

func BenchmarkScalingOfAWideResolution(b *testing.B) {
	scaling.MeasureRatio(b, 4000, func(branchCount int) func() {
		hub, depot := openServerFixture(b), openServerFixture(b)
		hub.addBranches("a", branchCount)
		require.NoError(b, copyDocument(b, hub.Handle, depot.Handle, "a", true).Err)
		leaves := hub.getLeaves("a")
		_, err := hub.Resolve("a", leaves, newEdit("a", leaves[0], "resolved", "crew"))
		require.NoError(b, err)
		requireEqual(b, "conflicts before the merge", depot.db.Info().ConflictCount, 1)
		return func() {
			haveSet, err := depot.ReadLeafHaveSet("a") // The states differ by more than a sketch lists.
			require.NoError(b, err)
			transfer := readTransfer(b, hub.Handle, TransferRequest{ID: "a", HaveSet: haveSet}, nil)
			require.NoError(b, mergeIncoming(b, depot.Handle, Incoming{ID: "a", Transfer: transfer.Data}, true).Err)
			requireEqual(b, "conflicts after the merge", depot.db.Info().ConflictCount, 0)
		}
	})
}

func BenchmarkScalingOfLongRevisionPaths(b *testing.B) {
	const branchCount = 4
	scaling.MeasureRatio(b, 10_000, func(pathLength int) func() {
		hub := openServerFixture(b)
		require.NoError(b, hub.db.SetRevsLimit(pathLength))
		edits := make([]Edit, branchCount)
		for index := range edits {
			edits[index] = newPathEdit(b, "a", fmt.Sprint("branch", index), uint64(pathLength), 1, "crew")
		}
		return func() {
			for _, edit := range edits {
				hub.apply(edit)
			}
			requireEqual(b, "leaf count", len(hub.getLeaves("a")), branchCount)
		}
	})
}

func BenchmarkScalingOfMergeSteps(b *testing.B) {
	scaling.MeasureRatio(b, 200, func(branchCount int) func() {
		hub := newMergingHub(b, branchCount, FullAccess)
		return func() {
			diff, err := hub.GetMergeSteps("a")
			require.NoError(b, err)
			requireEqual(b, "row count", len(diff.Rows), branchCount-1)
		}
	})
}
