//go:build !android

package node

import "golang.org/x/sys/unix"

// readCreationTime returns the inode's creation time in nanoseconds, which chmod and chown do not
// change, or 0 if the system has none. Android before 11 kills a caller of statx.
func readCreationTime(path string) int64 {
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) != nil || extended.Mask&unix.STATX_BTIME == 0 || extended.Btime.Sec == 0 {
		return 0
	}
	return extended.Btime.Sec*1e9 + int64(extended.Btime.Nsec)
}

// readChangeTime returns the inode's creation time in nanoseconds, or its change time if the system has none.
func readChangeTime(path string) (int64, error) {
	if creationTime := readCreationTime(path); creationTime != 0 {
		return creationTime, nil
	}
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Ctim.Nano(), err
}
