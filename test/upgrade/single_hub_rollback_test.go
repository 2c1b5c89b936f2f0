//go:build upgrade

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// beforeRollbackScript leaves a stopped, upgraded hub with a write and a deletion that its backup lacks.
const beforeRollbackScript = `
trap 'kill $(jobs -p); wait' EXIT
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
kill $! && wait
`

const afterRollbackScript = `
kill $(jobs -p) && wait
unset COPPICE_ADMIN_PASSWORD
start_hub coppice-earlier
coppice export orders --data data
`

// The test runs the commands of docs/upgrading.md as they are written.
func TestSingleHubRollsBack(t *testing.T) {
	skipUnlessReleaseSyncs(t)
	t.Parallel()
	page, err := os.ReadFile("../../docs/upgrading.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)### A single hub.*?```sh\n(.*?)```").FindSubmatch(page)
	if match == nil {
		t.Fatal("docs/upgrading.md has no commands for a single hub")
	}
	directory := t.TempDir()
	require.NoError(t, os.Symlink(currentBinary, filepath.Join(directory, "coppice")))
	require.NoError(t, os.Symlink(releaseBinary, filepath.Join(directory, "coppice-earlier")))
	command := exec.Command("bash", "-ec", beforeRollbackScript+string(match[1])+afterRollbackScript)
	command.Dir, command.Env = directory, append(os.Environ(), "PATH="+directory+string(filepath.ListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("the rollback failed: %v\n%s", err, output)
	}
	for text, isExpected := range map[string]bool{
		`"doc_write_failures":0`: true, `"from-backup"`: true, `"written-after-upgrade"`: true, `"deleted-after-upgrade"`: false,
	} {
		if strings.Contains(string(output), text) != isExpected {
			t.Errorf("the output contains %s: %t, expected %t\n%s", text, !isExpected, isExpected, output)
		}
	}
}
