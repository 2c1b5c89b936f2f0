package replicate

import (
	"testing"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestHistoryOfAShardIsUploadedOnceItsOwnRecordsAreAnswered(t *testing.T) {
	s := openTestStore(t)
	handle, owner := createTestHandle(t, s), shard.Find("order", 2)
	database := handle.Database()
	require.NoError(t, s.SetPolicy(database.Name(), &fieldmerge.Policy{HistoryDays: 1}))
	_, err := handle.Write([]store.Edit{{ID: "order", Body: []byte(`{"status":"open"}`)}})
	require.NoError(t, err)
	position := database.GetLastHistoryPosition()
	expectUploaded := func(s shard.Shard, expected bool) {
		t.Helper()
		if actual, err := HasUploadedHistory(handle.WithShard(s), position); actual != expected || err != nil {
			t.Errorf("HasUploadedHistory of %v = %t, %v; expected %t", s, actual, err, expected)
		}
	}
	expectUploaded(owner, false)
	expectUploaded(shard.Shard{Index: 1 - owner.Index, Count: 2}, true)
	require.NoError(t, database.PutMetadata(store.EncodeMetadata(uploadedHistoryPrefix+owner.String(), position)))
	expectUploaded(owner, true)
}
