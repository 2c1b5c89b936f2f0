package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/require"
)

func TestRebuildWithoutAManifestIgnoresTheInputsOfACompaction(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, errors.Join(f.PutLocal("edited", []byte(`"old"`), 7), f.PutLocal("deleted", []byte("{}"), 1), f.db.engine.FlushMemtable(t.Context())))
	inputs := readDiskImage(t, f.options.FS)
	maps.DeleteFunc(inputs, func(path string, _ []byte) bool { return !strings.HasSuffix(path, ".sst") })
	require.NoError(t, errors.Join(f.PutLocal("edited", []byte(`"new"`), 1), f.DeleteLocal("deleted"), f.db.engine.FlushMemtable(t.Context())))
	require.NoError(t, f.db.engine.Compact(t.Context(), []byte{0}, []byte{0xff}))
	f.reopen() // removes the logs
	f.isDamaged = true
	require.NoError(t, f.store.Close())

	image := readDiskImage(t, f.options.FS)
	maps.Copy(image, inputs)
	maps.DeleteFunc(image, func(path string, _ []byte) bool {
		return strings.Contains(path, "/MANIFEST-") || strings.Contains(path, "/MIRROR-")
	})
	rebuilt := openFixture(t, image.buildOptions(t))
	requireEqual(t, "NeedsRecovery()", rebuilt.db.NeedsRecovery(), true)
	body, _, err := rebuilt.GetLocal("edited")
	require.NoError(t, err)
	requireEqual(t, "body", string(body), `"new"`)
	_, _, err = rebuilt.GetLocal("deleted")
	require.ErrorIs(t, err, ErrNotFound)
}

// rebuildWithSplitInput rebuilds without a manifest, beside a leftover input that has only the first state of the local document "a".
func rebuildWithSplitInput(t *testing.T, change func(*fixture) error) *fixture {
	f := newFixture(t)
	require.NoError(t, f.PutLocal("a", []byte(`"old"`), 7))
	key := f.buildLocalKey("a")
	value, err := f.db.engine.GetValue(key)
	require.NoError(t, errors.Join(err, f.db.engine.FlushMemtable(t.Context())))
	earlier := readDiskImage(t, f.options.FS)
	require.NoError(t, errors.Join(f.db.commitDurably(func(batch kv.Batch) { batch.Set(key, value) }), f.db.engine.FlushMemtable(t.Context())))
	inputs := readDiskImage(t, f.options.FS)
	maps.DeleteFunc(inputs, func(path string, _ []byte) bool { return !strings.HasSuffix(path, ".sst") || earlier[path] != nil })
	requireEqual(t, "input count", len(inputs), 1)
	require.NoError(t, errors.Join(change(f), f.db.engine.FlushMemtable(t.Context()), f.db.engine.Compact(t.Context(), []byte{0}, []byte{0xff})))
	f.reopen() // removes the logs
	f.isDamaged = true
	require.NoError(t, f.store.Close())

	image := readDiskImage(t, f.options.FS)
	maps.Copy(image, inputs)
	maps.DeleteFunc(image, func(path string, _ []byte) bool {
		return strings.Contains(path, "/MANIFEST-") || strings.Contains(path, "/MIRROR-")
	})
	return openFixture(t, image.buildOptions(t))
}

func TestRebuildWithoutAManifestRevertsNoLocalDocument(t *testing.T) {
	body, _, err := rebuildWithSplitInput(t, func(f *fixture) error { return f.PutLocal("a", []byte(`"new"`), 1) }).GetLocal("a")
	require.NoError(t, err)
	requireEqual(t, "body", string(body), `"new"`)
}

func TestRebuildWithoutAManifestRevivesNoLocalDocument(t *testing.T) {
	_, _, err := rebuildWithSplitInput(t, func(f *fixture) error { return f.DeleteLocal("a") }).GetLocal("a")
	require.ErrorIs(t, err, ErrNotFound)
}

func TestLocalDocumentWithoutAWriteCountIsRead(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Set(f.buildLocalKey("a"), []byte("\x00{}")) }))
	body, version, err := f.GetLocal("a")
	requireEqual(t, "GetLocal()", fmt.Sprint(string(body), version, err), "{}0 <nil>")
}

func TestRebuildKeepsTheFingerprintsOfIntactDocuments(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.SetRevsLimit(2))
	firstRevisions := map[string]revtree.RevisionID{}
	for _, id := range []string{"intact", "lost"} {
		firstRevisions[id] = f.put(id, "")
		for index := range 5 {
			f.put(id, fmt.Sprint(index))
		}
	}
	lost := f.getPointer("lost")
	f.rebuildWithout(f.db.space.AppendRecordKey(nil, lost.LocalityKey, lost.Sequence))
	for id, expected := range map[string]bool{"intact": true, "lost": false} {
		isKnown, err := f.db.fingerprints.hasDurableFingerprint(id, firstRevisions[id])
		require.NoError(t, err)
		requireEqual(t, "fingerprint of "+id, isKnown, expected)
	}
}
