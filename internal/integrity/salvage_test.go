package integrity

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

type mapDestination map[string]string

func (m mapDestination) Set(key, value []byte, _ bool) error {
	m[string(key)] = string(value)
	return nil
}

func (mapDestination) IsNewer(_, _, _ []byte) bool { return false }

func (m mapDestination) Delete(key []byte) error { delete(m, string(key)); return nil }

func (m mapDestination) DeleteRange(lower, upper []byte) error {
	maps.DeleteFunc(m, func(key, _ string) bool { return key >= string(lower) && key < string(upper) })
	return nil
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// writeRandomHistory leaves tables on several levels, with small blocks, two-level indexes, and
// versions that snapshots have kept.
func writeRandomHistory(t *testing.T, seed uint64) (d Directory, expected mapDestination) {
	t.Helper()
	options := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, Logger: quietLogger{pebble.DefaultLogger}}
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize, options.TargetFileSizes[0] = 256, 128, 2048
	options.EnsureDefaults()
	d = Directory{FS: vfs.NewMem(), Path: "/data", Options: options.Clone(), IsValid: func(_, _ []byte) bool { return true }}
	recorder, random := NewRecorder(d.FS, d.Path), rand.New(rand.NewPCG(seed, 0))
	options.FS, expected = recorder, mapDestination{}
	db, err := pebble.Open(d.Path, options)
	require.NoError(t, err)
	snapshot := db.NewSnapshot()
	for step := range 1500 {
		index := random.IntN(300)
		key, upper, value := fmt.Appendf(nil, "%03d", index), fmt.Appendf(nil, "%03d", index+1+random.IntN(20)), []byte(strings.Repeat(fmt.Sprint(step), 10))
		switch draw := random.IntN(200); {
		case draw == 0:
			err = db.Compact(t.Context(), key, upper, false)
		case draw < 4:
			err = db.Flush()
		case draw < 6:
			err, snapshot = snapshot.Close(), db.NewSnapshot()
		case draw < 10:
			err = errors.Join(db.DeleteRange(key, upper, nil), expected.DeleteRange(key, upper))
		case draw < 40:
			err = errors.Join(db.Delete(key, nil), expected.Delete(key))
		default:
			err = errors.Join(db.Set(key, value, nil), expected.Set(key, value, true))
		}
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(snapshot.Close(), db.Close(), recorder.Close()))
	return d, expected
}

func TestSalvageRevivesNothing(t *testing.T) {
	for seed := range uint64(10) {
		d, expected := writeRandomHistory(t, seed)
		for _, hasManifest := range []bool{true, false} {
			names, err := d.FS.List(d.Path)
			require.NoError(t, err)
			for _, name := range names {
				if !hasManifest && (strings.HasPrefix(name, manifestFiles.prefix) || strings.HasPrefix(name, mirrorFiles.prefix)) {
					require.NoError(t, d.FS.Remove(d.joinPath(name)))
				}
			}
			inspection, err := d.Inspect()
			require.NoError(t, err)
			actual := mapDestination{}
			require.NoError(t, errors.Join(inspection.InspectTables(t.Context().Err), inspection.Salvage(actual)))
			if inspection.NeedsSalvage() == hasManifest || !maps.Equal(actual, expected) {
				t.Errorf("seed %d, manifest %t: salvaged %d keys with problems %+v, expected %d with the same values", seed, hasManifest, len(actual), inspection.Problems, len(expected))
			}
		}
	}
}
