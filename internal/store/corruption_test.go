package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

// modifyFile flips two bits, which cannot be corrected, of the byte at the given fraction of the file's length.
func modifyFile(t *testing.T, fs vfs.FS, path string, fraction float64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	offset, data := int64(fraction*float64(info.Size()-1)), []byte{0}
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[0] ^ 0x11}, offset)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func (f *fixture) getPointer(id string) layout.Header {
	f.t.Helper()
	var h layout.Header
	require.NoError(f.t, f.db.read(func(r *reader) (err error) {
		h, err = r.readHeader(id)
		return err
	}))
	return h
}

// damageRecord changes a byte of the record of id without damaging Pebble's own checksums.
func (f *fixture) damageRecord(id string) {
	f.t.Helper()
	h := f.getPointer(id)
	key := f.db.space.AppendRecordKey(nil, h.LocalityKey, h.Sequence)
	value, err := f.db.readDurableValue(key)
	require.NoError(f.t, err)
	value[len(value)-3]++
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) {
		batch.Delete(key)
		batch.Set(key, value)
	}))
}

func (f *fixture) requireProblem(text string) {
	f.t.Helper()
	require.NoError(f.t, f.store.Close())
	report, err := Check(f.options)
	require.NoError(f.t, err)
	if !strings.Contains(strings.Join(report.Problems, "\n"), text) {
		f.t.Fatalf("Check() found %q, expected a problem with %q", report.Problems, text)
	}
	f.open()
}

func TestCorruptRecordIsNeverServedAndIsRepairedByPeer(t *testing.T) {
	f, peer := newFixture(t), newFixture(t)
	revision := f.put("a", "1", "crew")
	copyDocument(t, f.Handle, peer.Handle, "a", false)
	entry := scanAll(t, f.Handle, "")[0]
	f.damageRecord("a")
	f.requireProblem(`document "a": stored data is corrupt: checksum`)

	transfer := readTransfer(t, f.Handle, TransferRequest{ID: "a", LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}, nil)
	require.ErrorIs(t, transfer.Err, ErrCorruption)
	requireEqual(t, "Data", transfer.Data, nil)
	require.ErrorIs(t, f.View("a", nil), ErrCorruption)
	require.ErrorIs(t, f.store.Backup(t.Context(), io.Discard), ErrCorruption)
	_, err := writeEdit(f.Handle, newEdit("a", noParent, "overwrite"))
	require.ErrorIs(t, err, ErrCorruption)
	requireEqual(t, "CorruptionCount", f.store.Statistics().CorruptionCount, 1)
	f.requireRefetches("a")

	comparisons, err := f.CompareOffers([]Offer{{ID: "a", Digest: entry.Digest}})
	require.NoError(t, err)
	requireEqual(t, "holding", comparisons[0], OfferComparison{})
	writer := f.db.writers.getWriter("a")
	copyDocument(t, peer.Handle, f.Handle, "a", false)
	requireEqual(t, "writer was replaced", f.db.writers.getWriter("a") != writer, true)
	requireEqual(t, "leaves", f.getLeaves("a"), []revtree.RevisionID{revision})
	f.requireRefetches()
}

func TestCorruptRecordIsRepairedByReplicatedEdit(t *testing.T) {
	f := newFixture(t)
	f.addBranch("a", nil, "1-a")
	f.damageRecord("a")
	require.ErrorIs(t, f.View("a", nil), ErrCorruption)
	diffs, err := f.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: parsePath(t, "1-a")}})
	require.NoError(t, err)
	requireEqual(t, "Missing", diffs[0].Missing, parsePath(t, "1-a"))
	f.addBranch("a", nil, "1-a")
	requireEqual(t, "leaves", f.getLeaves("a"), parsePath(t, "1-a"))
}

func TestLostBlobIsRepairedByPeer(t *testing.T) {
	f, peer := newFixture(t), newFixture(t)
	photo := peer.putBlob("photo", "pixels")
	peer.apply(Edit{ID: "a", Attachments: []revtree.Attachment{photo}})
	f.putBlob("photo", "pixels")
	copyDocument(t, peer.Handle, f.Handle, "a", true)
	require.NoError(t, f.options.FS.RemoveAll(f.store.joinPath(blobDirectoryName)))
	f.requireProblem(`attachment "photo"`)

	_, err := f.OpenAttachment("a", photo.SHA256)
	require.ErrorIs(t, err, ErrCorruption)
	comparisons, err := f.CompareOffers([]Offer{{ID: "a", Digest: scanAll(t, peer.Handle, "")[0].Digest}})
	require.NoError(t, err)
	requireEqual(t, "Equal", comparisons[0].Equal, false)
	requireEqual(t, "missing blob count", len(copyDocument(t, peer.Handle, f.Handle, "a", true).MissingBlobs), 1)
	f.requireRefetches("a")
	f.putBlob("photo", "pixels")
	copyDocument(t, peer.Handle, f.Handle, "a", true)
	f.requireRefetches()
}

