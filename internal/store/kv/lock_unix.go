//go:build unix

package kv

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A directoryLock is a flock, which belongs to one open file. Pebble's fcntl lock belongs to the
// process: a second one under another path succeeds, and closing either releases both.
type directoryLock struct{ directory *os.File }

func (PrivateFS) lockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directoryLock{directory}, nil
}

// Close unlocks explicitly, because a child process shares the file between its fork and its exec.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}
