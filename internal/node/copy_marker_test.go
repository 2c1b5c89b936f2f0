package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// runNode opens and closes a node, and returns the id that it gave directory.
func runNode(t *testing.T, directory string, whileRunning func()) int64 {
	t.Helper()
	time.Sleep(20 * time.Millisecond) // longer than the resolution of file times
	n, err := Open(Options{Store: store.Options{Directory: directory}, Role: RoleTablet})
	require.NoError(t, err)
	whileRunning()
	time.Sleep(20 * time.Millisecond)
	require.NoError(t, n.Close())
	return n.directoryID
}

// overwriteMarkerFiles keeps the inode of each file that target has.
func overwriteMarkerFiles(t *testing.T, source, target string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(source, copyMarkerFileName+"*"))
	require.NoError(t, err)
	for _, path := range append(paths, filepath.Join(source, directoryIDFileName)) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(target, filepath.Base(path)), content, 0o600))
	}
}

func TestRestoreOverTheDirectoryChangesItsID(t *testing.T) {
	for _, isRunningAtBackup := range []bool{false, true} {
		directory, backup := t.TempDir(), t.TempDir()
		createBackup := func() { overwriteMarkerFiles(t, directory, backup) }
		originalID := runNode(t, directory, func() {})
		whileRunning := createBackup
		if !isRunningAtBackup {
			createBackup()
			whileRunning = func() {}
		}
		restartedID := runNode(t, directory, whileRunning)
		overwriteMarkerFiles(t, backup, directory)
		restoredID := runNode(t, directory, func() {})
		if laterID := runNode(t, directory, func() {}); restartedID != originalID || restoredID == originalID || laterID != restoredID {
			t.Errorf("ids = %d, %d after a restart, %d after a restore, %d after a restart; expected only the restore to change it", originalID, restartedID, restoredID, laterID)
		}
	}
}

func TestDirectoryWithoutARecordKeepsItsMarkerTimeAsID(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, copyMarkerFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	expected, err := readChangeTime(path)
	require.NoError(t, err)
	for range 2 {
		if id := runNode(t, directory, func() {}); id != expected {
			t.Errorf("directory id = %d, expected %d", id, expected)
		}
	}
}
