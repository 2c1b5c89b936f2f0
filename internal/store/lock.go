package store

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// lockFileName is the file that Pebble locks in its directory.
const lockFileName = "LOCK"

// ErrInUse reports a data directory that is already open.
var ErrInUse = errors.New("the data directory is in use by another process, or already open in this one")

// lockDirectory excludes every other Store, also while this one has no engine open.
func (s *Store) lockDirectory() (lock io.Closer, err error) {
	for fs := s.options.FS; fs != nil; fs = fs.Unwrap() {
		if system, isSystem := fs.(privateFS); isSystem {
			lock, err = system.lockDirectory(s.options.Directory)
			return lock, classifyLockError(err)
		}
	}
	lock, err = s.options.FS.Lock(s.joinPath(lockFileName))
	return lock, classifyLockError(err)
}

func classifyLockError(err error) error {
	// An error from opening the file names it. Any other one comes from locking it.
	if _, isPathError := errors.AsType[*os.PathError](err); err != nil && !isPathError {
		return fmt.Errorf("%w: %w", ErrInUse, err)
	}
	return err
}
