package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

var commonFileFaults = map[string]fileFault{
	"first bit": flipBitAt(0), "middle bit": flipBitAt(0.5), "last bit": flipBitAt(1), "overwritten": overwriteAt(0.5),
	"empty": truncateAt(0), "half": truncateAt(0.5), "last byte missing": truncateAt(1), "missing": removeFile,
}

func TestRedundantDataRepairsDamageInPlace(t *testing.T) {
	t.Parallel()
	onlyRemoval := map[string]fileFault{"missing": removeFile}
	for ending, scenario := range buildDamageScenarios(t) {
		faultsByPattern := map[string]map[string]fileFault{
			".log":       {"first bit": flipBitAt(0), "middle bit": flipBitAt(0.5), "bit in the last commit": flipBitAt(0.99)},
			"/MANIFEST-": commonFileFaults, "marker.manifest": onlyRemoval,
		}
		if ending == "clean shutdown" {
			faultsByPattern[".log"]["last bit"], faultsByPattern[".log"]["last byte missing"] = flipBitAt(1), truncateAt(1)
			faultsByPattern[".sst"] = map[string]fileFault{"first bit": flipBitAt(0), "middle bit": flipBitAt(0.5)}
			faultsByPattern[blobDirectoryName] = map[string]fileFault{"middle bit": flipBitAt(0.5), "last byte missing": truncateAt(1)}
			faultsByPattern["marker.format-version"] = onlyRemoval
			for _, pattern := range []string{"MIRROR-", "OPTIONS-", integrity.WatermarkName, catalogFileName} {
				faultsByPattern[pattern] = commonFileFaults
			}
		}
		for pattern, faults := range faultsByPattern {
			for name, fault := range faults {
				t.Run(ending+"/"+pattern+"/"+name, func(t *testing.T) {
					f := scenario.repair(t, scenario.applyFault(t, fault, scenario.findNewestPath(pattern)))
					requireEqual(t, "lost document count", scenario.countLostDocuments(f), 0)
					requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), false)
					requireEqual(t, "MayHaveLostData", f.store.Damage().MayHaveLostData, false)
				})
			}
		}
	}
}

func TestRebuildKeepsWhatIsReadable(t *testing.T) {
	t.Parallel()
	scenarios := buildDamageScenarios(t)
	for _, test := range []struct {
		name, ending string
		patterns     []string
		fault        fileFault
		maxLostCount int
		isScopeExact bool
	}{
		{"log record", "clean shutdown", []string{".log"}, overwriteAt(0.31), 1, false},
		{"two log records", "kill", []string{".log"}, overwriteAt(0.11, 0.81), 2, false},
		{"log record", "power loss", []string{".log"}, overwriteAt(0.95), 1, false},
		{"last log record", "clean shutdown", []string{".log"}, overwriteAt(0.99), 1, false},
		{"last log record", "kill", []string{".log"}, overwriteAt(0.99), 1, false},
		{"half of the log", "clean shutdown", []string{".log"}, truncateAt(0.5), imageRoundSize/2 + 1, false},
		{"half of the log", "kill", []string{".log"}, truncateAt(0.5), imageRoundSize/2 + 1, false},
		{"empty log", "kill", []string{".log"}, truncateAt(0), imageRoundSize, false},
		{"missing log", "kill", []string{".log"}, removeFile, imageRoundSize, false},
		{"table block", "kill", []string{".sst"}, overwriteAt(0.6), 9, true},
		{"first and last table block", "kill", []string{".sst"}, overwriteAt(0.01, 0.9), 16, false},
		{"table footer", "kill", []string{".sst"}, truncateAt(1), 0, true},
		{"half of a table", "kill", []string{".sst"}, truncateAt(0.6), 18, true},
		{"missing table", "power loss", []string{".sst"}, removeFile, imageRoundSize - 5, false},
		{"no manifest", "kill", []string{"/MANIFEST-", "MIRROR-"}, removeFile, 0, false},
		{"no manifest or watermark", "clean shutdown", []string{"/MANIFEST-", "MIRROR-", integrity.WatermarkName}, removeFile, 0, false},
		{"both manifests truncated", "clean shutdown", []string{"/MANIFEST-", "MIRROR-"}, truncateAt(1), 0, false},
	} {
		t.Run(test.ending+"/"+test.name, func(t *testing.T) {
			scenario := scenarios[test.ending]
			var paths []string
			for _, pattern := range test.patterns {
				paths = append(paths, scenario.findNewestPath(pattern))
			}
			f := scenario.repair(t, scenario.applyFault(t, test.fault, paths...))
			lostCount := scenario.countLostDocuments(f)
			if lostCount > test.maxLostCount {
				t.Errorf("lost %d documents, expected at most %d", lostCount, test.maxLostCount)
			}
			requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), true)
			if lastID := fmt.Sprint(len(scenario.revisions) - 2); f.getLeaves(lastID) != nil {
				requireEqual(t, "the last edit is known to be current", f.getPointer(lastID).Sequence > f.db.RecoverySequence(), true)
			}
			requireEqual(t, "MayHaveLostData", f.store.Damage().MayHaveLostData, true)
			requireEqual(t, "MayBeDamaged of a new id", f.db.MayBeDamaged("new"), !test.isScopeExact)
			if test.isScopeExact {
				requireEqual(t, "size of the scope", len(f.db.settings.Load().DamageScope.IDHashes), lostCount)
			}
		})
	}
}

