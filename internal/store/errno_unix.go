//go:build !windows

package store

import "syscall"

const (
	errnoDiskFull      = syscall.ENOSPC
	errnoQuotaExceeded = syscall.EDQUOT
)
