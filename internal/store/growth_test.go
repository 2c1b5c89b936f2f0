package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// buildWriterTransfer returns a state whose version vector has writerCount ids from firstWriter, and one edit under the last.
func buildWriterTransfer(t testing.TB, firstWriter, writerCount int) []byte {
	t.Helper()
	var state revtree.State
	leaf := revtree.Leaf{ID: revtree.NewHashedRevisionID(uint64(firstWriter), [16]byte{1}), Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}}
	_, err := state.AddPath(leaf, []revtree.RevisionID{leaf.ID}, revtree.Options{DocumentID: "hot", Writer: revtree.WriterID(firstWriter + writerCount - 1)})
	require.NoError(t, err)
	encoded, err := revtree.ParseState(nil, revtree.AppendState(nil, &state))
	require.NoError(t, err)
	versionVector := make(revtree.VersionVector, writerCount)
	for index := range versionVector {
		versionVector[index] = revtree.Dot{Writer: revtree.WriterID(firstWriter + index), Counter: 1}
	}
	versionVector[writerCount-1] = state.VersionVector()[0]
	encoded.Leaves[0].Flags, encoded.Leaves[0].Dots = encoded.Leaves[0].Flags&^4, encoded.VersionVector // 4 omits the dots
	encoded.VersionVector = revtree.AppendVersionVector(nil, versionVector)
	return encoded.AppendTransfer(nil)
}

func TestGrowthQuotaIsRenewed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	device := f.db.WithAccess(Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}})
	nextWriter := 1
	addWriters := func(h *Handle, count int) error {
		err := mergeIncoming(t, h, Incoming{ID: "hot", Transfer: buildWriterTransfer(t, nextWriter, count)}, false).Err
		nextWriter += count
		return err
	}
	require.NoError(t, addWriters(device, 2*revtree.MaxVersionVectorEntries-10))
	for range 3 {
		require.ErrorIs(t, addWriters(device, 3000), revtree.ErrLimitExceeded)
		for key, usage := range f.db.growth.used {
			usage.startTime = usage.startTime.Add(-quotaPeriod)
			f.db.growth.used[key] = usage
		}
		require.NoError(t, addWriters(device, 3000))
	}
}
