//go:build unix

package address

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// lockExclusively waits for running calls of isLocked.
func lockExclusively(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }

// unlock is explicit, because a child process shares the file between its fork and its exec.
func unlock(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }

// testLock takes a shared lock without waiting, and reports whether an exclusive one prevents that.
func testLock(file *os.File) (isHeld bool, _ error) {
	if err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		return false, err
	}
	return true, nil
}