func TestCheckFindsInconsistentIndexes(t *testing.T) {
	for problem, damage := range map[string]func(layout.Keyspace, kv.Batch){
		`entry of channel "crew"`: func(k layout.Keyspace, b kv.Batch) { b.Delete(k.AppendChannelKey(nil, []byte("crew"), 2)) },
		`conflict entry`:          func(k layout.Keyspace, b kv.Batch) { b.Delete(k.AppendScopedKey(nil, layout.KindConflict, "", "a")) },
		`2 keys of kind 'r'`:      func(k layout.Keyspace, b kv.Batch) { b.Set(k.AppendRecordKey(nil, 0, 1), nil) },
		`counters`: func(k layout.Keyspace, b kv.Batch) {
			b.Set(k.AppendPrefix(nil, layout.KindCounters), []byte{2, 1, 0, 0})
		},
	} {
		f := newFixture(t)
		f.isDamaged = true
		f.addBranch("a", []string{"crew"}, "1-a")
		f.addBranch("a", []string{"crew"}, "1-b")
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { damage(f.db.space, batch) }))
		f.requireProblem(problem)
	}
	if _, err := Check(Options{Directory: "/absent", FS: vfs.NewMem()}); err == nil {
		t.Error("Check() of an absent directory succeeded")
	}
}

func TestDamagedTableIsRebuiltAndRefilledByPeer(t *testing.T) {
	const documentCount = 150
	for _, test := range []struct {
		name             string
		fraction         float64
		minSurvivorCount int
	}{{"catalog", 0, documentCount - 20}, {"records", 0.5, documentCount - 20}, {"footer", 1, documentCount}} {
		t.Run(test.name, func(t *testing.T) {
			f, peer := newFixture(t), newFixture(t)
			recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
			for index := range documentCount {
				require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(index), random))
				copyDocument(t, f.Handle, peer.Handle, fmt.Sprint(index), false)
			}
			require.NoError(t, f.db.PutMetadata(MetadataEntry{Key: SyncMetadataPrefix + "peer", Value: []byte("150")}))
			require.NoError(t, f.db.Compact(t.Context()))
			path := f.getLastLevelTablePath()
			// This edit exists nowhere else, and lies in the key range of the damaged table.
			unsynced, epoch := f.put("75", "unsynced", "1"), f.db.Epochs()[0]
			require.NoError(t, f.store.Close())

			modifyFile(t, f.options.FS, path, test.fraction)
			report, err := Check(f.options)
			require.NoError(t, err)
			requireEqual(t, "Check found a problem", len(report.Problems) > 0, true)

			f.openAndWaitForRepair()
			f.bindDatabase()
			f.checkInvariants()

			checkpoint, err := f.db.GetMetadata(SyncMetadataPrefix + "peer")
			require.NoError(t, err)
			requireEqual(t, "checkpoint", checkpoint, nil)
			requireEqual(t, "NeedsRecovery", f.db.NeedsRecovery(), true)
			requireEqual(t, "the old epoch is listed", slices.Contains(f.db.Epochs(), epoch), false)
			requireEqual(t, "enough documents survived", int(f.db.Info().DocumentCount) >= test.minSurvivorCount, true)
			requireEqual(t, "UpdateSequence", f.db.Info().UpdateSequence, documentCount+1)
			for index := range documentCount {
				require.NoError(t, copyDocument(t, peer.Handle, f.Handle, fmt.Sprint(index), true).Err)
			}
			recorded.verify(f)
			requireEqual(t, "leaves", f.getLeaves("75"), []revtree.RevisionID{unsynced})
		})
	}
}

func TestRepairKeepsTheRestOfAWideDocumentWithLostParts(t *testing.T) {
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 1))
	for branch := range 40 {
		// Long paths spread the leaves over many blocks, which are most of the table.
		path := make([]string, 200)
		for index := range path {
			path[index] = fmt.Sprintf("%d-%016x%016x", len(path)-index, random.Uint64(), branch)
		}
		f.addBranch("wide", nil, path...)
	}
	f.put("narrow", "1")
	require.NoError(t, f.db.Compact(t.Context()))
	path := f.getLastLevelTablePath()
	require.NoError(t, f.store.Close())
	modifyFile(t, f.options.FS, path, 0.5)
	f.openAndWaitForRepair()
	f.bindDatabase()
	requireEqual(t, "feed", getIDs(scanAll(t, f.Handle, "")), []string{"wide", "narrow"})
	if leafCount := len(f.getLeaves("wide")); leafCount < 30 || leafCount >= 40 || !f.db.MayBeDamaged("wide") {
		t.Errorf("%d leaves remain and MayBeDamaged is %v, expected 30 to 39 and true", leafCount, f.db.MayBeDamaged("wide"))
	}
}

