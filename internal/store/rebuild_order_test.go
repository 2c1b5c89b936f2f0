package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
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
