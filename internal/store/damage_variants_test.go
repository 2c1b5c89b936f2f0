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

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/require"
)

// TestCopyOfRunningStoreRaisesNoAlarm copies the files in the order of their names, as rsync does.
func TestCopyOfRunningStoreRaisesNoAlarm(t *testing.T) {
	f, image := newFixture(t), diskImage{}
	for _, path := range readDiskImage(t, f.options.FS).listPaths("") {
		f.put("a", path)
		image[path] = readDiskImage(t, f.options.FS)[path]
	}
	copied := openFixture(t, image.buildOptions(t))
	requireEqual(t, "Damage", copied.store.Damage(), nil)
	requireEqual(t, "leaf count", len(copied.getLeaves("a")), 1)
}

func TestSecondPowerLossDuringOpenRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	random, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	for round := range 40 {
		disks := capturePowerLosses(Options{FS: disk}, 2, func(options Options) {
			f := openFixture(t, options)
			requireEqual(t, fmt.Sprint("Damage in round ", round), f.store.Damage(), nil)
			f.checkInvariants()
			f.isDamaged = true
			require.NoError(t, f.store.Close())
		})
		disk = disks[random.IntN(len(disks))]
	}
}

// A shortWriteFS writes half of the next log write after isArmed is set, as a full disk does.
type shortWriteFS struct {
	vfs.FS
	isArmed atomic.Bool
}

type shortWriteFile struct {
	vfs.File
	fs *shortWriteFS
}

func (fs *shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return shortWriteFile{file, fs}, nil
}

func (f shortWriteFile) Write(data []byte) (int, error) {
	if !f.fs.isArmed.Swap(false) {
		return f.File.Write(data)
	}
	count, err := f.File.Write(data[:len(data)/2])
	return count, errors.Join(err, kv.ErrSystemDiskFull)
}

func TestShortWriteKeepsTheIncarnation(t *testing.T) {
	disk := &shortWriteFS{FS: vfs.NewMem()}
	f := openFixture(t, Options{FS: disk})
	incarnationID := f.db.IncarnationID()
	disk.isArmed.Store(true)
	_, err := writeEdit(f.Handle, newEdit("a", noParent, strings.Repeat("a", 1000)))
	require.ErrorIs(t, err, ErrUnavailable)
	<-f.db.Closed()
	f.bindDatabase()
	requireEqual(t, "Damage", f.store.Damage(), nil)
	requireEqual(t, "IncarnationID", f.db.IncarnationID(), incarnationID)
}

func TestTornWriteChangesTheIncarnationOnlyAfterReboot(t *testing.T) {
	setBootID := func(options Options, bootID string) Options {
		directory := integrity.Directory{FS: options.FS, Path: options.FS.PathDir(integrity.BootIDPath)}
		require.NoError(t, options.FS.MkdirAll(directory.Path, kv.DirectoryMode))
		require.NoError(t, directory.ReplaceFile(options.FS.PathBase(integrity.BootIDPath), []byte(bootID)))
		return options
	}
	f := openFixture(t, setBootID(Options{FS: vfs.NewMem()}, "first"))
	image := readDiskImage(t, f.options.FS)
	f.put("a", strings.Repeat("a", 1000))
	path := image.listPaths(".log")[0]
	image[path] = readDiskImage(t, f.options.FS)[path][:len(image[path])+500]
	for _, bootID := range []string{"first", "second"} {
		restarted := openFixture(t, setBootID(image.buildOptions(t), bootID))
		requireEqual(t, "Damage", restarted.store.Damage(), nil)
		requireEqual(t, "IncarnationID changed", restarted.db.IncarnationID() != f.db.IncarnationID(), bootID == "second")
	}
}

// rebuildAfterLosingCommit damages the log record of commit, which must be over 4,000 bytes long, after runLater has run.
func (f *fixture) rebuildAfterLosingCommit(commit, runLater func()) {
	f.t.Helper()
	f.reopen()
	commit()
	runLater()
	require.NoError(f.t, f.store.Close())
	image := readDiskImage(f.t, f.options.FS)
	paths := image.listPaths(".log")
	copy(image[paths[len(paths)-1]][4000:], "overwritten")
	f.options = image.buildOptions(f.t)
	f.open()
	requireEqual(f.t, "NeedsRecovery", f.db.NeedsRecovery(), true)
}

func TestRebuildRefetchesDocumentWhoseHidingWasLost(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.SetSubscription([]string{"crew"}))
	hideDocument := func(id string) {
		require.NoError(t, f.db.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
			defer t.byID[id].setHidden(true, 0)
			return t.load(t.byID[id])
		}))
	}
	f.put("reverted", strings.Repeat("a", 8000), "crew")
	f.put("unmarked", "1", "crew")
	hideDocument("unmarked")
	f.rebuildAfterLosingCommit(func() { hideDocument("reverted") }, func() {
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) {
			f.db.setRefetch(batch, "reverted", refetchRequest{retainedAt: time.Now().Unix()})
			f.db.setRefetch(batch, "unmarked", refetchRequest{})
		}))
	})
	requireEqual(t, "visible leaf count", len(f.getLeaves("reverted")), 1)
	f.requireRefetches("reverted", "unmarked")
}

func TestRebuildKeepsRenewedToken(t *testing.T) {
	f, token := newFixture(t), strings.Repeat("a", 8000)
	f.rebuildAfterLosingCommit(func() {
		require.NoError(t, f.db.PutMetadata(MetadataEntry{RenewedTokenKey, []byte(token)}))
	}, func() {})
	stored, err := f.db.GetMetadata(RenewedTokenKey)
	require.NoError(t, err)
	requireEqual(t, "the token is kept", string(stored) == token, true)
}

// A badSectorFS fails every read that includes the byte at offset of the file at path, until the file is replaced.
type badSectorFS struct {
	vfs.FS
	path   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	badOffset, position int64
}

func (fs *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	_, rebuildError := fs.Stat(fs.PathJoin(fixtureDirectory, damagedDirectoryName))
	_, quarantineError := fs.Stat(fs.PathJoin(fs.PathDir(path), "damaged-"+fs.PathBase(path)))
	if isReplaced := rebuildError == nil || quarantineError == nil; err != nil || path != fs.path || isReplaced {
		return file, err
	}
	return &badSectorFile{File: file, badOffset: fs.offset}, nil
}

func (f *badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset > f.badOffset || offset+int64(len(data)) <= f.badOffset {
		return f.File.ReadAt(data, offset)
	}
	return 0, syscall.EIO
}

func (f *badSectorFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func TestRepairSalvagesAroundUnreadableSector(t *testing.T) {
	t.Parallel()
	scenario := buildDamageScenarios(t)["kill"]
	for _, test := range []struct {
		pattern      string
		offset       int64
		maxLostCount int
	}{{".log", 20_000, 3}, {".sst", 40_000, 16}, {"/MANIFEST-", 10, 0}} {
		t.Run(test.pattern, func(t *testing.T) {
			options := scenario.image.buildOptions(t)
			options.FS = &badSectorFS{options.FS, options.FS.PathJoin(fixtureDirectory, scenario.findNewestPath(test.pattern)), test.offset}
			_, err := Check(options)
			require.ErrorIs(t, err, syscall.EIO)
			damage, err := Repair(options)
			require.NoError(t, err)
			requireEqual(t, "MayHaveLostData", damage.MayHaveLostData, test.maxLostCount > 0)
			if lostCount := scenario.countLostDocuments(openFixture(t, options)); lostCount > test.maxLostCount {
				t.Errorf("lost %d documents, expected at most %d", lostCount, test.maxLostCount)
			}
		})
	}
}
