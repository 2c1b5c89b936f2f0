package kv

import "golang.org/x/sys/windows"

// The errors of the operating system that mean ErrDiskFull.
const (
	ErrSystemDiskFull      = windows.ERROR_DISK_FULL
	ErrSystemQuotaExceeded = windows.ERROR_DISK_QUOTA_EXCEEDED
)
