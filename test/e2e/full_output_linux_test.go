package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestCommandsFailIfStandardOutputIsFull(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	conflict := formatRevisionLine("order", "ba", `"n":1`) + formatRevisionLine("order", "ca", `"n":2`)
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, conflict), "--unedited")
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fullDevice.Close()
	configFlag := "--config=" + hub.ConfigPath()
	for _, arguments := range [][]string{
		{"get", database, "order", configFlag},
		{"get", database, "order", "--json", configFlag},
		{"conflicts", database, configFlag},
		{"conflicts", database, "--json", configFlag},
		{"tree", database, "order", configFlag},
		{"export", database, configFlag},
		{"status", configFlag},
		{"version"},
		{"--version"},
		{"--help"},
	} {
		var errorOutput strings.Builder
		command := clustertest.NewCommand(t, arguments...)
		command.Stdout, command.Stderr = fullDevice, &errorOutput
		err := command.Run()
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(errorOutput.String(), syscall.ENOSPC.Error()) {
			t.Errorf("coppice %q: error %v and stderr %q, expected exit code 1 and ENOSPC", arguments, err, &errorOutput)
		}
	}
}
