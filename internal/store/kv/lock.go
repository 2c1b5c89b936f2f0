package kv

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockFileName is the file that Pebble locks in its directory.
const LockFileName = "LOCK"

// LockDirectory excludes every other user of directory, also while no engine is open in it.
func LockDirectory(fs vfs.FS, directory string) (lock io.Closer, err error) {
	for inner := fs; inner != nil; inner = inner.Unwrap() {
		if system, isSystem := inner.(PrivateFS); isSystem {
			lock, err = system.lockDirectory(directory)
			return lock, ClassifyLockError(err)
		}
	}
	lock, err = fs.Lock(fs.PathJoin(directory, LockFileName))
	return lock, ClassifyLockError(err)
}

// ClassifyLockError wraps an error of vfs.FS.Lock in ErrInUse if the lock is held.
func ClassifyLockError(err error) error {
	// An error from opening the file names it. Any other one comes from locking it.
	if _, isPathError := errors.AsType[*os.PathError](err); err != nil && !isPathError {
		return fmt.Errorf("%w: %w", ErrInUse, err)
	}
	return err
}
