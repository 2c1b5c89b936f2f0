//go:build !android

package node

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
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

func TestChangedMarkerTimeAloneIsNoCopy(t *testing.T) {
	directory, copyDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	record := directoryRecord{ID: 7}
	require.NoError(t, record.replaceMarker(directory))
	if info, err := os.Stat(record.getMarkerPath(directory)); err == nil && !hasReservedBlocks(info) {
		t.Skip("the file system cannot reserve blocks")
	}
	record.MarkerTime, record.HasCreationTime = record.MarkerTime-1, false // as after a chmod where files have no creation time
	content, err := json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, directoryIDFileName), content, 0o600))
	require.NoError(t, exec.Command("cp", "-a", directory, copyDirectory).Run())
	for path, isCopy := range map[string]bool{directory: false, copyDirectory: true} {
		if read, err := readDirectoryRecord(path); err != nil || (read.ID != record.ID) != isCopy {
			t.Errorf("readDirectoryRecord(%q) = %+v, %v; expected a new id: %v", path, read, err, isCopy)
		}
	}
}

// A restore by checksum keeps a file with equal content, and gives it the modification time of the copy.
func TestRestoreByChecksumIsACopy(t *testing.T) {
	for _, hasCreationTime := range []bool{true, false} {
		directory, record := t.TempDir(), directoryRecord{ID: 7}
		require.NoError(t, record.replaceMarker(directory))
		copied, path := record, record.getMarkerPath(directory)
		copiedMarker, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, record.replaceMarker(directory), record.replaceMarker(directory)))

		copied.MarkerTime-- // File times may be too coarse to differ.
		copied.HasCreationTime = copied.HasCreationTime && hasCreationTime
		// With a creation time, even a marker that keeps its blocks must not pass.
		if current, _ := os.ReadFile(path); !copied.HasCreationTime && !bytes.Equal(current, copiedMarker) {
			require.NoError(t, os.WriteFile(path, copiedMarker, 0o600))
		}
		content, err := json.Marshal(copied)
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, directoryIDFileName), content, 0o600)))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(0, copied.ModificationTime)))
		if read, err := readDirectoryRecord(directory); err != nil || read.ID == copied.ID {
			t.Errorf("readDirectoryRecord() with hasCreationTime=%t = %+v, %v; expected a new id", hasCreationTime, read, err)
		}
	}
}
