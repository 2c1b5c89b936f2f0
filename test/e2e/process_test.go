//go:build unix

package e2e

import (
	"bufio"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/demo"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestDemoVerifiesItsFleet(t *testing.T) {
	t.Parallel()
	stdout, stderr := runCLI(t, 0, "", "demo", "--depots", "2", "--tablets", "3", "--json")
	var result demo.Result
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	if result.NodeCount != 7 || len(result.Conflicts) != 2 {
		t.Errorf("result = %+v, expected 7 nodes and 2 conflicts", result)
	}
	expectText(t, stderr, "3 of 3 caught up", "crew-2-valve  winner 900-", `It merged itself. The tablet has due "Friday" and result "pass"`, "crew-1-valve needs a person")
}

func TestClusterStopsItsNodes(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		command := clustertest.NewCommand(t, "cluster", "--depots", "1", "--tablets", "1", "--directory", t.TempDir(), "--json")
		command.Stderr = t.Output()
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, err := bufio.NewReader(stdout).ReadBytes('\n')
		require.NoError(t, err)
		var fleet struct {
			Nodes []struct{ URL, Config string }
		}
		require.NoError(t, json.Unmarshal(line, &fleet, json.MatchCaseInsensitiveNames(true)))
		if len(fleet.Nodes) != 4 {
			t.Fatalf("cluster has %d nodes, expected 4", len(fleet.Nodes))
		}
		runCLI(t, 0, "", "put", database, "order", `{"channels":["crew-1"]}`, "--config", fleet.Nodes[3].Config)

		require.NoError(t, command.Process.Signal(signal))
		if err := command.Wait(); signal == syscall.SIGINT && err != nil {
			t.Errorf("cluster ended with %v after SIGINT, expected exit code 0", err)
		}
		// check needs the directory's lock, which a surviving node would hold.
		for _, n := range fleet.Nodes {
			clustertest.WaitUntil(t, func() error { return clustertest.NewCommand(t, "check", "--config", n.Config).Run() })
		}
	}
}

func TestFirstStartGeneratesAPasswordAndSIGTERMEndsFeeds(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "data")
	var firstPassword string
	for range 2 {
		var log strings.Builder
		command := clustertest.NewCommand(t, "serve", "--data", directory, "--listen", "127.0.0.1:0", "--database", database)
		command.Stderr = &log
		require.NoError(t, command.Start())
		runCLI(t, 0, "", "status", "--data", directory, "--wait", "2m")
		serverURL, err := os.ReadFile(filepath.Join(directory, "server-url"))
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(directory, "admin-password"))
		require.NoError(t, err)
		password := strings.TrimSpace(string(content))
		if firstPassword != "" && password != firstPassword {
			t.Error("the second start replaced the generated password")
		}
		firstPassword = password
		_, stderr := runCLI(t, 1, "", "serve", "--data", directory, "--listen", "127.0.0.1:0")
		expectText(t, stderr, directory)

		c, err := client.New(client.Options{URL: strings.TrimSpace(string(serverURL)), User: "admin", Password: password})
		require.NoError(t, err)
		feed, err := c.Do(t.Context(), http.MethodGet, "/orders/_changes?feed=continuous&heartbeat=100", "", nil)
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		if err := command.Wait(); err != nil || strings.Contains(log.String(), password) || strings.Contains(log.String(), "unfinished requests") {
			t.Errorf("serve ended with %v, expected a clean shutdown and no password in the log:\n%s", err, &log)
		}
		feed.Body.Close()
	}
	info, err := os.Stat(filepath.Join(directory, "admin-password"))
	require.NoError(t, err)
	if mode := info.Mode(); mode != fs.FileMode(0o600) {
		t.Errorf("admin-password has mode %v, expected 0600", mode)
	}
}

func TestAddressInUseIsReported(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, stderr := runCLI(t, 1, "", "serve", "--listen", listener.Addr().String())
	expectText(t, stderr, fmt.Sprint(listener.Addr()), "address already in use")
}

func TestCrashDoesNotExitLikeAConfigurationError(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := clustertest.NewCommand(t, "serve", "--data", directory, "--listen", "127.0.0.1:0")
	command.Dir = directory // receives the core dump, where those are enabled
	require.NoError(t, command.Start())
	runCLI(t, 0, "", "status", "--data", directory, "--wait", "2m")
	// SIGQUIT takes the runtime's path for a panic.
	require.NoError(t, command.Process.Signal(syscall.SIGQUIT))
	if err := command.Wait(); command.ProcessState.Exited() {
		t.Errorf("serve ended with %v, expected a signal", err)
	}
}
