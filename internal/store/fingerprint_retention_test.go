package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestBusyDocumentsDoNotEvictFingerprintsOfAnother(t *testing.T) {
	const busyBytes, pageBytes = 20 << 20, 8 * maxPageFingerprints
	f := openFixture(t, Options{Directory: "data", FS: vfs.NewMem(), Profile: ProfileDepot})
	require.NoError(t, f.db.SetRevsLimit(10))
	f.extendTrunk("quiet", 1, 100)
	f.extendTrunk("busy", 1, 100)
	// These pages stand for 2.6 million later edits of other documents.
	require.NoError(t, f.db.commitKeys(func(batch kv.Batch) {
		value := make([]byte, layout.PageHeaderBytes+pageBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for index := range busyBytes / pageBytes {
			batch.Set(f.db.space.AppendFingerprintKey(nil, fmt.Sprint("busy-", index), 0), value)
		}
	}))
	f.reopen()
	f.extendTrunk("busy", 101, 200)
	require.WaitUntil(t, "eviction ends", func() bool { return !f.db.fingerprints.isEvicting.Load() })
	requireEqual(t, "pruned revision is missing", f.isMissing(newPathEdit(t, "quiet", "trunk", 5, 5)), false)
}

func TestFingerprintsExpireOnlyWhenOldInBothTimeAndGenerations(t *testing.T) {
	const keptCount, lastGeneration, step = (minDocumentBlocks - 1) * blockGenerations, 20_000, 500
	f := newServerFixture(t, ProfileServer)
	require.NoError(t, f.db.SetRevsLimit(10))
	isMissing := func(generation uint64) bool {
		return f.isMissing(newPathEdit(t, "order", "trunk", generation, generation))
	}
	extendAfterRetention := func(generation uint64) {
		require.NoError(t, f.db.read(func(r *reader) error {
			value, err := r.readValue(f.db.buildGapKey("order"))
			record := decodeGapRecord(value)
			record.markTime -= uint64(fingerprintRetention / time.Second)
			return errors.Join(err, f.db.commitKeys(func(batch kv.Batch) { batch.Set(f.db.buildGapKey("order"), record.encode()) }))
		}))
		f.apply(newPathEdit(t, "order", "trunk", generation, generation-step, "crew"))
	}
	for generation := uint64(step); generation <= lastGeneration; generation += step {
		f.apply(newPathEdit(t, "order", "trunk", generation, max(1, generation-step), "crew"))
		if generation == lastGeneration/2 {
			// A branch at a far higher generation must not displace the trunk's blocks.
			f.apply(newPathEdit(t, "order", "inflated", 1<<40+20, 1<<40, "crew"))
		}
	}
	requireEqual(t, "generation 5 is missing within the retention", isMissing(5), false)

	extendAfterRetention(lastGeneration + step)
	extendAfterRetention(lastGeneration + 2*step)
	pageCount, _ := f.measureKeys(layout.KindFingerprints)
	requireEqual(t, "page count", pageCount, minDocumentBlocks)
	for generation, isExpired := range map[uint64]bool{5: true, lastGeneration + 2*step - keptCount + 2*blockGenerations: false, lastGeneration - 30*300: false} {
		requireEqual(t, fmt.Sprint("generation ", generation, " is missing"), isMissing(generation), isExpired)
	}
}

func TestUnreadableFingerprintIsNotAbsent(t *testing.T) {
	var failsReads atomic.Bool
	// A tablet's eviction would read every fingerprint into the block cache.
	f := openFixture(t, Options{Directory: fixtureDirectory, Profile: ProfileServer, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failsReads.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))})
	require.NoError(t, f.db.SetRevsLimit(10))
	// The neighbours put the fingerprints of "order" into a table block that nothing else reads.
	for _, id := range []string{"aaaaa", "order", "zzzzz"} {
		for generation := uint64(1000); generation <= 10_000; generation += 1000 {
			f.apply(newPathEdit(t, id, "trunk", generation, max(1, generation-1000), "crew"))
		}
	}
	require.NoError(t, f.db.Compact(t.Context()))
	f.reopen()
	f.put("order", "edited", "crew")
	stale := newPathEdit(t, "order", "trunk", 5000, 5000, "crew")

	failsReads.Store(true)
	_, diffError := f.DiffRevisions([]RevisionsRequest{{ID: "order", Revisions: []revtree.RevisionID{stale.Path[0]}}})
	_, writeError := writeEdit(f.Handle, stale)
	failsReads.Store(false)
	if diffError == nil || writeError == nil {
		t.Errorf("DiffRevisions returned %v and Write %v, expected both to fail", diffError, writeError)
	}
	f.reopen()
	requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
}
