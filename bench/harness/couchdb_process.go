//go:build unix

package harness

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/portmere/coppice/internal/cluster"
)

// CouchDBProcess is a CouchDB server on loopback, in a process group of its own.
type CouchDBProcess struct {
	Address   string // host:port
	ProcessID int

	command        *exec.Cmd
	releaseAddress func()
}

// StartCouchDB runs `launcher... PORT directory`, which logs to directory.log. It does not wait for the server.
func StartCouchDB(launcher []string, directory string) (*CouchDBProcess, error) {
	log, err := os.Create(directory + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	address, releaseAddress, err := cluster.ReserveAddress()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	command := exec.Command(launcher[0], slices.Concat(launcher[1:], []string{port, directory})...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		releaseAddress()
		return nil, err
	}
	return &CouchDBProcess{Address: address, ProcessID: command.Process.Pid, command: command, releaseAddress: releaseAddress}, nil
}

// Kill ends the process group and waits for its leader.
func (p *CouchDBProcess) Kill() error {
	defer p.releaseAddress()
	err := syscall.Kill(-p.ProcessID, syscall.SIGKILL)
	_ = p.command.Wait() // reports the signal
	return err
}
