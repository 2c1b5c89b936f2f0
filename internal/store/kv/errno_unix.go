//go:build !windows

package kv

import "syscall"

// The errors of the operating system that mean ErrDiskFull.
const (
	ErrSystemDiskFull      = syscall.ENOSPC
	ErrSystemQuotaExceeded = syscall.EDQUOT
)
