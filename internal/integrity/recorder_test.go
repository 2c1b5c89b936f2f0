package integrity

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

// BenchmarkCommit compares the designs in journal/damage-detection.md on the file system of TMPDIR.
func BenchmarkCommit(b *testing.B) {
	for _, design := range []string{"no watermark", "second fsync"} {
		b.Run(design, func(b *testing.B) {
			recorder := NewRecorder(vfs.Default, b.TempDir())
			var fs vfs.FS = recorder
			if design == "no watermark" {
				fs = vfs.Default
			}
			log, err := fs.Create(recorder.directory.joinPath(logFiles.formatName(1)), vfs.WriteCategoryUnspecified)
			require.NoError(b, err)
			// Overwriting is what a zero-filled or recycled log does.
			for data := make([]byte, 1024); err == nil && b.Loop(); {
				_, err = log.WriteAt(data, 0)
				err = errors.Join(err, log.SyncData())
			}
			require.NoError(b, errors.Join(err, log.Close(), recorder.Close()))
		})
	}
}
