package store

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func requireStaged(t *testing.T, h *Handle, key StagedKey, expected string) {
	t.Helper()
	content, _, err := h.Staging().ReadItem(key, MaxStagedBytes)
	require.NoError(t, err)
	requireEqual(t, "staged content of "+key.ID, string(content), expected)
}

func TestStagedContentIsResumedByItsOwnerOnly(t *testing.T) {
	f := newFixture(t)
	key := StagedKey{Group: "in", ID: "a", Name: "state"}
	for offset, content := range []string{0: "abc", 2: "cde", 5: "f", 300: "after a gap"} {
		require.NoError(t, f.Staging().WriteItem(key, offset, []byte(content)))
	}
	f.reopen()
	other := f.db.WithAccess(Access{Name: "tablet"})
	requireStaged(t, other, key, "")
	require.NoError(t, other.Staging().DeleteGroup("in"))
	requireStaged(t, f.Handle, key, "abcdef")
	require.NoError(t, f.Staging().WriteItem(key, 0, []byte("xy")))
	requireStaged(t, f.Handle, key, "xy")
	require.NoError(t, f.Staging().DeleteGroup("in"))
	f.reopen()
	requireStaged(t, f.Handle, key, "")
}

func TestStagedContentIsBoundedAndExpires(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		tablet := f.db.WithAccess(Access{Name: "tablet"})
		require.NoError(t, f.Staging().WriteItem(StagedKey{ID: "a"}, 0, []byte("x")))
		for _, id := range []string{"a", "b", "c"} {
			time.Sleep(time.Second)
			require.NoError(t, tablet.Staging().WriteItem(StagedKey{ID: id}, 0, []byte("x")))
			require.NoError(t, tablet.Staging().WriteItem(StagedKey{ID: id}, MaxStagedBytes/3, []byte("y")))
		}
		requireStaged(t, tablet, StagedKey{ID: "a"}, "")
		requireStaged(t, tablet, StagedKey{ID: "b"}, "x")
		requireStaged(t, f.Handle, StagedKey{ID: "a"}, "x")
		time.Sleep(stagedLifetime)
		require.NoError(t, f.db.staging.expireItems(t.Context(), stagedLifetime))
		requireStaged(t, tablet, StagedKey{ID: "b"}, "")
	})
}

// Disk format 2 has content without the keys of layout.KindStagedItem.
func TestStagedContentIsNotReadAtStartAndExpiresUnasked(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		indexed, unindexed := StagedKey{Group: "in", ID: "a"}, StagedKey{Group: "in", ID: "b"}
		require.NoError(t, f.Staging().WriteItem(indexed, 0, []byte("x")))
		require.NoError(t, f.Staging().WriteItem(unindexed, 0, []byte("y")))
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Delete(f.db.staging.buildIndexKey("", unindexed)) }))
		f.reopen()
		requireStaged(t, f.Handle, unindexed, "")
		countValues := func() (count int) {
			require.NoError(t, f.db.scanPaged(kv.NewPrefixRange(f.db.space.AppendPrefix(nil, layout.KindStaged)), func(_, _ []byte) error {
				count++
				return nil
			}))
			return count
		}
		waitForCollection()
		f.store.RequestPendingReview() // A server's authenticator does that at its start.
		waitForCollection()
		requireEqual(t, "staged values after the start", countValues(), 2)
		runMaintenance := func(delay time.Duration) {
			time.Sleep(delay)
			f.put("c", "text", "crew")
			waitForCollection()
		}
		runMaintenance(maintenanceInterval)
		requireStaged(t, f.Handle, indexed, "x")
		requireEqual(t, "staged values after a later pass", countValues(), 1)
		runMaintenance(stagedLifetime)
		requireEqual(t, "staged values after their lifetime", countValues(), 0)
	})
}
