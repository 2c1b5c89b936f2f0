package store

import "golang.org/x/sys/windows"

const (
	errSystemDiskFull      = windows.ERROR_DISK_FULL
	errSystemQuotaExceeded = windows.ERROR_DISK_QUOTA_EXCEEDED
)