func TestNameAndLinkSurviveTheLossOfEveryTable(t *testing.T) {
	scenario := buildDamageScenarios(t)["kill"]
	for pattern, survivorCount := range map[string]int{".sst": imageRoundSize, engineDirectoryName: 0} {
		f := scenario.repair(t, scenario.applyFault(t, removeFile, scenario.image.listPaths(pattern)...))
		requireEqual(t, "lost document count", scenario.countLostDocuments(f), len(scenario.revisions)-survivorCount)
	}
}

func TestRepairRequestsDamagedAttachment(t *testing.T) {
	scenario := buildDamageScenarios(t)["clean shutdown"]
	for _, name := range []string{"overwritten", "empty", "half", "missing"} {
		t.Run(name, func(t *testing.T) {
			f := scenario.repair(t, scenario.applyFault(t, commonFileFaults[name], scenario.findNewestPath(blobDirectoryName)))
			f.isDamaged = true
			f.requireRefetches("photo")
			requireEqual(t, "lost document count", scenario.countLostDocuments(f), 0)
		})
	}
}

func TestAlarmLastsUntilAcknowledged(t *testing.T) {
	scenario := buildDamageScenarios(t)["kill"]
	path := scenario.findNewestPath(".log")
	options := scenario.applyFault(t, overwriteAt(0.5), path)
	damagedLog := readDiskImage(t, options.FS)[path]
	f := openFixture(t, options)
	require.NoError(t, f.store.Close())
	keptLog := readDiskImage(t, options.FS)[strings.Replace(path, engineDirectoryName, damagedDirectoryName, 1)]
	requireEqual(t, "the damaged log is kept", slices.Equal(keptLog, damagedLog), true)
	modifyFile(t, options.FS, f.store.joinPath(damageFileName), 0)
	f.open()
	requireEqual(t, "a damaged alarm is still raised", f.store.Damage().MayHaveLostData, true)
	require.NoError(t, f.store.AcknowledgeDamage())
	f.crash(vfs.CrashCloneCfg{})
	requireEqual(t, "Damage", f.store.Damage(), nil)
	_, err := f.options.FS.Stat(f.store.joinPath(damagedDirectoryName))
	requireEqual(t, "the damaged engine is deleted", isNotExist(err), true)
}

// capturePowerLosses returns the disk as a power loss would leave it before one in period writes of run.
func capturePowerLosses(options Options, period int, run func(Options)) (disks []*vfs.MemFS) {
	var mutex sync.Mutex
	disk, random := options.FS.(*vfs.MemFS), rand.New(rand.NewPCG(1, 1))
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(period) == 0 {
			disks = append(disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}))
	run(options)
	return disks
}

func TestPowerLossAtAnyWriteRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for index, disk := range capturePowerLosses(Options{FS: vfs.NewCrashableMem()}, 1, func(options Options) {
		f := openFixture(t, options)
		for round := range 3 {
			f.put("large", strings.Repeat(fmt.Sprint(round), 40_000))
			require.NoError(t, f.db.engine.FlushMemtable(t.Context()))
			f.put("small", fmt.Sprint(round))
			if round == 1 {
				f.reopen()
			}
		}
		f.isDamaged = true
		require.NoError(t, errors.Join(f.db.Compact(t.Context()), f.store.Close()))
	}) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := openFixture(t, Options{FS: disk})
			requireEqual(t, "Damage", f.store.Damage(), nil)
			requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), false)
		})
	}
}

func TestPowerLossDuringRepairLosesNothingMore(t *testing.T) {
	t.Parallel()
	scenario := buildDamageScenarios(t)["kill"]
	options := scenario.applyFault(t, overwriteAt(0.31), scenario.findNewestPath(".log"), scenario.findNewestPath("/MANIFEST-"))
	for index, disk := range capturePowerLosses(options, 3, func(options Options) {
		_, err := Repair(options)
		require.NoError(t, err)
	}) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := openFixture(t, Options{FS: disk})
			requireEqual(t, "lost document count", scenario.countLostDocuments(f), 1)
			requireEqual(t, "MayHaveLostData", f.store.Damage().MayHaveLostData, true)
		})
	}
}

func TestDamagedLogOnFullDiskIsNotServed(t *testing.T) {
	scenario := buildDamageScenarios(t)["kill"]
	options := scenario.applyFault(t, truncateAt(0.5), scenario.findNewestPath(".log"))
	full := options
	full.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return kv.ErrSystemDiskFull
		}
		return nil
	}))
	_, err := Open(full)
	require.ErrorIs(t, err, ErrCorruption)
	require.ErrorIs(t, err, ErrDiskFull)
	requireEqual(t, "NeedsRecovery", openFixture(t, options).db.NeedsRecovery(), true)
}

