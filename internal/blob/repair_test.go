package blob

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func TestReadRepairsFlippedBitsAndTrailer(t *testing.T) {
	for _, length := range []int{0, 1, chunkBytes, 2*chunkBytes + 100} {
		content, sha := generateContent(2, length)
		fs := vfs.NewMem()
		store := openStore(t, fs)
		putContent(t, store, content)
		intact, err := fs.UnsafeGetFileDataBuffer(store.getBlobPath(sha))
		require.NoError(t, err)
		trailerOffset := len(intact) - trailerBytes
		damagedFiles := [][]byte{intact[:len(intact)-1], intact[:trailerOffset]}
		for _, offset := range []int{0, trailerOffset / 2, max(0, trailerOffset-1), trailerOffset + 7, len(intact) - 1} {
			damaged := bytes.Clone(intact)
			damaged[offset] ^= 0x20
			damagedFiles = append(damagedFiles, damaged)
		}
		for index, damaged := range damagedFiles {
			file, err := fs.Create(store.getBlobPath(sha), writeCategory)
			require.NoError(t, err)
			_, err = file.Write(bytes.Clone(damaged))
			require.NoError(t, errors.Join(err, file.Close()))
			var reports []bool
			store.OnDamage = func(_ [32]byte, isRepaired bool) { reports = append(reports, isRepaired) }

			_, err = store.Verify(sha)
			require.ErrorIs(t, err, ErrCorruption)
			requireContent(t, store, content)
			if _, err = store.Verify(sha); err != nil || !slices.Equal(reports, []bool{true}) {
				t.Errorf("length %d, case %d: Verify() = %v with reports %v, expected one repair", length, index, err, reports)
			}
		}
	}
}
