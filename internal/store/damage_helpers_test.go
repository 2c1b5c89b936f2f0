package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/require"
)

// A diskImage maps the paths below fixtureDirectory to their content.
type diskImage map[string][]byte

func readDiskImage(t testing.TB, fs vfs.FS) diskImage {
	t.Helper()
	image := diskImage{}
	for paths := []string{""}; len(paths) > 0; paths = paths[1:] {
		info, err := fs.Stat(fs.PathJoin(fixtureDirectory, paths[0]))
		require.NoError(t, err)
		var names []string
		if info.IsDir() {
			names, err = fs.List(fs.PathJoin(fixtureDirectory, paths[0]))
		} else {
			image[paths[0]], err = integrity.Directory{FS: fs, Path: fixtureDirectory}.ReadFile(paths[0])
		}
		require.NoError(t, err)
		for _, name := range names {
			paths = append(paths, fs.PathJoin(paths[0], name))
		}
	}
	return image
}

func (image diskImage) buildOptions(t testing.TB) Options {
	t.Helper()
	fs := vfs.NewCrashableMem()
	for name, content := range image {
		path := fs.PathJoin(fixtureDirectory, name)
		require.NoError(t, fs.MkdirAll(fs.PathDir(path), kv.DirectoryMode))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return Options{FS: cloneWithUnsyncedData(fs), Directory: fixtureDirectory, Profile: ProfileTablet}
}

func cloneWithUnsyncedData(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// listPaths returns the sorted paths that contain pattern.
func (image diskImage) listPaths(pattern string) (paths []string) {
	for path := range image {
		if strings.Contains(path, pattern) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// A fileFault returns the new content of a file whose first length bytes are in use, or nil to remove it.
type fileFault func(content []byte, length int) []byte

func flipBitAt(fraction float64) fileFault {
	return func(content []byte, length int) []byte {
		content[int(fraction*float64(length-1))] ^= 0x08
		return content
	}
}

func overwriteAt(fractions ...float64) fileFault {
	return func(content []byte, length int) []byte {
		for _, fraction := range fractions {
			copy(content[int(fraction*float64(length)):], "overwritten")
		}
		return content
	}
}

func truncateAt(fraction float64) fileFault {
	return func(content []byte, length int) []byte { return content[:int(fraction*float64(length-1))] }
}

func removeFile([]byte, int) []byte { return nil }

const (
	imageRoundCount, imageRoundSize = 3, 30
	imageCheckpointKey              = SyncMetadataPrefix + "peer"
)

// A damageScenario is a stopped store with two tables, flushed logs that wait for reuse, and one
// commit for each of imageRoundSize documents in its newest log.
type damageScenario struct {
	image         diskImage
	revisions     map[string]revtree.RevisionID
	incarnationID uint64
	logLength     int
}

// buildDamageScenarios returns one scenario for each way in which a process can end.
func buildDamageScenarios(t *testing.T) map[string]*damageScenario {
	t.Helper()
	f, random, revisions := newFixture(t), rand.NewChaCha8([32]byte{}), map[string]revtree.RevisionID{}
	_, err := f.store.CreateDatabase("deleted")
	require.NoError(t, errors.Join(err, f.PutLocal("deleted", []byte("{}"), 1),
		f.db.PutMetadata(MetadataEntry{imageCheckpointKey, []byte("1")}, MetadataEntry{LinkSettingsKey, []byte("hub")})))
	revisions["photo"] = f.apply(Edit{ID: "photo", Attachments: []revtree.Attachment{f.putBlob("photo", strings.Repeat("pixels", 100))}})
	for round := range imageRoundCount {
		switch round {
		case 1:
			require.NoError(t, errors.Join(f.db.engine.FlushMemtable(t.Context()), f.store.DeleteDatabase("deleted"), f.DeleteLocal("deleted")))
			require.NoError(t, f.db.engine.Compact(t.Context(), []byte{0}, []byte{0xff}))
		case 2:
			f.reopen()
		}
		for index := range imageRoundSize {
			text := make([]byte, 1000)
			_, _ = random.Read(text) // never fails
			// Each round also edits five documents of the one before.
			id := fmt.Sprint(round*(imageRoundSize-5) + index)
			revisions[id] = f.put(id, fmt.Sprintf("%x", text))
		}
	}
	disk := f.options.FS.(*vfs.MemFS)
	images := map[string]diskImage{"kill": readDiskImage(t, cloneWithUnsyncedData(disk)), "power loss": readDiskImage(t, disk.CrashClone(vfs.CrashCloneCfg{}))}
	f.isDamaged = true
	require.NoError(t, f.store.Close())
	images["clean shutdown"] = readDiskImage(t, disk)
	scenarios := map[string]*damageScenario{}
	for name, image := range images {
		log := images["clean shutdown"][slices.Max(image.listPaths(".log"))]
		const trailerLength = 11
		var number uint8
		_, err := fmt.Sscanf(slices.Max(image.listPaths(".log")), "documents/%d.log", &number)
		require.NoError(t, err)
		length := bytes.LastIndex(log, []byte{0, 0, 0, 0, 0, 0, 5, number + 1, 0, 0, 0})
		if name == "clean shutdown" {
			length += trailerLength
		}
		scenarios[name] = &damageScenario{image, revisions, f.db.IncarnationID(), length}
	}
	return scenarios
}

// applyFault returns a copy of the disk in which fault has changed paths.
func (s *damageScenario) applyFault(t *testing.T, fault fileFault, paths ...string) Options {
	t.Helper()
	image := diskImage{}
	for path, content := range s.image {
		if slices.Contains(paths, path) {
			length := len(content)
			if strings.HasSuffix(path, ".log") {
				length = s.logLength
			}
			if content = fault(bytes.Clone(content), length); content == nil {
				continue
			}
		}
		image[path] = content
	}
	return image.buildOptions(t)
}

func (s *damageScenario) findNewestPath(pattern string) string {
	return slices.Max(s.image.listPaths(pattern))
}

// repair requires that Check finds damage and changes nothing, and returns the store after Repair and a restart.
func (s *damageScenario) repair(t *testing.T, options Options) *fixture {
	t.Helper()
	before := readDiskImage(t, options.FS)
	report, err := Check(options)
	require.NoError(t, err)
	requireEqual(t, "Check found a problem", len(report.Problems) > 0, true)
	after := readDiskImage(t, options.FS)
	requireEqual(t, "paths after Check", after.listPaths(""), before.listPaths(""))
	for path, content := range before {
		requireEqual(t, path+" is unchanged", bytes.Equal(after[path], content), true)
	}
	_, err = Repair(options)
	require.NoError(t, err)
	f := openFixture(t, options)
	requireEqual(t, "the alarm survives a restart", f.store.Damage() != nil, true)
	requireEqual(t, "RepairCount of the next open", f.store.Statistics().RepairCount, 0)
	return f
}

// countLostDocuments requires that each is reported by MayBeDamaged, and that nothing deleted has returned.
func (s *damageScenario) countLostDocuments(f *fixture) (lostCount int) {
	f.t.Helper()
	for id, revision := range s.revisions {
		if !slices.Equal(f.getLeaves(id), []revtree.RevisionID{revision}) {
			lostCount++
			requireEqual(f.t, "MayBeDamaged("+id+")", f.db.MayBeDamaged(id), true)
			requireEqual(f.t, id+" counts as written since the loss", f.getPointer(id).Sequence > f.db.RecoverySequence(), false)
		}
	}
	requireEqual(f.t, "DatabaseNames", f.store.DatabaseNames(), []string{"orders"})
	_, _, err := f.GetLocal("deleted")
	require.ErrorIs(f.t, err, ErrNotFound)
	link, linkError := f.db.GetMetadata(LinkSettingsKey)
	checkpoint, err := f.db.GetMetadata(imageCheckpointKey)
	require.NoError(f.t, errors.Join(linkError, err))
	requireEqual(f.t, "link settings", string(link), "hub")
	requireEqual(f.t, "the checkpoint is deleted", checkpoint == nil, f.db.NeedsRecovery())
	requireEqual(f.t, "IncarnationID changed", f.db.IncarnationID() != s.incarnationID, f.db.NeedsRecovery())
	return lostCount
}
