package cluster

import (
	"io"
	"os"
	"os/exec"
	"runtime"
)

// process is one run of a node. The node exits when stdin closes, which the
// operating system does when the parent ends for any reason.
type process struct {
	command *exec.Cmd
	stdin   io.Closer
	exited  chan struct{} // closed once command.ProcessState is set
}

func startProcess(arguments, environment []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr, command.SysProcAttr = environment, logFile, logFile, newProcessAttributes()
	p := &process{command: command, exited: make(chan struct{})}
	if p.stdin, err = command.StdinPipe(); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the creating thread ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // the outcome is in command.ProcessState
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
