// Package cluster runs a fleet as `coppice serve` processes on loopback, for the
// demo, tests and benchmarks. No node process outlives the process that started it.
package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/config"
)

// Options configure a Cluster.
type Options struct {
	Binary        string   // the coppice executable; default: the running executable
	Directory     string   // receives one subdirectory per node; never removed by Close
	AdminPassword string   // of every node; default: random
	Environment   []string // NAME=value pairs added to every node's environment
}

// Cluster is a set of nodes. Its methods are safe for concurrent use.
type Cluster struct {
	options Options
	mutex   sync.Mutex
	nodes   []*Node
}

// New returns an empty cluster.
func New(options Options) (*Cluster, error) {
	var err error
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.AdminPassword == "" {
		options.AdminPassword = rand.Text()
	}
	return &Cluster{options: options}, nil
}

// BuildBinary compiles cmd/coppice into outputDirectory and returns its path.
// The working directory must be inside the module.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "coppice")
	command := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/portmere/coppice/cmd/coppice")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cmd/coppice: %w\n%s", err, output)
	}
	return path, nil
}

// AdminPassword returns the password of the user "admin" on every node.
func (c *Cluster) AdminPassword() string { return c.options.AdminPassword }

// AddNode reserves an address for a node, which keeps it across restarts.
// The caller may change Node.Config before starting it.
func (c *Cluster) AddNode(name, role string) (*Node, error) {
	n := &Node{Name: name, Config: config.Default(), cluster: c, directory: filepath.Join(c.options.Directory, name)}
	if err := os.MkdirAll(n.directory, 0o700); err != nil {
		return nil, err
	}
	var err error
	if n.Config.Listen, n.releaseAddress, err = ReserveAddress(); err != nil {
		return nil, fmt.Errorf("reserve an address for node %s: %w", name, err)
	}
	n.Config.Name, n.Config.Role, n.Config.Data = name, role, filepath.Join(n.directory, "data")
	n.Config.Admin.Password = c.options.AdminPassword
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, n)
	return n, nil
}

// Nodes returns the nodes in the order of their addition.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// Start starts the hubs, then the gateways and depots, then the tablets, skipping nodes
// that are running. It returns when all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	for _, role := range []string{"hub", config.RoleGateway, "depot", "tablet"} {
		nodes := slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.Config.Role != role || n.PID() != 0 })
		if err := ForEach(ctx, nodes, func(ctx context.Context, n *Node) error { return n.Start(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// ForEach calls visit for the nodes, a bounded number at a time, and stops at the first error.
func ForEach(ctx context.Context, nodes []*Node, visit func(context.Context, *Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(16, 2*runtime.GOMAXPROCS(0)))
	for _, n := range nodes {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, n)
		})
	}
	return group.Wait()
}

// Close kills every node and releases its address. It reports each process that
// had exited without being asked to.
func (c *Cluster) Close() error {
	nodes := c.Nodes()
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, n := range nodes {
		group.Go(func() {
			failures[index] = n.Kill()
			n.releaseAddress()
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// WaitUntil polls check until it returns nil. If ctx ends first, it returns check's last error.
func WaitUntil(ctx context.Context, check func() error) error {
	for delay := 2 * time.Millisecond; ; delay = min(delay*3/2, 50*time.Millisecond) {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last check: %w", context.Cause(ctx), err)
		case <-time.After(delay):
		}
	}
}
