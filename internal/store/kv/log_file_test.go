package kv

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func TestLogIsZeroFilledOnlyAheadOfSmallSyncs(t *testing.T) {
	for syncBytes, expectsZeros := range map[int]bool{1001: true, smallSyncBytes + 1: false} {
		fs := vfs.NewMem()
		file, err := fs.Create("log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		log, written := &logFile{File: file, getDiskUsage: func() (vfs.DiskUsage, error) { return fs.GetDiskUsage("") }}, []byte(nil)
		for index := range 100 {
			data := bytes.Repeat([]byte{byte(1 + index)}, syncBytes)
			written = append(written, data...)
			_, err := log.Write(data)
			require.NoError(t, err)
			require.NoError(t, log.SyncData())
		}
		file, err = fs.Open("log")
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if !bytes.Equal(bytes.TrimRight(content, "\x00"), written) {
			t.Errorf("with syncs of %d bytes, the log differs from the written bytes", syncBytes)
		}
		if hasZeros := len(content) > len(written); hasZeros != expectsZeros {
			t.Errorf("with syncs of %d bytes, hasZeros = %t, expected %t", syncBytes, hasZeros, expectsZeros)
		}
	}
}
