package node

import (
	"os"
	"syscall"
)

// readChangeTime returns the file's creation time in nanoseconds, which an ordinary copy does not keep.
func readChangeTime(path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	attributes, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return attributes.CreationTime.Nanoseconds(), nil
}

// readCreationTime returns 0 after an error.
func readCreationTime(path string) int64 {
	creationTime, _ := readChangeTime(path)
	return creationTime
}
