package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
)

// Node is one member of a Cluster. Changes to its exported fields take effect at the next start.
type Node struct {
	Name          string
	Config        config.Config
	Binary        string   // overrides Options.Binary
	Environment   []string // NAME=value pairs
	CommandPrefix []string // a program that execs the node, such as {"taskset", "-c", "0-7"}
	// DialContext, if not nil, reaches a node that CommandPrefix puts in another network namespace.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)

	cluster        *Cluster
	directory      string
	releaseAddress func()

	mutex   sync.Mutex
	process *process
	client  *client.Client
}

// URL returns the node's base URL, without credentials.
func (n *Node) URL() string {
	if n.Config.TLS.Certificate != "" {
		return "https://" + n.Config.Listen
	}
	return "http://" + n.Config.Listen
}

// AdminURL returns the node's base URL with the administrator's credentials.
func (n *Node) AdminURL() string {
	return strings.Replace(n.URL(), "://", "://"+url.UserPassword(n.Config.Admin.User, n.Config.Admin.Password).String()+"@", 1)
}

// Client returns an administrator's client, or nil before the first start.
func (n *Node) Client() *client.Client {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.client
}

// ConfigPath returns the configuration file that each start writes.
func (n *Node) ConfigPath() string { return filepath.Join(n.directory, "coppice.toml") }

// LogPath returns the file that collects the output of all the node's processes.
func (n *Node) LogPath() string { return filepath.Join(n.directory, "coppice.log") }

// ReadLogTail returns the end of the node's log, for error messages.
func (n *Node) ReadLogTail() string {
	content, err := os.ReadFile(n.LogPath())
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-8192):])
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// PID returns the process id, or 0 if the node is not running.
func (n *Node) PID() int {
	if p := n.getProcess(); p != nil && !p.hasExited() {
		return p.command.Process.Pid
	}
	return 0
}

// Start launches the node and waits until it is ready.
func (n *Node) Start(ctx context.Context) error {
	if err := n.Launch(); err != nil {
		return err
	}
	return n.WaitUntilReady(ctx)
}

// Launch starts the node's process without waiting for it to listen.
func (n *Node) Launch() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("start node %s: its previous process was not stopped or killed", n.Name)
	}
	tlsConfig, err := n.Config.TLS.LoadClientConfig()
	if err != nil {
		return err
	}
	if n.client, err = client.New(client.Options{URL: n.AdminURL(), TLS: tlsConfig, DialContext: n.DialContext}); err != nil {
		return err
	}
	if err := n.Config.WriteFile(n.ConfigPath()); err != nil {
		return err
	}
	// Inherited COPPICE_* variables would override the node's configuration file.
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "COPPICE_") })
	n.process, err = startProcess(
		slices.Concat(n.CommandPrefix, []string{cmp.Or(n.Binary, n.cluster.options.Binary), "serve", "--config", n.ConfigPath(), "--exit-on-stdin-close"}),
		slices.Concat(inherited, n.cluster.options.Environment, n.Environment), n.LogPath())
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	return nil
}

// WaitUntilReady polls GET /_up until it returns 200, the process exits or ctx ends.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	p := n.getProcess()
	if p == nil {
		return fmt.Errorf("node %s is not running", n.Name)
	}
	err := WaitUntil(ctx, func() error {
		if p.hasExited() {
			return nil
		}
		return n.Client().DoJSON(ctx, http.MethodGet, "/_up", nil, nil)
	})
	if p.hasExited() {
		return n.describeExit(p)
	}
	if err != nil {
		return fmt.Errorf("node %s is not ready: %w\n%s", n.Name, err, n.ReadLogTail())
	}
	return nil
}

func (n *Node) describeExit(p *process) error {
	return fmt.Errorf("node %s exited unexpectedly (%v); end of %s:\n%s", n.Name, p.command.ProcessState, n.LogPath(), n.ReadLogTail())
}

// Kill ends the process with SIGKILL and waits for it. It does nothing to a stopped
// node, and returns an error if the process had exited by itself.
func (n *Node) Kill() error {
	return n.endProcess(func(p *process) error {
		_ = p.command.Process.Kill() // fails only if the process has exited
		<-p.exited
		return nil
	})
}

// Stop shuts the node down gracefully and requires exit code 0. When ctx ends it kills the node.
func (n *Node) Stop(ctx context.Context) error {
	return n.endProcess(func(p *process) error {
		defer context.AfterFunc(ctx, func() { _ = p.command.Process.Kill() })()
		p.stdin.Close()
		<-p.exited
		if !p.command.ProcessState.Success() {
			return n.describeExit(p)
		}
		return nil
	})
}

func (n *Node) endProcess(end func(*process) error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.process
	if p == nil {
		return nil
	}
	n.process = nil
	n.client.CloseIdleConnections() // a graceful shutdown waits for connections that never sent a request
	if p.hasExited() {
		return n.describeExit(p)
	}
	return end(p)
}

// Restart kills the node with SIGKILL and starts it on the same disk and address.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Kill(); err != nil {
		return err
	}
	return n.Start(ctx)
}

// Pause freezes the process with SIGSTOP.
func (n *Node) Pause() error { return n.setPaused(true) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.setPaused(false) }

func (n *Node) setPaused(paused bool) error {
	p := n.getProcess()
	if p == nil {
		return fmt.Errorf("node %s is not running", n.Name)
	}
	return setProcessPaused(p.command.Process, paused)
}
