//go:build unix

package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// tutorialStepPattern matches a block of commands and, if one follows directly, the block of its output.
var tutorialStepPattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:```text\n(.*?)```\n)?")

// TestTutorialPrintsItsDocumentedOutput runs the commands of docs/tutorial.md in one shell. In the
// documented output, "..." matches any text within a line. A step without an output block must print nothing.
func TestTutorialPrintsItsDocumentedOutput(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	steps := tutorialStepPattern.FindAllStringSubmatch(string(page), -1)
	if len(steps) == 0 || strings.Contains(tutorialStepPattern.ReplaceAllString(string(page), ""), "```") {
		t.Fatalf("the tutorial has %d steps; expected at least one, and no code block outside a step", len(steps))
	}

	const separator = "end-of-step\n"
	var script strings.Builder
	for _, step := range steps {
		script.WriteString(step[1] + "echo " + separator)
	}
	outputs := strings.Split(runShellScript(t, script.String()), separator)

	for index, step := range steps {
		commands, expected := step[1], step[2]
		pattern := strings.ReplaceAll(regexp.QuoteMeta(expected), regexp.QuoteMeta("..."), ".*")
		if !regexp.MustCompile("^" + pattern + "$").MatchString(outputs[index]) {
			t.Errorf("commands:\n%s\noutput:\n%s\nexpected:\n%s", commands, outputs[index], expected)
		}
	}
}

// runShellScript runs script in an empty directory, with coppice on the PATH, and returns its standard
// output and error. It fails the test if a command fails. No background job outlives the call.
func runShellScript(t *testing.T, script string) string {
	t.Helper()
	const prologue = "set -euo pipefail\ntrap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait' EXIT\n"
	coppice, binaryDirectory := clustertest.NewCommand(t), t.TempDir()
	require.NoError(t, os.Symlink(coppice.Path, filepath.Join(binaryDirectory, "coppice")))

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", prologue+script)
	shell.Dir = t.TempDir()
	shell.Env = append(coppice.Environ(), "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("script failed: %v; output:\n%s", err, output)
	}
	return string(output)
}
