//go:build !android

package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/portmere/coppice/test/require"
)

func TestMarkerTimeChangesWithACopyButNotWithChmod(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	path := filepath.Join(directory, copyMarkerFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Btime.Sec == 0 {
		t.Skip("the file system has no creation time")
	}
	readTime := func(directory string) int64 {
		markerTime, err := readChangeTime(filepath.Join(directory, copyMarkerFileName))
		require.NoError(t, err)
		return markerTime
	}
	original := readTime(directory)
	time.Sleep(20 * time.Millisecond) // longer than the resolution of file times
	require.NoError(t, os.Chmod(path, 0o400))
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	if afterChmod, ofCopy := readTime(directory), readTime(copyDirectory); afterChmod != original || ofCopy == original {
		t.Errorf("marker time %d is %d after chmod and %d in a copy, expected only the copy to differ", original, afterChmod, ofCopy)
	}
}
