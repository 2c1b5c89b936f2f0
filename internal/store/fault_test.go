package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

var (
	faultSeedCount = flag.Int("fault-seeds", 4, "number of seeds for TestRandomIOErrorsLoseNothing")
	smallDirectory = flag.String("small-directory", "", "a small file system that tests may fill")
)

// A history records what clients were told, which must stay true after any fault.
type history struct {
	mutex     sync.Mutex
	revisions map[string]revtree.RevisionID
	dots      map[string]revtree.RevisionID
}

func newHistory() *history {
	return &history{revisions: make(map[string]revtree.RevisionID), dots: make(map[string]revtree.RevisionID)}
}

// observe reads id and fails if one dot names two revisions.
func (r *history) observe(t *testing.T, h *Handle, id string) (winner revtree.RevisionID, err error) {
	err = h.View(id, func(d *Document) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		winner = d.State.Winner().ID
		dot := fmt.Sprint(id, d.State.Winner().Dots)
		if previous, found := r.dots[dot]; found && previous != winner {
			t.Errorf("dot %s names %s and %s", dot, previous, winner)
		}
		r.dots[dot], r.revisions[id] = winner, winner
		return nil
	})
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return winner, err
}

// extend writes the next revision of id. Only one goroutine may use an id.
func (r *history) extend(t *testing.T, s *Store, id string, random *rand.Rand) error {
	d, err := s.Database("orders")
	if err != nil {
		return err
	}
	h := d.WithAccess(FullAccess)
	parent, err := r.observe(t, h, id)
	if err != nil {
		return err
	}
	text := make([]byte, 8000)
	for index := range text {
		text[index] = 'a' + byte(random.IntN(26))
	}
	revision, err := writeEdit(h, newEdit(id, parent, string(text), fmt.Sprint(random.IntN(3))))
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.revisions[id] = revision
	}
	return err
}

func (r *history) clone() *history {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clone := newHistory()
	for id, revision := range r.revisions {
		clone.revisions[id] = revision
	}
	return clone
}

func (r *history) verify(f *fixture) {
	f.t.Helper()
	for id, revision := range r.revisions {
		require.NoError(f.t, f.View(id, func(d *Document) error {
			if !d.State.Contains(revision) {
				return fmt.Errorf("document %s lost revision %s", id, revision)
			}
			return nil
		}))
	}
}

func TestPowerLossKeepsEverythingThatWasShown(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f, recorded := openFixture(t, Options{FS: disk}), newHistory()
	var group sync.WaitGroup
	defer group.Wait()
	progress := make(chan struct{})
	for writer := range 4 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(writer)))
			for step := range 200 {
				if err := recorded.extend(t, f.store, fmt.Sprint(writer, "-", random.IntN(30)), random); err != nil {
					t.Errorf("extend() = %v", err)
				}
				if writer == 0 && step%10 == 0 {
					progress <- struct{}{}
				}
			}
		})
	}
	for round := range 20 {
		<-progress
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			shown, sequence := recorded.clone(), f.db.DurableSequence()
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: round % 3 * 50, RNG: rand.New(rand.NewPCG(2, uint64(round)))}
			restarted := openFixture(t, Options{FS: disk.CrashClone(config)})
			shown.verify(restarted)
			requireEqual(t, "the feed kept its end", restarted.db.DurableSequence() >= sequence, true)
		})
	}
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSyncTo
}

// openBlockableFixture also returns a function that blocks every fsync until its result is called.
func openBlockableFixture(t *testing.T) (_ *fixture, blockFsyncs func() (unblock func())) {
	var isBlocked atomic.Bool
	unblocked := make(chan struct{})
	f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && isBlocked.Load() {
			<-unblocked
		}
		return nil
	}))})
	return f, func() func() {
		isBlocked.Store(true)
		return func() { close(unblocked) }
	}
}

func TestNothingIsShownBeforeFsync(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, blockFsyncs := openBlockableFixture(t)
		first := f.put("a", "1", "crew")
		before, watcher := f.db.Info(), f.db.Watch(nil)
		unblock := blockFsyncs()

		var finished sync.Map
		start := func(name string, operation func() error) {
			go func() { finished.Store(name, operation()) }()
			synctest.Wait()
		}
		start("Write", func() error { _, err := f.Write([]Edit{newEdit("a", first, "2", "crew")}); return err })
		start("PutMetadata", func() error { return f.db.PutMetadata(MetadataEntry{Key: "k", Value: []byte("v")}) })
		readers := map[string]func() error{
			"View":          func() error { return f.View("a", func(*Document) error { return nil }) },
			"conflict":      func() error { _, err := f.Write([]Edit{newEdit("a", first, "3")}); return err },
			"Scan":          func() error { _, err := f.Scan(ScanOptions{Cursors: []Cursor{{Channel: "crew"}}}); return err },
			"CompareOffers": func() error { _, err := f.CompareOffers([]Offer{{ID: "a"}}); return err },
			"DiffRevisions": func() error { _, err := f.DiffRevisions([]RevisionsRequest{{ID: "a"}}); return err },
			"GetMetadata":   func() error { _, err := f.db.GetMetadata("k"); return err },
			"ListDocuments": func() error {
				return f.ListDocuments(IDRange{}, func(Entry) bool { finished.Store("entry", nil); return true })
			},
			"ReadTransfers": func() error {
				request := TransferRequest{ID: "a", Sequence: 2, LocalityKey: uint64(layout.EncodeChannelList([]string{"crew"}, []string{"crew"}).ComputeLocalityKey())}
				return f.ReadTransfers([]TransferRequest{request}, nil, func(int, Transfer) bool { finished.Store("transfer", nil); return true })
			},
		}
		for name, operation := range readers {
			start(name, operation)
		}
		for name := range finished.Range {
			t.Errorf("%s finished before the fsync", name)
		}
		if f.db.Info() != before || isSignalled(watcher.C) {
			t.Errorf("Info() = %+v or a watcher revealed the write before the fsync", f.db.Info())
		}

		unblock()
		synctest.Wait()
		for name := range readers {
			if err, found := finished.Load(name); !found || err != nil {
				t.Errorf("%s: finished = %t, error = %v", name, found, err)
			}
		}
	})
}

