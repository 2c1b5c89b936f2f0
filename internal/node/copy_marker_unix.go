//go:build unix && (!linux || android)

package node

import "golang.org/x/sys/unix"

// readChangeTime returns the inode's change time in nanoseconds.
func readChangeTime(path string) (int64, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Ctim.Nano(), err
}

// readCreationTime returns 0, because readChangeTime uses none.
func readCreationTime(string) int64 { return 0 }
