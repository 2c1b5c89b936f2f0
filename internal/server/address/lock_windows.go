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

// testLock takes a shared lock without waiting, and reports whether an exclusive one prevents that.
func testLock(file *os.File) (isHeld bool, _ error) {
	if err := lockRange(file, windows.LOCKFILE_FAIL_IMMEDIATELY); !errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return false, err
	}
	return true, nil
}
