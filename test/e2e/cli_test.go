package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// runCLI runs `coppice arguments...` and requires expectedExitCode.
func runCLI(t *testing.T, expectedExitCode int, stdin string, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, errorOutput strings.Builder
	command := clustertest.NewCommand(t, arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = t.TempDir(), strings.NewReader(stdin), &output, &errorOutput
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	if exitCode := command.ProcessState.ExitCode(); exitCode != expectedExitCode {
		t.Fatalf("coppice %q: exit code %d, expected %d\nstdout: %s\nstderr: %s", arguments, exitCode, expectedExitCode, &output, &errorOutput)
	}
	return output.String(), errorOutput.String()
}

// runOnNode runs a command against n and returns its trimmed standard output, followed by its standard error.
func runOnNode(t *testing.T, n *cluster.Node, expectedExitCode int, arguments ...string) string {
	t.Helper()
	stdout, stderr := runCLI(t, expectedExitCode, "", append(arguments, "--config", n.ConfigPath())...)
	return strings.TrimSpace(stdout + stderr)
}

func expectText(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("output lacks %q:\n%s", expected, text)
		}
	}
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestDocumentCommands(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	const id = "a/b c?#%é"
	first := runOnNode(t, hub, 0, "put", database, id, `{"reading":1.50}`)
	expectText(t, runOnNode(t, hub, 0, "get", database, id), `"reading": 1.50`, first)
	expectText(t, runOnNode(t, hub, 0, "get", database, id, "--json"), `"reading":1.50`)
	runOnNode(t, hub, 4, "put", database, id, `{}`)
	runOnNode(t, hub, 2, "put", database, id, `{"reading":`)
	stdout, _ := runCLI(t, 0, `{"_attachments":{"a.txt":{"data":"aGk="}}}`, "put", database, id, "--rev", first, "--config", hub.ConfigPath())
	if content := runOnNode(t, hub, 0, "get", database, id, "--attachment", "a.txt"); content != "hi" {
		t.Errorf("attachment = %q, expected \"hi\"", content)
	}
	runOnNode(t, hub, 4, "delete", database, id, "--rev", first)
	runOnNode(t, hub, 0, "delete", database, id, "--rev", strings.TrimSpace(stdout))
	runOnNode(t, hub, 3, "get", database, id)
	runOnNode(t, hub, 3, "get", "missing", id)
	runOnNode(t, hub, 0, "compact", database)

	// An empty id must not turn into DELETE /orders.
	runOnNode(t, hub, 2, "delete", database, "", "--rev", first)
	runOnNode(t, hub, 2, "delete", database, id)
	runOnNode(t, hub, 2, "get", database)
	runCLI(t, 5, "", "get", database, id, "--url", hub.URL())
	require.NoError(t, hub.Kill())
	runOnNode(t, hub, 6, "get", database, id)
}

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	runCLI(t, 2, "", "unknown")
	for _, group := range []string{"credential", "key", "user", "fleet"} {
		runCLI(t, 2, "", group, "unknown", "tablet-17")
	}
	runCLI(t, 2, "", "serve", "--unknown")
	runCLI(t, 2, "", "cluster", "--hubs", "0")
	runCLI(t, 6, "", "status")
	runCLI(t, 6, "", "status", "--wait", "200ms")
	_, stderr := runCLI(t, 2, "", "serve", "--config", writeTemporaryFile(t, "[tls]\ncert = \"a\""))
	expectText(t, stderr, "tls.cert: unknown key")
	stdout, _ := runCLI(t, 0, "", "completion", "bash")
	expectText(t, stdout, "__start_coppice")
}

func TestGrantFlagsAreTrimmed(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	runOnNode(t, hub, 0, "credential", "issue", "tablet-17", "--database", database, "--read", "crew-1, crew-2")
	expectText(t, runOnNode(t, hub, 0, "credential", "list", "--json"), `"read":["crew-1","crew-2"]`)
}

func TestSyncStatusAndConflictCommands(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet, d := fleet.Hubs[0], fleet.Tablets[0], newDocument("order")
	tablet.Config.Links[0].Manual = true
	require.NoError(t, c.Start(t.Context()))
	fork := extendDocument(t, d, hub, "", 3)
	expectText(t, runOnNode(t, tablet, 0, "sync", database), "Caught up with hub-1: uploaded 0 and downloaded 1")
	winner, loser := extendDocument(t, d, hub, fork, 120), extendDocument(t, d, tablet, fork, 2)
	expectText(t, runOnNode(t, tablet, 0, "status", "--json"), `"pending_edits":1`, `"documents":1`)

	// With the node killed, the command opens the data directory itself.
	require.NoError(t, tablet.Kill())
	expectText(t, runOnNode(t, tablet, 0, "sync", database), "Caught up with hub-1")
	require.NoError(t, d.Verify(t.Context(), hub))
	runOnNode(t, tablet, 3, "sync", "misspelled")
	expectText(t, runOnNode(t, hub, 0, "devices", database), "tablet-1")
	if output := runOnNode(t, hub, 0, "devices", database, "--stale-days", "21"); strings.Contains(output, "tablet-1") {
		t.Errorf("a device that just synced is listed as stale:\n%s", output)
	}

	expectText(t, runOnNode(t, hub, 0, "conflicts", database, "--channel", "crew-1"), "order\t"+winner+"\t"+loser)
	expectText(t, runOnNode(t, hub, 0, "tree", database, d.ID), "pruned below generation 24", ": 98 revisions", winner+"  (winner)", loser+"  (conflict)")
	runOnNode(t, hub, 4, "resolve", database, d.ID, "--keep", loser, "--discard", fork)
	resolved := runOnNode(t, hub, 0, "resolve", database, d.ID, `{"merged":true}`, "--keep", loser, "--discard", winner)
	expectText(t, runOnNode(t, hub, 0, "get", database, d.ID), resolved, `"merged": true`)
	if output := runOnNode(t, hub, 0, "conflicts", database); output != "" {
		t.Errorf("conflicts after resolve = %q, expected none", output)
	}
}

