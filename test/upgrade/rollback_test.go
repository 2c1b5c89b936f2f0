//go:build upgrade

package upgrade

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// beforeRollbackScript leaves a stopped, upgraded hub with a write and a deletion that its backup lacks.
const beforeRollbackScript = `
start_hub() {
	"$1" serve --data data --listen 127.0.0.1:0 --database orders 2>> hub.log &
	"$1" status --data data --wait 30s
}
start_hub coppice-earlier
coppice put orders from-backup '{}' --data data
revision=$(coppice put orders deleted-after-upgrade '{}' --data data)
coppice-earlier backup hub.backup --data data
kill $! && wait
start_hub coppice
coppice put orders written-after-upgrade '{}' --data data
coppice delete orders deleted-after-upgrade --rev "$revision" --data data
coppice key rotate --data data
coppice key rotate --data data
token=$(coppice credential issue issued-after-upgrade --database orders --read '*' --data data)
kill $! && wait
`

const afterRollbackScript = `
kill $(jobs -p) && wait
unset COPPICE_ADMIN_PASSWORD
start_hub coppice-earlier
coppice export orders --data data
curl -sS -H "Authorization: Bearer $token" "$(cat data/server-url)/_session"
`

// readCommands returns the first shell block of docs/upgrading.md after precedingText.
func readCommands(t *testing.T, precedingText string) string {
	page, err := os.ReadFile("../../docs/upgrading.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)" + regexp.QuoteMeta(precedingText) + ".*?```sh\n(.*?)```").FindSubmatch(page)
	if match == nil {
		t.Fatalf("docs/upgrading.md has no commands after %q", precedingText)
	}
	return string(match[1])
}

// runRollbackCommands runs the commands of docs/upgrading.md for a hub in directory, as they are written, between two scripts.
func runRollbackCommands(t *testing.T, directory, beforeScript, afterScript string) []byte {
	binaryDirectory := t.TempDir()
	require.NoError(t, os.Symlink(currentBinary, filepath.Join(binaryDirectory, "coppice")))
	require.NoError(t, os.Symlink(releaseBinary, filepath.Join(binaryDirectory, "coppice-earlier")))
	command := exec.Command("bash", "-ec", "trap 'kill $(jobs -p); wait' EXIT\n"+beforeScript+readCommands(t, "### A hub\n")+afterScript)
	command.Dir, command.Env = directory, append(os.Environ(), "PATH="+binaryDirectory+string(filepath.ListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte(`"doc_write_failures":0`)) {
		t.Fatalf("the rollback in %s failed: %v\n%s", directory, err, output)
	}
	return output
}

// tablet-2 stays on the release, and is offline during the rollback.
func TestFleetRollsBack(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hubs, offlineTablet := f.nodes[:2], f.getNode("tablet-2")
	clients := []*cluster.Node{f.getNode("tablet-1"), f.getNode("depot-2"), f.getNode("depot-1")}
	getBackupPath := func(n *cluster.Node) string { return filepath.Join(filepath.Dir(n.Config.Data), "hub.backup") }
	f.runRound("release")
	revokedToken := f.issueToken(hubs[0], "revoked-after-the-backup")
	f.waitForTokenStatus(revokedToken, http.StatusOK)
	for _, n := range f.nodes {
		f.requireCommand(releaseBinary, n, "backup", getBackupPath(n))
	}
	f.upgradeNodes(f.nodes[:5], false)
	f.runRound("upgraded")
	f.sendRequest(hubs[0], http.MethodDelete, "/_credentials/revoked-after-the-backup", nil, nil)
	newToken := f.issueToken(hubs[0], "issued-after-the-backup")

	// The move holds against the longer branch of the former crew.
	fork := f.writeRevisions(hubs[0], true, newEdit("moved", ""))
	f.waitUntilConverged()
	f.setOnline(false)
	f.writeRevisions(clients[0], true, newEdit("moved", f.writeRevisions(clients[0], true, newEdit("moved", fork))))
	f.writeRevisions(hubs[0], true, revision{ID: "moved", Revision: fork, Channels: []string{otherChannel}})
	f.setOnline(true)
	require.NoError(t, offlineTablet.Client().SetOnline(t.Context(), false))
	f.writeEveryKind(offlineTablet, "rollback")

	for _, n := range clients {
		f.writeEveryKind(n, "rollback")
		require.NoError(t, n.Stop(t.Context()))
		f.requireCommand(currentBinary, n, "sync", database)
		require.NoError(t, os.RemoveAll(n.Config.Data))
		f.requireCommand(releaseBinary, n, "restore", getBackupPath(n))
		n.Binary = releaseBinary
		require.NoError(t, n.Launch())
	}
	for _, hub := range hubs {
		f.writeEveryKind(hub, "rollback")
		require.NoError(t, hub.Stop(t.Context()))
		runRollbackCommands(t, filepath.Dir(hub.Config.Data), "", "")
		hub.Binary = releaseBinary
		require.NoError(t, hub.Launch())
		f.waitForTokenStatusOn(hub, newToken, http.StatusOK)
	}
	require.NoError(t, offlineTablet.Client().SetOnline(t.Context(), true))
	for _, document := range f.expected {
		document.isVerified = false
	}
	f.waitUntilConverged()
	f.waitForTokenStatus(newToken, http.StatusOK)
	f.waitForTokenStatus(revokedToken, http.StatusUnauthorized)
	f.stopAndCheck()
}

func TestSingleHubRollsBack(t *testing.T) {
	skipUnlessReleaseSyncs(t)
	t.Parallel()
	// The temporary link also syncs the orders, so it could hide a fault of the commands before it.
	const checkCopyScript = `coppice export orders --data data > copied.jsonl
grep -q from-backup copied.jsonl
grep -q written-after-upgrade copied.jsonl
if grep -q deleted-after-upgrade copied.jsonl; then exit 1; fi
`
	output := runRollbackCommands(t, t.TempDir(), beforeRollbackScript, checkCopyScript+readCommands(t, "The only hub copies")+afterRollbackScript)
	for text, isExpected := range map[string]bool{
		`"from-backup"`: true, `"written-after-upgrade"`: true, `"deleted-after-upgrade"`: false, `"name":"issued-after-upgrade"`: true,
	} {
		if strings.Contains(string(output), text) != isExpected {
			t.Errorf("the output contains %s: %t, expected %t\n%s", text, !isExpected, isExpected, output)
		}
	}
}
