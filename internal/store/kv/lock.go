package kv

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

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

// OptionalLockFS omits the lock of a file that cannot be written. Its user must change nothing, and hold LockDirectory.
type OptionalLockFS struct{ vfs.FS }

// Lock implements vfs.FS.
func (fs OptionalLockFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError && (errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission)) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// Unwrap implements vfs.FS.
func (fs OptionalLockFS) Unwrap() vfs.FS { return fs.FS }