func TestFailedFsyncIsNeverAcknowledged(t *testing.T) {
	var shouldFail atomic.Bool
	f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && shouldFail.CompareAndSwap(true, false) {
			return syscall.EIO
		}
		return nil
	}))})
	first, old := f.put("a", "1"), f.db
	shouldFail.Store(true)
	_, err := writeEdit(f.Handle, newEdit("a", first, "2"))
	require.ErrorIs(t, err, ErrUnavailable)

	<-old.Closed()
	f.bindDatabase()
	f.put("a", "3")
	requireEqual(t, "writer count", len(f.getVersionVector("a")), 2)
	requireEqual(t, "epoch count", len(f.db.Epochs()), 2)
	// A checkpoint must not be stored past merges that the failure may have lost.
	require.ErrorIs(t, old.PutMetadata(MetadataEntry{Key: "checkpoint", Value: []byte("1")}), ErrUnavailable)
	require.ErrorIs(t, old.WaitUntilDurable(), ErrUnavailable)
}

// TestRandomIOErrorsLoseNothing injects errors into logs, tables, manifests and directories, also during reopening.
func TestRandomIOErrorsLoseNothing(t *testing.T) {
	for seed := range uint64(*faultSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) { runRandomIOErrors(t, seed) })
		})
	}
}

func runRandomIOErrors(t *testing.T, seed uint64) {
	var isActive atomic.Bool
	var mutex sync.Mutex
	faults, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
	f := openFixture(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		// Log writes are the most frequent operation by far.
		period := 150
		if strings.HasSuffix(op.Path, ".log") {
			period = 1000
		}
		// A failed table read can park a goroutine, which a bubble does not allow. See TestUnreadableTableDuringCompaction.
		isTableRead := strings.HasSuffix(op.Path, ".sst") && op.Kind.ReadOrWrite() == errorfs.OpIsRead
		if isTableRead || !isActive.Load() || faults.IntN(period) != 0 {
			return nil
		}
		return []error{syscall.EIO, kv.ErrSystemDiskFull}[faults.IntN(2)]
	}))})
	isActive.Store(true)
	recorded, random := newHistory(), rand.New(rand.NewPCG(seed, 2))
	for step := 0; step < 400 || f.store.metrics.reopenCount.Load() == 0; step++ {
		id := fmt.Sprint(random.IntN(60))
		require.WaitUntil(t, "a write succeeds", func() bool {
			err := recorded.extend(t, f.store, id, random)
			if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrDiskFull) {
				t.Fatalf("extend() = %v, expected ErrUnavailable or ErrDiskFull", err)
			}
			return err == nil
		})
		if d, err := f.store.Database("orders"); err == nil && step%40 == 0 {
			_ = d.Compact(t.Context()) // injected errors may fail it
		}
	}
	isActive.Store(false)
	f.options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	_ = f.store.Close() // the engine may have failed last
	f.open()
	recorded.verify(f)
}

// limitedFS reports a configurable amount of free space.
type limitedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (fs limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func TestFullDisk(t *testing.T) {
	for _, isSudden := range []bool{false, true} {
		t.Run(fmt.Sprint("sudden=", isSudden), func(t *testing.T) {
			var availableBytes atomic.Uint64
			availableBytes.Store(1 << 30)
			f := openFixture(t, Options{FS: limitedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isSudden && availableBytes.Load() == 0 && op.Kind == errorfs.OpFileWrite {
					return kv.ErrSystemDiskFull
				}
				return nil
			})), &availableBytes}})
			checkFullDisk(t, f, func() { availableBytes.Store(0) }, func() { availableBytes.Store(1 << 30) })
		})
	}
}

// openFixtureWithFailingFsync returns a fixture whose next fsync of the log reports a full disk.
func openFixtureWithFailingFsync(t *testing.T) *fixture {
	var isFull atomic.Bool
	f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && isFull.Swap(false) {
			return kv.ErrSystemDiskFull
		}
		return nil
	}))})
	require.NoError(t, f.db.WaitUntilDurable()) // The fsync of an earlier commit must not take the fault.
	isFull.Store(true)
	return f
}

