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

func isLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	defer unlock(file)
	if err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		return false, err
	}
	return true, nil
}

// isEngineLocked tests for Pebble's fcntl lock without taking it. The calling process must not hold that lock.
func isEngineLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock)
	return err == nil && lock.Type != unix.F_UNLCK, err
}
