//go:build unix

package cluster

import (
	"os"
	"syscall"
)

func setProcessPaused(p *os.Process, paused bool) error {
	if paused {
		return p.Signal(syscall.SIGSTOP)
	}
	return p.Signal(syscall.SIGCONT)
}
