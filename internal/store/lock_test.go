package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/require"
)

const lockedDirectoryVariable = "COPPICE_TEST_LOCKED_DIRECTORY"

func TestSecondOpenFailsUnderAnyPath(t *testing.T) {
	if directory := os.Getenv(lockedDirectoryVariable); directory != "" {
		_, err := Open(Options{Directory: directory})
		require.ErrorIs(t, err, ErrInUse)
		_, err = vfs.Default.Lock(filepath.Join(directory, engineDirectoryName, kv.LockFileName))
		require.ErrorIs(t, kv.ClassifyLockError(err), ErrInUse)
		return
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	parent := t.TempDir()
	t.Chdir(parent)
	f := openFixture(t, Options{Directory: "data", Profile: ProfileTablet})
	require.NoError(t, os.Symlink("data", "link"))
	for _, path := range []string{"data", "./data/", filepath.Join(parent, "data"), "link"} {
		_, openError := Open(Options{Directory: path})
		_, checkError := Check(Options{Directory: path})
		_, repairError := Repair(Options{Directory: path})
		for _, err := range []error{openError, checkError, repairError} {
			require.ErrorIs(t, err, ErrInUse)
		}
	}
	// The failed attempts must have released neither lock, which only another process can tell.
	child := exec.CommandContext(t.Context(), executable, "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), lockedDirectoryVariable+"="+filepath.Join(parent, "data"))
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("second process: %v\n%s", err, output)
	}
	f.put("a", "1")
	f.options.Directory = "link"
	f.reopen()
	requireEqual(t, "leaf count", len(f.getLeaves("a")), 1)
}
