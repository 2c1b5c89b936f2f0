package store

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func parsePath(t testing.TB, texts ...string) []revtree.RevisionID {
	t.Helper()
	path := make([]revtree.RevisionID, len(texts))
	for index, text := range texts {
		var err error
		path[index], err = revtree.ParseRevisionID(text)
		require.NoError(t, err)
	}
	return path
}

// addBranch stores a replicated edit.
func (f *fixture) addBranch(id string, channels []string, path ...string) {
	f.t.Helper()
	edit := newEdit(id, noParent, path[0], channels...)
	edit.Path = parsePath(f.t, path...)
	f.apply(edit)
}

func TestWriteRequiresCurrentLeaf(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.SetRevsLimit(2))
	first := f.put("a", "1")
	for index := range 5 {
		f.put("a", fmt.Sprint(index))
	}
	before := f.db.Info()
	for _, edit := range []Edit{newEdit("a", first, "stale"), newEdit("a", noParent, "create"), newEdit("absent", first, "x")} {
		_, err := writeEdit(f.Handle, edit)
		require.ErrorIs(t, err, ErrConflict)
	}
	requireEqual(t, "Info", f.db.Info(), before)
}

func TestWriteWithoutParentExtendsTombstone(t *testing.T) {
	f := newFixture(t)
	f.apply(Edit{ID: "a", Parent: f.put("a", "1"), Deleted: true})
	requireEqual(t, "Info", f.db.Info(), Info{DeletedCount: 1, UpdateSequence: 2})
	requireEqual(t, "generation", f.apply(newEdit("a", noParent, "2")).Generation(), 3)
	requireEqual(t, "Info", f.db.Info(), Info{DocumentCount: 1, UpdateSequence: 3})
}

func TestWriteAppliesRepeatedIDsInOrderAcrossBatches(t *testing.T) {
	f := newFixture(t)
	const distinctCount = maxBatchDocuments - 10
	var edits []Edit
	for index := range 3 * distinctCount {
		edits = append(edits, newEdit(fmt.Sprint(index%distinctCount), noParent, fmt.Sprint(index)))
	}
	results, err := f.Write(edits)
	require.NoError(t, err)
	for _, result := range results[:distinctCount] {
		require.NoError(t, result.Err)
	}
	for _, result := range results[distinctCount:] {
		require.ErrorIs(t, result.Err, ErrConflict)
	}
	requireEqual(t, "DocumentCount", f.db.Info().DocumentCount, distinctCount)
}

func TestWriteRefusesInvalidEditsAndStoresTheRest(t *testing.T) {
	f := newFixture(t)
	results, err := f.Write([]Edit{
		{ID: ""}, {ID: "_reserved"}, {ID: "a", Path: []revtree.RevisionID{}}, {ID: "b", Channels: []string{""}},
		{ID: "c", Path: parsePath(t, "3-c", "1-a")}, {ID: "d", Body: make([]byte, 9_000_000)}, newEdit("valid", noParent, "1"),
	})
	require.NoError(t, err)
	for index, result := range results {
		requireEqual(t, fmt.Sprintf("edit %d is refused", index), result.Err != nil, index < len(results)-1)
	}
	requireEqual(t, "feed", getIDs(scanAll(t, f.Handle, "")), []string{"valid"})
}

func TestReadsNeverGoBackDespiteDocumentCache(t *testing.T) {
	f := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileDepot})
	revision := f.put("hot", "0")
	var acknowledged atomic.Uint64
	var group sync.WaitGroup
	const lastGeneration = 600
	for range 4 {
		group.Go(func() {
			for expected := uint64(0); expected < lastGeneration; runtime.Gosched() {
				expected = acknowledged.Load()
				if actual := f.getLeaves("hot")[0].Generation(); actual < expected {
					t.Errorf("read generation %d after %d was acknowledged", actual, expected)
					return
				}
			}
		})
	}
	defer group.Wait()
	defer acknowledged.Store(lastGeneration)
	for revision.Generation() < lastGeneration {
		// A batch only invalidates the entry, and leaves filling it to the readers.
		edits := []Edit{newEdit("hot", revision, "x"), {ID: ""}}[:1+revision.Generation()%2]
		results, err := f.Write(edits)
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		revision = results[0].Revision
		acknowledged.Store(revision.Generation())
	}
}