func (f *fixture) openAndWaitForRepair() {
	f.t.Helper()
	var err error
	f.store, err = Open(f.options)
	require.NoError(f.t, err)
	require.WaitUntil(f.t, "the store is repaired", func() bool {
		_, _ = f.store.CheckInvariants() // reads every block
		return f.store.Statistics().RepairCount == 1
	})
}

func TestUnreadableTableDuringCompaction(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		t.Run(fmt.Sprint("permanent=", isPermanent), func(t *testing.T) {
			var failingPath atomic.Value
			disk := vfs.NewMem()
			f := openFixture(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset > 100_000 && op.Offset < 200_000 && failingPath.CompareAndSwap(op.Path, "") {
					return syscall.EIO
				}
				return nil
			}))})
			recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
			var path string
			for round := range 2 {
				for index := range 60 {
					require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(index), random))
				}
				if round == 0 {
					require.NoError(t, f.db.Compact(t.Context()))
					path = f.getLastLevelTablePath()
				}
			}
			// Every record in the table is deleted by now, so the read fails between two versions of a key.
			require.NoError(t, f.store.Close())
			if isPermanent {
				modifyFile(t, disk, path, 0.5)
			} else {
				failingPath.Store(path)
			}
			var err error
			f.store, err = Open(f.options)
			require.NoError(t, err)
			require.WaitUntil(t, "a compaction succeeds", func() bool {
				d, err := f.store.Database("orders")
				return err == nil && d.Compact(t.Context()) == nil
			})
			f.bindDatabase()
			requireEqual(t, "abandoned engine count", f.store.Statistics().AlarmCount, 1)
			requireEqual(t, "the store was rebuilt", f.store.Statistics().RepairCount == 1, isPermanent)
			recorded.verify(f)
		})
	}
}

func (f *fixture) getLastLevelTablePath() string {
	f.t.Helper()
	levels, err := f.db.engine.ListTables()
	require.NoError(f.t, err)
	largest := slices.MaxFunc(levels[len(levels)-1], func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) })
	return f.store.joinPath(engineDirectoryName, largest.BackingSSTNum.String()+".sst")
}

func TestOpenFinishesInterruptedRepair(t *testing.T) {
	f := newFixture(t)
	revision := f.put("a", "1")
	require.NoError(t, f.store.Close())
	require.NoError(t, f.store.renameDirectory(engineDirectoryName, replacementDirectoryName))
	require.NoError(t, f.options.FS.MkdirAll(f.store.joinPath(damagedDirectoryName), kv.DirectoryMode))
	f.open()
	requireEqual(t, "leaves", f.getLeaves("a"), []revtree.RevisionID{revision})
}

// FuzzStoredValues decodes arbitrary bytes as each kind of stored value.
func FuzzStoredValues(f *testing.F) {
	h := layout.Header{Sequence: 9, Digest: 1, LeafCount: 1, Channels: layout.EncodeChannelList([]string{"a", "b"}, []string{"b"})}
	f.Add(h.AppendPointer(nil))
	f.Add(h.AppendEntry(nil, "id", 7, false))
	f.Add(append(layout.BeginRecord(nil, "id", &h), "payload"...))
	f.Fuzz(func(t *testing.T, value []byte) {
		if pointer, err := layout.DecodePointer(value); err == nil {
			again, err := layout.DecodePointer(pointer.AppendPointer(nil))
			require.NoError(t, err)
			requireEqual(t, "pointer", again, pointer)
			requireEqual(t, "history fits its encoding", len(pointer.Channels.GetHistory()) <= len(value), true)
			if err := fillEntry(new(Entry), &pointer, true); err != nil {
				require.ErrorIs(t, err, ErrCorruption)
			}
		}
		_, _, _, entryError := layout.DecodeEntry(make([]byte, 8), value)
		_, countersError := layout.DecodeCounters(value)
		_, _, stagedError := decodeStaged(value)
		sealed := append(make([]byte, layout.ChecksumLength), value...)
		layout.SealChecksum(sealed)
		stored, recordError := layout.DecodeRecord(sealed)
		requireEqual(t, "the payload ends the record", bytes.HasSuffix(value, stored.Payload), true)
		for _, err := range []error{entryError, countersError, stagedError, recordError} {
			if err != nil {
				require.ErrorIs(t, err, ErrCorruption)
			}
		}
	})
}
