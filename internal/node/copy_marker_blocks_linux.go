package node

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// markerReservedBytes exceeds what a file system allocates for the content and the attributes of a marker.
const markerReservedBytes = 32 << 10

// reserveBlocks allocates blocks beyond the end of the file at path. After a failure, only its time identifies it.
func reserveBlocks(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, markerReservedBytes)
		_, _ = file.Sync(), file.Close()
	}
}

func hasReservedBlocks(info fs.FileInfo) bool {
	status, _ := info.Sys().(*syscall.Stat_t)
	return status.Blocks*512 >= markerReservedBytes
}