func TestConcurrentWritersNeverShareAParent(t *testing.T) {
	f := newFixture(t)
	f.put("hot", "0")
	var successCounts [8]int
	var group sync.WaitGroup
	for writer := range successCounts {
		group.Go(func() {
			for index := range 50 {
				results, err := f.Write([]Edit{
					newEdit(fmt.Sprint(writer, "-", index), noParent, "x"),
					newEdit("hot", f.getLeaves("hot")[0], fmt.Sprint(writer, "-", index)),
				})
				if err != nil || results[0].Err != nil {
					t.Errorf("Write() = %v, %v", results, err)
				} else if results[1].Err == nil {
					successCounts[writer]++
				}
			}
		})
	}
	group.Wait()
	expectedGeneration := 1
	for _, count := range successCounts {
		expectedGeneration += count
	}
	requireEqual(t, "generation", int(f.getLeaves("hot")[0].Generation()), expectedGeneration)
	requireEqual(t, "Info", f.db.Info(), Info{DocumentCount: 401, UpdateSequence: uint64(400 + expectedGeneration)})
}

func TestKnownRevisionExtendsPathWithoutFeedEntry(t *testing.T) {
	f := newFixture(t)
	f.addBranch("a", nil, "3-c")
	f.addBranch("a", nil, "3-c", "2-b", "1-a")
	requireEqual(t, "UpdateSequence", f.db.Info().UpdateSequence, 1)
	diffs, err := f.DiffRevisions([]RevisionsRequest{
		{ID: "a", Revisions: parsePath(t, "1-a", "4-d")}, {ID: "a", Revisions: parsePath(t, "3-c")}, {ID: "absent", Revisions: parsePath(t, "1-a")},
	})
	require.NoError(t, err)
	requireEqual(t, "diffs", diffs, []RevisionsDiff{
		{Missing: parsePath(t, "4-d"), PossibleAncestors: parsePath(t, "3-c")}, {}, {Missing: parsePath(t, "1-a")},
	})

	// The record key was set twice, in different tables, so a SingleDelete would resurrect the first value.
	require.NoError(t, f.db.Compact(t.Context()))
	f.addBranch("b", nil, "3-c")
	require.NoError(t, f.db.Compact(t.Context()))
	f.addBranch("b", nil, "3-c", "2-b")
	require.NoError(t, f.db.engine.FlushMemtable(t.Context()))
	f.put("b", "next")
	require.NoError(t, f.db.Compact(t.Context()))
}

func TestResolve(t *testing.T) {
	f := newFixture(t)
	f.addBranch("a", []string{"x"}, "2-b", "1-a")
	f.addBranch("a", []string{"y"}, "2-c", "1-a")
	f.addBranch("a", []string{"y"}, "2-d", "1-a")
	for channel, expected := range map[string][]string{"": {"a"}, "x": nil, "y": {"a"}} {
		conflicts, err := f.ListConflicts(channel, "", 10)
		require.NoError(t, err)
		requireEqual(t, "conflicts in "+channel, getIDs(conflicts), expected)
	}
	leaves := f.getLeaves("a")
	edit := newEdit("a", leaves[2], "merged", "x")
	for _, expected := range [][]revtree.RevisionID{leaves[1:], {leaves[1], leaves[2], leaves[2]}, append(parsePath(t, "2-e"), leaves[1:]...)} {
		_, err := f.Resolve("a", expected, edit)
		require.ErrorIs(t, err, ErrConflict)
	}
	revision, err := f.Resolve("a", leaves, edit)
	require.NoError(t, err)
	requireEqual(t, "winner", f.getLeaves("a")[0], revision)
	requireEqual(t, "Info", f.db.Info(), Info{DocumentCount: 1, UpdateSequence: 4})
	conflicts, err := f.ListConflicts("", "", 10)
	require.NoError(t, err)
	requireEqual(t, "conflicts", conflicts, nil)
}

func TestAttachmentStubs(t *testing.T) {
	f := newFixture(t)
	photo := f.putBlob("photo", "pixels")
	first := f.apply(Edit{ID: "a", Attachments: []revtree.Attachment{photo}})
	for _, edit := range []Edit{
		{ID: "a", Parent: first, AttachmentStubs: []AttachmentStub{{Name: "other"}}},
		{ID: "a", Parent: first, AttachmentStubs: []AttachmentStub{{Name: "photo", MD5: [16]byte{1}}}},
		{ID: "a", Parent: first, Attachments: []revtree.Attachment{{Name: "unstored", SHA256: [32]byte{1}}}},
		{ID: "a", Path: parsePath(t, "1-unrelated"), AttachmentStubs: []AttachmentStub{{Name: "photo"}}},
	} {
		_, err := writeEdit(f.Handle, edit)
		require.ErrorIs(t, err, ErrMissingAttachment)
	}
	f.apply(Edit{ID: "a", Parent: first, AttachmentStubs: []AttachmentStub{{Name: "photo"}}})
	f.apply(Edit{ID: "a", Path: parsePath(t, "1-unrelated"), AttachmentStubs: []AttachmentStub{{Name: "photo", MD5: photo.MD5}}})
	photo.RevisionPosition = 1
	require.NoError(t, f.View("a", func(d *Document) error {
		requireEqual(t, "LeafCount", d.State.LeafCount(), 2)
		for _, leaf := range d.State.Leaves() {
			requireEqual(t, "attachments", leaf.Attachments, []revtree.Attachment{photo})
		}
		return nil
	}))
}

