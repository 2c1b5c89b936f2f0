package store

import "golang.org/x/sys/windows"

const (
	errnoDiskFull      = windows.ERROR_DISK_FULL
	errnoQuotaExceeded = windows.ERROR_DISK_QUOTA_EXCEEDED
)
