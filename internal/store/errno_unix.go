//go:build !windows

package store

import "syscall"

const (
	errSystemDiskFull      = syscall.ENOSPC
	errSystemQuotaExceeded = syscall.EDQUOT
)
