package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/server/address"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func readFiles(t *testing.T, directory string) map[string]string {
	contentByPath := make(map[string]string)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			contentByPath[path] = string(content)
		}
		return err
	}))
	return contentByPath
}

func TestCommandsUseTheStoredRole(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	hub, depot := fleet.Hubs[0], fleet.Depots[0]
	backupPath, directory := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	runOnNode(t, depot, 0, "backup", backupPath)
	require.NoError(t, depot.Stop(t.Context()))
	runCLI(t, 0, "", "restore", backupPath, "--data", directory)

	_, stderr := runCLI(t, 2, "", "sync", database, "--data", directory, "--role", "tablet")
	expectText(t, stderr, "last served as a depot")
	_, err := coppice.Open(directory, database, coppice.Options{})
	require.ErrorIs(t, err, coppice.ErrInvalid)

	require.NoError(t, hub.Stop(t.Context()))
	runCLI(t, 6, "", "sync", database, "--data", directory)
	s, err := store.Open(store.Options{Directory: directory, Profile: store.ProfileDepot})
	require.NoError(t, err)
	credentials, err := s.Database(auth.DatabaseName)
	require.NoError(t, err)
	if !credentials.NeedsRecovery() {
		t.Error("a failed sync ended the recovery of the credentials")
	}
	require.NoError(t, s.Close())

	launchWithoutWitness(t, hub)
	runOnNode(t, hub, 0, "override-recovery", database)
	runCLI(t, 0, "", "sync", database, "--data", directory, "--name", "restored")
	clustertest.WaitUntil(t, func() error { return requireText(runOnNode(t, hub, 0, "devices", database), `(?m)^restored +depot`) })

	server := clustertest.NewCommand(t, "serve", "--data", directory, "--listen", "127.0.0.1:0")
	require.NoError(t, server.Start())
	stdout, _ := runCLI(t, 0, "", "status", "--data", directory, "--wait", "2m", "--json")
	expectText(t, stdout, `"auth":{"source":"orders"`) // Only a server has a source of revocations.
	directoryDescription, err := store.DescribeDirectory(store.Options{Directory: directory})
	require.NoError(t, errors.Join(err, node.CheckRole(directoryDescription, node.RoleDepot)))
	require.NoError(t, server.Process.Kill())
	_ = server.Wait() // It was killed.
}

func TestSyncRefusesToGuessTheRoleOfAnOlderServer(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{"version-1", "version-3-release"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("../format/testdata", fixture, "hub"))))
		before := readFiles(t, directory)
		_, stderr := runCLI(t, 2, "", "sync", database, "--data", directory)
		expectText(t, stderr, "--config or --role")
		if !maps.Equal(before, readFiles(t, directory)) {
			t.Errorf("the refused sync changed a directory of %s", fixture)
		}
	}
}

func TestRepairDoesNotChangeAnUndamagedDirectory(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	runOnNode(t, hub, 0, "put", database, "order", `{"_attachments":{"photo":{"data":"aGk="}}}`)
	require.NoError(t, hub.Kill())
	before := readFiles(t, hub.Config.Data)
	expectText(t, runOnNode(t, hub, 0, "repair"), "Found no damage")
	if !maps.Equal(before, readFiles(t, hub.Config.Data)) {
		t.Error("repair changed an undamaged directory")
	}
	runCLI(t, 3, "", "repair", "--data", filepath.Dir(writeTemporaryFile(t, "no store")))
}

func TestCommandsIgnoreTheURLOfAnotherNode(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	hub := fleet.Hubs[0]
	tablet, err := c.AddNode("tablet", "tablet")
	require.NoError(t, err)
	tablet.Config.Links = []config.Link{{Database: database, Upstreams: []string{hub.AdminURL()}, Manual: true}}
	require.NoError(t, tablet.Start(t.Context()))
	runOnNode(t, tablet, 0, "put", database, "unsent", "{}")
	require.NoError(t, tablet.Kill())
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(tablet.Config.Data, movedDirectory))
	require.NoError(t, tablet.Start(t.Context()))
	require.NoError(t, os.WriteFile(filepath.Join(movedDirectory, address.URLFileName), []byte(tablet.URL()), 0o600))

	expectText(t, runOnNode(t, tablet, 6, "put", database, "other", "{}", "--data", movedDirectory), "no node is running")
	expectText(t, runOnNode(t, tablet, 0, "sync", database, "--data", movedDirectory), "uploaded 1 ")
	runOnNode(t, hub, 0, "get", database, "unsent")
}

func requireText(text, pattern string) error {
	if !regexp.MustCompile(pattern).MatchString(text) {
		return fmt.Errorf("output does not match %q:\n%s", pattern, text)
	}
	return nil
}

func TestOpenRefusesTheDirectoryOfAnOlderServer(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{"version-1", "version-3-release"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("../format/testdata", fixture))))
		hubDirectory := filepath.Join(directory, "hub")
		before := readFiles(t, hubDirectory)
		_, err := coppice.Open(hubDirectory, database, coppice.Options{})
		require.ErrorIs(t, err, coppice.ErrInvalid)
		if !maps.Equal(before, readFiles(t, hubDirectory)) {
			t.Errorf("the refused Open changed a directory of %s", fixture)
		}
		db, err := coppice.Open(filepath.Join(directory, "tablet"), database, coppice.Options{})
		require.NoError(t, err)
		require.NoError(t, db.Close())
	}
}
