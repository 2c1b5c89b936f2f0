package format

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// listFixturesWithBackups returns the fixtures of format 4 and later, which also have the documents of writeRoutingHistory.
func listFixturesWithBackups(t *testing.T) (directories []string) {
	t.Helper()
	paths, err := filepath.Glob("testdata/version-*/hub.backup")
	if err != nil || len(paths) == 0 {
		t.Fatalf("backups = %v, %v; expected some", paths, err)
	}
	for _, path := range paths {
		directories = append(directories, filepath.Dir(path))
	}
	return directories
}

func runCommand(t *testing.T, n *cluster.Node, arguments ...string) {
	t.Helper()
	command := clustertest.NewCommand(t, append(arguments, "--data", n.Config.Data)...)
	command.Env = append(command.Env, "COPPICE_ADMIN_PASSWORD="+adminPassword)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("coppice %v on %s: %v\n%s", arguments, n.Name, err, output)
	}
}

func TestPendingSyncHasTheResultOfTheRelease(t *testing.T) {
	for _, directory := range listFixturesWithBackups(t) {
		hub, tablet := copyFixture(t, directory)
		resumeSync(t, directory, hub, tablet)
		checkSyncedResponses(t, directory, hub, tablet)
	}
}

func TestBackupsRestoreWhole(t *testing.T) {
	for _, directory := range listFixturesWithBackups(t) {
		hub, tablet := addNodes(t)
		linkTablet(tablet, hub)
		for _, n := range []*cluster.Node{hub, tablet} {
			runCommand(t, n, "restore", filepath.Join(directory, n.Name+".backup"))
			require.NoError(t, n.Start(t.Context()))
		}
		syncTablet(t, tablet)
		checkSyncedResponses(t, directory, hub, tablet)
	}
}

// Up to format 5, the only hub let tablets drop their edits after 30 days, whether a backup held them or not.
func TestOldBackupRaisesTheAlarmUpToFormat5(t *testing.T) {
	for name, expectsAlarm := range map[string]bool{"version-4": true, "version-5": true, "version-6": false} {
		bubbletest.Run(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)))
			archive, err := os.Open(filepath.Join("testdata", name, "hub.backup"))
			require.NoError(t, err)
			defer archive.Close()
			options := store.Options{Directory: t.TempDir()}
			require.NoError(t, store.Restore(archive, options))
			s, err := store.Open(options)
			require.NoError(t, err)
			if damage := s.Damage(); (damage != nil) != expectsAlarm {
				t.Errorf("damage after the restore of %s = %v, expected an alarm: %t", name, damage, expectsAlarm)
			}
			require.NoError(t, s.Close())
		})
	}
}

// checkSyncedResponses follows the first sync of a fixture.
func checkSyncedResponses(t *testing.T, fixtureDirectory string, hub, tablet *cluster.Node) {
	t.Helper()
	syncTablet(t, tablet)
	for _, n := range []*cluster.Node{hub, tablet} {
		checkResponses(t, n, filepath.Join(fixtureDirectory, n.Name+"-synced.json"))
	}
}