func TestSyncCreatesATabletDirectoryAndRemembersItsLink(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "tablet")
	runCLI(t, 2, "", "sync", database, "--data", directory)
	runCLI(t, 3, "", "check", "--data", directory)
	runCLI(t, 5, "", "sync", database, "--data", directory, "--upstream", hub.URL())
	for index, linkFlags := range [][]string{{"--upstream", hub.AdminURL(), "--channels", "crew-1"}, nil} {
		extendDocument(t, newDocument(fmt.Sprint("order-", index)), hub, "", 1)
		runOnNode(t, hub, 0, "put", database, fmt.Sprint("other-", index), `{"channels":["crew-2"]}`)
		stdout, _ := runCLI(t, 0, "", append([]string{"sync", database, "--data", directory}, linkFlags...)...)
		expectText(t, stdout, "downloaded 1 ")
	}
	stdout, _ := runCLI(t, 0, "", "check", "--data", directory)
	expectText(t, stdout, " 2 documents", "0 problems")
	runOnNode(t, hub, 2, "sync", database, "--upstream", hub.URL())
}

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	var input strings.Builder
	input.WriteString("\ufeff")
	for index := range 2500 {
		fmt.Fprintf(&input, "{\"_id\":\"order-%04d\", \"doc\":{\"error\":\"x\",\"ok\":{}}, \"reading\":1.50}\r\n\n", index)
	}
	input.WriteString(`{"_id":"photo","_attachments":{"a.txt":{"content_type":"text/plain","data":"aGk="}}}
{"_id":"conflicted","_revisions":{"start":2,"ids":["b","a"]},"side":"b"}
{"_id":"conflicted","_revisions":{"start":2,"ids":["c","a"]},"side":"c"}
{"_id":"deleted","_revisions":{"start":1,"ids":["a"]},"_deleted":true}`)

	expectText(t, runOnNode(t, hub, 2, "import", database, writeTemporaryFile(t, input.String()+"\n{\"a\":}")), "line 5005", "nothing was imported")
	if output := runOnNode(t, hub, 0, "export", database); output != "" {
		t.Fatalf("export after a refused import = %.200q, expected nothing", output)
	}
	expectText(t, runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, input.String()), "--unedited"), "Imported 2504 documents")
	stdout, stderr := runCLI(t, 4, "{\"_id\":\"new\"}\n{\"_id\":\"order-0001\"}\n{\"_id\":\"new\"}", "import", database, "--json", "--config", hub.ConfigPath())
	expectText(t, stdout+stderr, `{"imported":1,"refused":2}`, `line 2: document "order-0001": conflict`, `line 3: document "new": conflict`)

	winners := runOnNode(t, hub, 0, "export", database)
	if lineCount := strings.Count(winners, "\n") + 1; lineCount != 2503 {
		t.Errorf("export has %d lines, expected 2503", lineCount)
	}
	expectText(t, winners, `"reading":1.50`, `"data":"aGk="`, `"_conflicts":["2-b"]`)
	for name, arguments := range map[string][]string{"history": {"--history"}, "winners": nil} {
		path := filepath.Join(t.TempDir(), "export.jsonl")
		runOnNode(t, hub, 0, append([]string{"export", database, path}, arguments...)...)
		runOnNode(t, hub, 2, "export", database, path)
		runOnNode(t, hub, 0, "create", name)
		runOnNode(t, hub, 0, "import", name, path)
	}
	if runOnNode(t, hub, 0, "export", "history") != winners {
		t.Error("the export of a database imported with history differs from the original's")
	}
	expectText(t, runOnNode(t, hub, 0, "tree", "history", "deleted"), "1-a  (deleted)")
	expectText(t, runOnNode(t, hub, 0, "export", "winners"), `"data":"aGk="`, `"side":"c"`, "order-2499")

	// An edited export updates the database that it came from, once.
	edited := writeTemporaryFile(t, strings.ReplaceAll(winners, "1.50", "2.50"))
	runOnNode(t, hub, 0, "import", database, edited)
	expectText(t, runOnNode(t, hub, 0, "get", database, "order-2499"), `"_rev": "2-`, "2.50")
	expectText(t, runOnNode(t, hub, 4, "import", database, edited), "2500 documents were refused")
}

func TestUnrelatedVariablesDoNotFailAClientCommand(t *testing.T) {
	t.Parallel()
	command := clustertest.NewCommand(t, "status", "--config", startHub(t).ConfigPath())
	command.Env = append(command.Env, "COPPICE_DATA_DIR=x", "COPPICE_ADMIN_TOKEN=x", "COPPICE_LINK_TOKEN=x", "COPPICE_HTTP_MAX_CONNECTIONS=x")
	output, err := command.CombinedOutput()
	require.NoError(t, err)
	expectText(t, string(output), "warning", "COPPICE_DATA_DIR", database)
}
