package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestCopyOlderThanTheObjectRetentionRaisesTheAlarm(t *testing.T) {
	f := openFixture(t, Options{FS: vfs.NewMem(), Objects: new(objecttest.Server), ObjectRetention: 24 * time.Hour})
	for _, age := range []time.Duration{time.Hour, 25 * time.Hour} {
		f.store.ReportCopy(time.Now().Add(-age))
		requireEqual(t, fmt.Sprint("alarm at the age ", age), f.store.Damage() != nil, age > 24*time.Hour)
	}
}

// checkRevertedProcessLosesNoEdit opens one disk twice with the same random ids, which gives the memory of two runs
// from one snapshot. The clock of the second is set forward by clockStep.
func checkRevertedProcessLosesNoEdit(t *testing.T, clockStep time.Duration) {
	hub, origin := newHub(t), newFixture(t)
	require.NoError(t, origin.db.SetRevsLimit(2))
	origin.put("order", "created")
	var clockOffset atomic.Int64
	openRun := func() *fixture {
		options := origin.options
		options.FS, options.Random = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), rand.NewChaCha8([32]byte{})
		return openFixture(t, options)
	}
	first, reverted := openRun(), openRun()
	reverted.store.WatchClock(func() time.Duration { return time.Duration(clockOffset.Load()) })
	confirmed := first.put("order", "confirmed")
	require.NoError(t, copyDocument(t, first.Handle, hub.Handle, "order", false).Err)

	clockOffset.Store(int64(clockStep))
	time.Sleep(time.Minute)
	reverted.bindDatabase()
	for index := range 5 {
		reverted.put("order", fmt.Sprint(index))
	}
	require.NoError(t, copyDocument(t, reverted.Handle, hub.Handle, "order", false).Err)
	if leaves := hub.getLeaves("order"); !slices.Contains(leaves, confirmed) {
		t.Errorf("the hub has lost the confirmed edit: its leaves are %v", leaves)
	}
}

func TestRevertedProcessWhoseClockIsSetLosesNoEdit(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) { checkRevertedProcessLosesNoEdit(t, time.Hour) })
}

func TestRevertedProcessWhoseClockIsNotSetLosesNoEdit(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) { checkRevertedProcessLosesNoEdit(t, 0) })
}

func TestAgeOfACurrentBackupRaisesNoAlarm(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer})
		require.NoError(t, f.store.SaveProfile())
		var archive bytes.Buffer
		require.NoError(t, f.store.Backup(t.Context(), &archive))
		time.Sleep(oldDropDelay + time.Hour)
		options := Options{FS: vfs.NewMem(), Directory: fixtureDirectory}
		require.NoError(t, Restore(&archive, options))
		requireEqual(t, "the alarm is raised", openFixture(t, options).store.Damage() != nil, false)
	})
}
