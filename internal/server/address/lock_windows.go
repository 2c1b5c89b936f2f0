package address

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// lockOffset is beyond the content, because a locked range cannot be read.
const lockOffset = 1 << 30

func lockRange(file *os.File, flags uint32) error {
	return windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{Offset: lockOffset})
}

// lockExclusively waits for running calls of isLocked.
func lockExclusively(file *os.File) error { return lockRange(file, windows.LOCKFILE_EXCLUSIVE_LOCK) }

func unlock(file *os.File) {
	_ = windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, &windows.Overlapped{Offset: lockOffset})
}

func isLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	defer unlock(file)
	if err := lockRange(file, windows.LOCKFILE_FAIL_IMMEDIATELY); !errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return false, err
	}
	return true, nil
}

// isEngineLocked relies on Pebble opening the file without sharing.
func isEngineLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, file.Close()
}
