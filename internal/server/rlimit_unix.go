//go:build unix

package server

import (
	"math"
	"syscall"
)

// getOpenFileLimit returns the soft limit, which the Go runtime has raised to the hard one.
func getOpenFileLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), err
}
