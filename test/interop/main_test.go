// Package interop tests Coppice against real CouchDB clients and a real CouchDB. Start it with ./run.
package interop

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

const (
	adminPassword = "interop-password"
	startTimeout  = 2 * time.Minute
	// convergenceTimeout bounds every wait for a continuous replication.
	convergenceTimeout = 90 * time.Second
)

// The servers that all tests share. Each test uses databases of its own.
var (
	fleet            *cluster.Cluster
	coppice, couchDB *server
	coppiceBinary    string
)

func TestMain(m *testing.M) {
	if err := runWithServers(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithServers(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "coppice-interop-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	coppiceBinary = filepath.Join(directory, "bin", "coppice")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", coppiceBinary, "./cmd/coppice").CombinedOutput(); err != nil {
		return fmt.Errorf("build coppice: %w\n%s", err, output)
	}
	if fleet, err = cluster.New(cluster.Options{Binary: coppiceBinary, Directory: directory, AdminPassword: adminPassword}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fleet.Close()) }()

	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	node, err := fleet.AddNode("coppice", "hub")
	if err != nil {
		return err
	}
	if err := node.Start(ctx); err != nil {
		return err
	}
	coppice = newCoppiceServer(node)
	process, err := startCouchDB(ctx, filepath.Join(directory, "couchdb"), nil)
	if err != nil {
		return err
	}
	defer process.stop()
	couchDB = process.server
	if m.Run() != 0 {
		fmt.Printf("Coppice log:\n%s\nCouchDB log:\n%s\n", node.ReadLogTail(), process.readLogTail())
	}
	return nil
}

func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), convergenceTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntil(ctx, check))
}

// startNode starts a Coppice process for one test. configure may be nil.
func startNode(t testing.TB, name, role string, configure func(*cluster.Node)) *cluster.Node {
	t.Helper()
	node := launchNode(t, name, role, configure)
	require.NoError(t, node.WaitUntilReady(t.Context()))
	return node
}

// launchNode is startNode without the wait for readiness.
func launchNode(t testing.TB, name, role string, configure func(*cluster.Node)) *cluster.Node {
	t.Helper()
	node, err := fleet.AddNode(name, role)
	require.NoError(t, err)
	if configure != nil {
		configure(node)
	}
	require.NoError(t, node.Launch())
	t.Cleanup(func() {
		if err := node.Kill(); err != nil {
			t.Error(err)
		}
	})
	return node
}