func TestEveryOpenDrawsNewWriterAndEpoch(t *testing.T) {
	f := newFixture(t)
	uuid := f.store.UUID()
	for index := range maxEpochCount + 2 {
		f.put("a", fmt.Sprint(index))
		f.reopen()
	}
	requireEqual(t, "UUID", f.store.UUID(), uuid)
	requireEqual(t, "writer count", len(f.getVersionVector("a")), maxEpochCount+2)
	epochs := f.db.Epochs()
	requireEqual(t, "epoch count", len(epochs), maxEpochCount)
	requireEqual(t, "FirstSequence", epochs[len(epochs)-1].FirstSequence, maxEpochCount+3)
}

func TestCatalog(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"", "Upper", "1a", "a b", "__a", "a\n", strings.Repeat("a", 239)} {
		_, err := f.store.CreateDatabase(name)
		require.ErrorIs(t, err, ErrIllegalDatabaseName)
	}
	_, err := f.store.CreateDatabase("orders")
	require.ErrorIs(t, err, ErrDatabaseExists)
	other, err := f.store.CreateDatabase("_auth")
	require.NoError(t, err)
	_, err = writeEdit(other.WithAccess(FullAccess), newEdit("user", noParent, "1"))
	require.NoError(t, err)

	f.apply(Edit{ID: "a", Attachments: []revtree.Attachment{f.putBlob("photo", "pixels")}})
	require.NoError(t, f.store.DeleteDatabase("orders"))
	requireEqual(t, "Closed", isSignalled(f.db.Closed()), true)
	_, err = f.Write([]Edit{{ID: "b"}})
	require.ErrorIs(t, err, ErrDatabaseNotFound)
	require.ErrorIs(t, f.store.DeleteDatabase("orders"), ErrDatabaseNotFound)
	blobDirectories, err := f.options.FS.List(f.store.joinPath(blobDirectoryName))
	require.NoError(t, err)
	requireEqual(t, "blob directories", blobDirectories, nil)

	f.reopen()
	requireEqual(t, "DatabaseNames", f.store.DatabaseNames(), []string{"_auth", "orders"})
	requireEqual(t, "Info", f.db.Info(), Info{})
	requireEqual(t, "leaves", f.getLeaves("a"), nil)

	require.NoError(t, f.store.Close())
	require.ErrorIs(t, f.View("a", nil), ErrClosed)
	_, err = f.store.Database("orders")
	require.ErrorIs(t, err, ErrClosed)
	f.open()
}

func TestOpenRefusesUnknownFormatVersion(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), []byte("99")) }))
	require.NoError(t, f.store.Close())
	_, err := Open(f.options)
	require.ErrorIs(t, err, ErrUnsupportedFormat)
}

func TestMetadataSpansSeveralPages(t *testing.T) {
	f := newFixture(t)
	entries := []MetadataEntry{{Key: "b", Value: []byte{}}, {Key: "a", Value: []byte("outside")}}
	var expectedKeys []string
	for index := range 2*scanPageCount + 1 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("a/%04d", index))
		entries = append(entries, MetadataEntry{Key: expectedKeys[index], Value: []byte("v")})
	}
	require.NoError(t, f.db.PutMetadata(append(entries, MetadataEntry{Key: expectedKeys[3]})...))
	var keys []string
	require.NoError(t, f.db.ScanMetadata("a/", func(key string, _ []byte) error {
		keys = append(keys, key)
		return nil
	}))
	requireEqual(t, "keys", keys, slices.Delete(expectedKeys, 3, 4))
	for key, expected := range map[string]bool{"b": true, "c": false} {
		value, err := f.db.GetMetadata(key)
		require.NoError(t, err)
		requireEqual(t, "presence of "+key, value != nil, expected)
	}
}