// TestLostTailAfterPowerLoss removes the end of a commit that was acknowledged just before the power loss.
func TestLostTailAfterPowerLoss(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.PutMetadata(MetadataEntry{imageCheckpointKey, []byte("1")}))
	f.put("a", strings.Repeat("a", 1000))
	image := readDiskImage(t, f.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
	path := slices.Max(image.listPaths(".log"))
	image[path] = image[path][:len(image[path])-500]

	restarted := openFixture(t, image.buildOptions(t))
	checkpoint, err := restarted.db.GetMetadata(imageCheckpointKey)
	require.NoError(t, err)
	requireEqual(t, "the alarm is raised", restarted.store.Damage() != nil, true)
	requireEqual(t, "NeedsRecovery", restarted.db.NeedsRecovery(), true)
	requireEqual(t, "the checkpoint is deleted", checkpoint == nil, true)
	requireEqual(t, "IncarnationID changed", restarted.db.IncarnationID() != f.db.IncarnationID(), true)
	epochs := restarted.db.Epochs()
	requireEqual(t, "start of the new epoch", epochs[len(epochs)-1].FirstSequence, f.db.DurableSequence())
}

// buildFormatVersion1Scenario removes the evidence that format 1 does not have.
func buildFormatVersion1Scenario(t *testing.T) *damageScenario {
	scenario := buildDamageScenarios(t)["clean shutdown"]
	for _, path := range append(scenario.image.listPaths("MIRROR-"), scenario.findNewestPath(integrity.WatermarkName)) {
		delete(scenario.image, path)
	}
	return scenario
}

func TestTruncatedLogOfFormatVersion1RaisesTheAlarm(t *testing.T) {
	knownbug.ExpectFailure(t, 286, "the alarm is raised")
	scenario := buildFormatVersion1Scenario(t)
	f := openFixture(t, scenario.applyFault(t, truncateAt(0.5), scenario.findNewestPath(".log")))
	requireEqual(t, "the alarm is raised", f.store.Damage() != nil, true)
}

func TestDamageInFormatVersion1(t *testing.T) {
	scenario := buildFormatVersion1Scenario(t)
	for index, test := range []struct {
		pattern   string
		fault     fileFault
		lostCount int
	}{
		{".log", flipBitAt(0.99), 0}, {".log", overwriteAt(0.31), 1}, {".log", overwriteAt(0.99), 1}, {"marker.manifest", removeFile, 0}, {"OPTIONS-", truncateAt(0), 0},
		{".log", truncateAt(0), imageRoundSize}, {".log", removeFile, imageRoundSize},
		{"/MANIFEST-", flipBitAt(0.3), 0}, {"/MANIFEST-", flipBitAt(1), 0}, {"/MANIFEST-", truncateAt(1), 0}, {"/MANIFEST-", removeFile, 0},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := scenario.repair(t, scenario.applyFault(t, test.fault, scenario.findNewestPath(test.pattern)))
			requireEqual(t, "lost document count", scenario.countLostDocuments(f), test.lostCount)
		})
	}
}

func TestRunningStoreRepairsLostTable(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 50_000) },
		"missing":   func(path string) error { return errors.Join(os.Truncate(path, 0), os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileTablet})
			for index := range 20 {
				f.put(fmt.Sprint(index), buildIncompressibleText(index, 8000))
			}
			require.NoError(t, f.db.Compact(t.Context()))
			require.NoError(t, damageFile(f.getLastLevelTablePath()))
			require.WaitUntil(t, "the store is repaired", func() bool {
				_, _ = f.store.CheckInvariants() // reads every block
				return f.store.Statistics().RepairCount == 1
			})
			f.bindDatabase()
			requireEqual(t, "MayBeDamaged", f.db.MayBeDamaged("19"), true)
		})
	}
}

func TestRebuildMarksDocumentsOutsideTheSubscription(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.SetSubscription([]string{"crew"}))
	f.put("inside", "1", "crew")
	f.put("outside", "1", "other")
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { f.db.setRefetch(batch, "outside", refetchRequest{}) }))
	f.put("lost", strings.Repeat("a", 8000), "crew")
	require.NoError(t, f.store.Close())
	modifyFile(t, f.options.FS, f.store.joinPath(readDiskImage(t, f.options.FS).listPaths(".log")[0]), 0.3)
	f.open()
	requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), true)
	f.requireRefetches("outside")
}

func TestRebuildRefusesUnknownFormatVersion(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), []byte("99")) }))
	f.put("a", strings.Repeat("a", 8000))
	require.NoError(t, f.store.Close())
	modifyFile(t, f.options.FS, f.store.joinPath(readDiskImage(t, f.options.FS).listPaths(".log")[0]), 0.5)
	_, err := Open(f.options)
	require.ErrorIs(t, err, ErrUnsupportedFormat)
}
