//go:build upgrade

package upgrade

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/version"
	"github.com/portmere/coppice/test/require"
)

func runCommand(binary string, n *cluster.Node, arguments ...string) (string, error) {
	output, err := exec.Command(binary, append(arguments, "--config", n.ConfigPath())...).CombinedOutput()
	return string(output), err
}

func (f *fleet) requireCommand(binary string, n *cluster.Node, arguments ...string) {
	f.t.Helper()
	if output, err := runCommand(binary, n, arguments...); err != nil {
		f.t.Fatalf("coppice %v on %s: %v\n%s", arguments, n.Name, err, output)
	}
}

func TestResolveOnTheReleaseLosesNoAttachment(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t)
	hub := f.getNode("hub-1")
	f.sendRequest(hub, http.MethodPost, "/"+database+"/_bulk_docs", []byte(`{"new_edits":false,"docs":[
		{"_id":"order","_rev":"1-a","_attachments":{"plan":{"data":"aGk="}}},
		{"_id":"order","_rev":"1-b","_attachments":{"plan":{"data":"aGk="},"site":{"data":"aG8="}}}]}`), nil)
	output, err := runCommand(currentBinary, hub, "resolve", database, "order", "--keep", "1-a", "--discard-all", "--url", hub.URL())
	if *releaseVersion != version.First {
		require.NoError(t, err)
	} else if err == nil || !strings.Contains(output, "discard_attachments") {
		t.Errorf("resolve = %v, %q; expected a refusal of discard_attachments", err, output)
	}
	f.sendRequest(hub, http.MethodGet, "/"+database+"/order/site", nil, nil)
}

func TestCommandReportsMigrationAndNodeRollsBack(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.upgradeServers()
	tablet, backupPath := f.getNode("tablet-1"), filepath.Join(t.TempDir(), "backup")
	_, err := runCommand(releaseBinary, tablet, "backup", backupPath)
	require.NoError(t, err)
	f.writeEveryKind(tablet, "after-backup")
	require.NoError(t, tablet.Stop(t.Context()))
	for _, expectsReport := range []bool{true, false} {
		output, err := runCommand(currentBinary, tablet, "sync", database)
		if err != nil || strings.Contains(output, "migrated") != expectsReport {
			t.Fatalf("sync = %v, %q, expected only the first run to report a migration", err, output)
		}
	}
	require.NoError(t, os.RemoveAll(tablet.Config.Data))
	_, err = runCommand(releaseBinary, tablet, "restore", backupPath)
	require.NoError(t, err)
	require.NoError(t, tablet.Start(t.Context()))
	f.waitUntilConverged()
}
