package store

import (
	"testing"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestMetadataReadWaitsOnlyForTheCommitsBeforeItsWrite(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		isDurableAfterRead := func(key string) bool {
			value, err := f.db.GetMetadata(key)
			require.NoError(t, err)
			requireEqual(t, "value of "+key, string(value), key)
			return f.db.engine.DurableCommitIndex() == f.db.engine.StartedCommitIndex()
		}
		require.NoError(t, f.db.PutMetadata(MetadataEntry{Key: "earlier", Value: []byte("earlier")}))
		require.NoError(t, f.db.commitKeys(func(batch kv.Batch) { f.db.addMetadata(batch, []MetadataEntry{{Key: "unrelated"}}) }))
		require.NoError(t, f.db.PutMetadataLazily(MetadataEntry{Key: "later", Value: []byte("later")}))
		requireEqual(t, "durability after reading the earlier key", isDurableAfterRead("earlier"), false)
		requireEqual(t, "durability after reading the later key", isDurableAfterRead("later"), true)
	})
}
