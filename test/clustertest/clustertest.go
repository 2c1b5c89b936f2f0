// Package clustertest runs clusters in tests. The test binary itself serves as the
// coppice executable, so nothing is built and -race covers the nodes too.
package clustertest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cli"
	"github.com/portmere/coppice/internal/cluster"
)

const runCLIVariable = "CLUSTERTEST_RUN_CLI"

// A data race ends the node, so that Cluster.Close reports it.
var childEnvironment = []string{runCLIVariable + "=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0"}

// Main is the TestMain of a package that uses New or NewCommand.
func Main(m *testing.M) {
	if os.Getenv(runCLIVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// New returns an empty cluster. Cleanup kills its nodes, fails the test if one
// had crashed, and prints the logs of a failed test.
func New(t testing.TB) *cluster.Cluster {
	t.Helper()
	c, err := cluster.New(cluster.Options{Directory: t.TempDir(), Environment: childEnvironment})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, n := range c.Nodes() {
				t.Logf("log of %s:\n%s", n.Name, n.ReadLogTail())
			}
		}
	})
	return c
}

// NewCommand returns the command `coppice arguments...`, which the end of the test kills.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), binary, arguments...)
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "COPPICE_") })
	command.Env = slices.Concat(inherited, childEnvironment)
	return command
}

// WaitUntil polls check until it returns nil, and fails the test after two minutes.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := cluster.WaitUntil(ctx, check); err != nil {
		t.Fatal(err)
	}
}