func TestWriteInterruptedByAFullDiskIsNotReportedAsRefused(t *testing.T) {
	f := openFixtureWithFailingFsync(t)
	_, err := f.Write([]Edit{{ID: "interrupted", Body: []byte("{}")}})
	require.ErrorIs(t, err, ErrUnavailable)
	requireEqual(t, "errors.Is(err, ErrDiskFull)", errors.Is(err, ErrDiskFull), false)
	require.WaitUntil(t, "the failed engine is replaced", func() bool { return f.store.Statistics().Failure == nil })
	f.bindDatabase()
	requireEqual(t, "leaf count", len(f.getLeaves("interrupted")), 1)
}

func TestLocalWriteInterruptedByAFullDiskIsNotReportedAsRefused(t *testing.T) {
	f := openFixtureWithFailingFsync(t)
	err := f.PutLocal("interrupted", []byte("{}"), 0)
	require.ErrorIs(t, err, ErrUnavailable)
	requireEqual(t, "errors.Is(err, ErrDiskFull)", errors.Is(err, ErrDiskFull), false)
	require.WaitUntil(t, "the failed engine is replaced", func() bool { return f.store.Statistics().Failure == nil })
	f.bindDatabase()
	_, _, err = f.GetLocal("interrupted")
	require.NoError(t, err)
}

func TestWriteIsNotReportedAsRefusedIfAnFsyncFailsBeforeItWaits(t *testing.T) {
	f := openFixtureWithFailingFsync(t)
	edits := make([]Edit, maxBatchDocuments+1)
	for index := range edits {
		edits[index] = Edit{ID: fmt.Sprint(index), Body: []byte("{}")}
	}
	// The lock stops the write after its first commit, until the unawaited fsync of that has closed the database.
	d := f.db
	keys := d.locks.lock([]string{edits[maxBatchDocuments].ID})
	go func() {
		<-d.Closed()
		d.locks.unlock(keys)
	}()
	_, err := f.Write(edits)
	require.ErrorIs(t, err, ErrUnavailable)
	requireEqual(t, "errors.Is(err, ErrDiskFull)", errors.Is(err, ErrDiskFull), false)
	require.WaitUntil(t, "the failed engine is replaced", func() bool { return f.store.Statistics().Failure == nil })
	f.bindDatabase()
	requireEqual(t, "leaf count", len(f.getLeaves("0")), 1)
}

// TestFullDiskOnRealFileSystem needs a small file system of its own, for example
// mount -t tmpfs -o size=32m tmpfs /mnt/small; go test -run RealFileSystem -small-directory /mnt/small.
func TestFullDiskOnRealFileSystem(t *testing.T) {
	if *smallDirectory == "" {
		t.Skip("-small-directory is not set")
	}
	for _, hasFiller := range []bool{false, true} {
		t.Run(fmt.Sprint("filler=", hasFiller), func(t *testing.T) {
			directory, err := os.MkdirTemp(*smallDirectory, "store")
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
			f := openFixture(t, Options{Directory: directory, Profile: ProfileTablet})
			usage, err := vfs.Default.GetDiskUsage(directory)
			require.NoError(t, err)
			// The store fills the last quarter by itself, or another program takes everything.
			filler, size := directory+"/filler", usage.AvailBytes*3/4
			if hasFiller {
				size = usage.TotalBytes
			}
			checkFullDisk(t, f,
				func() {
					requireEqual(t, "ENOSPC", errors.Is(os.WriteFile(filler, make([]byte, size), kv.FileMode), kv.ErrSystemDiskFull), hasFiller)
				},
				func() { require.NoError(t, os.Remove(filler)) })
		})
	}
}

func checkFullDisk(t *testing.T, f *fixture, fillDisk, freeDisk func()) {
	recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, recorded.extend(t, f.store, "first", random))
	fillDisk()
	var err error
	for index := 0; err == nil; index++ {
		err = recorded.extend(t, f.store, fmt.Sprint(index), random)
	}
	if errors.Is(err, ErrUnavailable) { // the write that the failure interrupted
		err = recorded.extend(t, f.store, "refused", random)
	}
	require.ErrorIs(t, err, ErrDiskFull)
	t.Logf("refused after %d documents and %d reopens: %v", len(recorded.revisions), f.store.Statistics().ReopenCount, err)

	for _, shouldRestart := range []bool{false, true} {
		if shouldRestart {
			f.reopen()
		}
		require.WaitUntil(t, "the failed engine is replaced", func() bool { return f.store.current.Load().engine.Failure.Err() == nil })
		f.bindDatabase()
		recorded.verify(f)
		requireEqual(t, "the feed lists the first document", slices.Contains(getIDs(scanAll(t, f.Handle, "")), "first"), true)
	}

	freeDisk()
	require.WaitUntil(t, "writes succeed again", func() bool { return recorded.extend(t, f.store, "last", random) == nil })
	requireEqual(t, "DiskFull", f.store.Statistics().DiskFull, false)
	f.bindDatabase()
	recorded.verify(f)
}
