//go:build upgrade

package upgrade

import (
	"os/exec"
	"strings"
	"testing"
)

// oldBackupScript takes the earlier and the current binary.
const oldBackupScript = `
"$1" serve --data data --listen 127.0.0.1:0 --database orders 2> hub.log &
trap 'kill $(jobs -p); wait' EXIT
"$1" status --data data --wait 30s
"$1" backup hub.backup --data data
"$2" restore hub.backup --data recent
touch -t 202001021200 hub.backup
"$2" restore hub.backup --data old
`

func TestOldBackupOfTheReleaseRaisesTheAlarm(t *testing.T) {
	if isSyncingRelease() {
		t.Skip("only a backup before 0.4.0 is dated by its modification time")
	}
	t.Parallel()
	command := exec.Command("bash", "-ec", oldBackupScript, "bash", releaseBinary, currentBinary)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	const finding = "the only hub has returned to its state of "
	if err != nil || strings.Count(string(output), finding) != 1 || !strings.Contains(string(output), finding+"2020-01") {
		t.Errorf("the script has the error %v, expected none and one alarm, for the old file:\n%s", err, output)
	}
}
