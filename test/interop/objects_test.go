package interop

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

const (
	photoDatabase = "photos"
	photoBytes    = 300_000
)

var photoNodeCount atomic.Int64

// startHub starts a hub with a database. The zero storage selects the data directory.
func startHub(t testing.TB, storage config.ObjectStorage, peers ...*cluster.Node) *cluster.Node {
	t.Helper()
	return startNode(t, fmt.Sprint("photo-hub-", photoNodeCount.Add(1)), "hub", func(n *cluster.Node) {
		n.Config.ObjectStorage, n.Config.Links = storage, []config.Link{{Database: photoDatabase, Peers: cluster.ListAdminURLs(peers...)}}
	})
}

func startPhotoTablet(t testing.TB, upstream *cluster.Node) *cluster.Node {
	t.Helper()
	return startNode(t, fmt.Sprint("photo-tablet-", photoNodeCount.Add(1)), "tablet", func(n *cluster.Node) {
		n.Config.Links = []config.Link{{Database: photoDatabase, Upstreams: cluster.ListAdminURLs(upstream), Manual: true}}
	})
}

// generatePhoto returns content that depends on id.
func generatePhoto(id string, length int) []byte {
	return append([]byte(id), generateBytes(1, length)...)[:length]
}

func putPhoto(ctx context.Context, n *cluster.Node, id string, content []byte) error {
	response, err := n.Client().Do(ctx, http.MethodPut, client.JoinPath(photoDatabase, id, "photo"), "image/jpeg", bytes.NewReader(content))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func checkPhoto(ctx context.Context, n *cluster.Node, id string, expected []byte) error {
	response, err := n.Client().Do(ctx, http.MethodGet, client.JoinPath(photoDatabase, id, "photo"), "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s returns %d wrong bytes for %s", n.Name, len(actual), id)
	}
	return err
}

func putPhotos(t testing.TB, n *cluster.Node, ids ...string) {
	t.Helper()
	for _, id := range ids {
		require.NoError(t, putPhoto(t.Context(), n, id, generatePhoto(id, photoBytes)))
	}
}

func requirePhotos(t testing.TB, n *cluster.Node, ids ...string) {
	t.Helper()
	for _, id := range ids {
		require.NoError(t, checkPhoto(t.Context(), n, id, generatePhoto(id, photoBytes)))
	}
}

// runCommand runs the command line with the configuration of n, and returns its output and exit code.
func runCommand(t testing.TB, n *cluster.Node, arguments ...string) (string, int) {
	t.Helper()
	command := exec.CommandContext(t.Context(), coppiceBinary, append(arguments, "--config", n.ConfigPath())...)
	output, err := command.CombinedOutput()
	if !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return string(output), command.ProcessState.ExitCode()
}

func requireCommand(t testing.TB, n *cluster.Node, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	if output, exitCode := runCommand(t, n, arguments...); exitCode != expectedExitCode || !strings.Contains(output, expectedText) {
		t.Fatalf("coppice %v exited with %d and printed %q, expected %d and %q", arguments, exitCode, output, expectedExitCode, expectedText)
	}
}

func deleteAndCompact(t testing.TB, n *cluster.Node, id string) {
	t.Helper()
	winner, err := n.Client().GetWinner(t.Context(), photoDatabase, id)
	require.NoError(t, err)
	_, err = n.Client().DeleteDocument(t.Context(), photoDatabase, id, winner.Revision)
	require.NoError(t, err)
	requireCommand(t, n, 0, "Compacted", "compact", photoDatabase)
}

// restoreHub starts a hub without links from a backup. It overrides the wait for the peer that the backup may list as a witness.
func restoreHub(t testing.TB, storage config.ObjectStorage, backupPath string) *cluster.Node {
	t.Helper()
	n := launchNode(t, fmt.Sprint("photo-hub-", photoNodeCount.Add(1)), "hub", func(n *cluster.Node) {
		n.Config.ObjectStorage = storage
		require.NoError(t, n.Config.WriteFile(n.ConfigPath()))
		requireCommand(t, n, 0, "Restored", "restore", backupPath)
	})
	waitUntil(t, func() error { return n.Client().DoJSON(t.Context(), http.MethodGet, "/_status", nil, nil) })
	requireCommand(t, n, 0, "", "override-recovery", photoDatabase)
	require.NoError(t, n.WaitUntilReady(t.Context()))
	return n
}

func measureBlobFiles(t testing.TB, n *cluster.Node) (totalBytes int64) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(filepath.Join(n.Config.Data, "blobs"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
		return err
	}))
	return totalBytes
}

func TestAttachmentStorage(t *testing.T) {
	t.Parallel()
	server := startSeaweedFS(t)
	t.Run("directory", func(t *testing.T) { testAttachmentBackEnd(t, config.ObjectStorage{}) })
	t.Run("SeaweedFS", func(t *testing.T) { testAttachmentBackEnd(t, server.buildSettings("suite")) })
	t.Run("migration", func(t *testing.T) { testMigration(t, server) })
	t.Run("holds", func(t *testing.T) { testHolds(t, server) })
	t.Run("wrong settings", func(t *testing.T) { testWrongSettings(t, server) })
	t.Run("kill under load", func(t *testing.T) { testKillUnderLoad(t, server) })
}

// testAttachmentBackEnd holds what must not depend on the back end.
func testAttachmentBackEnd(t *testing.T, storage config.ObjectStorage) {
	ctx, hub := t.Context(), startHub(t, storage)
	lengths := []int{0, 1, 64 << 10, 64<<10 + 1, 9 << 20}
	for _, length := range lengths {
		id := fmt.Sprint("length-", length)
		require.NoError(t, putPhoto(ctx, hub, id, generatePhoto(id, length)))
	}
	putPhotos(t, hub, "kept", "deleted")
	require.NoError(t, putPhoto(ctx, hub, "duplicate", generatePhoto("kept", photoBytes)))
	require.NoError(t, hub.Restart(ctx))

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, hub.AdminURL()+client.JoinPath(photoDatabase, "kept", "photo"), nil)
	require.NoError(t, err)
	request.Header.Set("Range", "bytes=131000-140000")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if actual, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(actual, generatePhoto("kept", photoBytes)[131000:140001]) {
		t.Fatalf("a range has %d bytes and the error %v, expected its 9001 bytes", len(actual), err)
	}

	tablet := startPhotoTablet(t, hub)
	require.NoError(t, tablet.Client().Sync(ctx, photoDatabase))
	putPhotos(t, tablet, "uploaded")
	require.NoError(t, tablet.Client().Sync(ctx, photoDatabase))

	// The peer shares the bucket, and must keep what the first hub frees while they are apart.
	peer := startHub(t, storage, hub)
	waitUntil(t, func() error { return checkPhoto(ctx, peer, "deleted", generatePhoto("deleted", photoBytes)) })
	require.NoError(t, peer.Client().Sync(ctx, photoDatabase))
	require.NoError(t, peer.Client().SetOnline(ctx, false))
	backupPath := filepath.Join(t.TempDir(), "hub.backup")
	requireCommand(t, hub, 0, "Wrote", "backup", backupPath)
	deleteAndCompact(t, hub, "deleted")
	deleteAndCompact(t, hub, "duplicate")

	restored := restoreHub(t, storage, backupPath)
	for _, n := range []*cluster.Node{hub, tablet, peer, restored} {
		requirePhotos(t, n, "kept", "uploaded")
		for _, length := range lengths {
			id := fmt.Sprint("length-", length)
			require.NoError(t, checkPhoto(ctx, n, id, generatePhoto(id, length)))
		}
		expectedText := "7 attachments: 0 problems"
		if n != hub {
			requirePhotos(t, n, "deleted")
			expectedText = "8 attachments: 0 problems"
		}
		if actual := measureBlobFiles(t, n); (actual < photoBytes) != (n.Config.ObjectStorage.Endpoint != "") {
			t.Errorf("%s has %d bytes of attachment files with the endpoint %q", n.Name, actual, n.Config.ObjectStorage.Endpoint)
		}
		require.NoError(t, n.Kill())
		requireCommand(t, n, 0, expectedText, "check")
	}
}

func testMigration(t *testing.T, server *seaweedFS) {
	hub := startHub(t, config.ObjectStorage{})
	putPhotos(t, hub, "a", "b", "c")
	requireCommand(t, hub, 2, "no object_storage section", "objects", "migrate")
	hub.Config.ObjectStorage = server.buildSettings("migration")
	require.NoError(t, hub.Restart(t.Context()))
	requirePhotos(t, hub, "a", "b", "c")
	requireCommand(t, hub, 0, "Moved 3 attachments", "objects", "migrate")
	requireCommand(t, hub, 0, "Moved 0 attachments", "objects", "migrate")
	requirePhotos(t, hub, "a", "b", "c")
	if actual := measureBlobFiles(t, hub); actual > 1000 {
		t.Errorf("%d bytes of attachment files remain, expected only references", actual)
	}

	require.NoError(t, hub.Stop(t.Context()))
	requireCommand(t, hub, 0, "3 attachments: 0 problems", "check")
	objects := server.newClient(t, "migration")
	require.NoError(t, objects.DeleteObject(t.Context(), server.listObjects(t, "migration")[0]))
	requireCommand(t, hub, 7, "the bucket has no object", "check")
}

func testHolds(t *testing.T, server *seaweedFS) {
	requireObjectCount := func(expected int) {
		t.Helper()
		if names := server.listObjects(t, "holds"); len(names) != expected {
			t.Fatalf("the bucket has the objects %q, expected %d", names, expected)
		}
	}
	hub, backupPath := startHub(t, server.buildSettings("holds")), filepath.Join(t.TempDir(), "hub.backup")
	putPhotos(t, hub, "a", "b")
	requireCommand(t, hub, 0, "coppice objects release backup-", "backup", "--object-references", backupPath)
	if info, err := os.Stat(backupPath); err != nil || info.Size() > photoBytes/10 {
		t.Fatalf("backup: %+v, error %v; expected a small file", info, err)
	}
	backupHold, _ := runCommand(t, hub, "objects", "holds")
	putPhotos(t, hub, "after-backup")
	deleteAndCompact(t, hub, "after-backup")
	deleteAndCompact(t, hub, "a")
	requireObjectCount(3)   // No backup holds the removals.
	time.Sleep(time.Second) // A removal is dated to the second.
	requireCommand(t, hub, 0, "Wrote", "backup", backupPath+".later")
	requireCommand(t, hub, 0, "Compacted", "compact", photoDatabase)
	requireObjectCount(2)

	restored := restoreHub(t, server.buildSettings("holds"), backupPath)
	deleteAndCompact(t, restored, "b")
	requireCommand(t, hub, 0, "", "objects", "release", strings.TrimSpace(backupHold))
	requireCommand(t, hub, 0, "Compacted", "compact", photoDatabase)
	requirePhotos(t, restored, "a")
	requirePhotos(t, hub, "b")

	require.NoError(t, restored.Kill())
	nodeHold, _ := runCommand(t, hub, "objects", "holds")
	requireCommand(t, hub, 0, "", "objects", "release", strings.TrimSpace(nodeHold))
	requireCommand(t, hub, 0, "Compacted", "compact", photoDatabase)
	requireObjectCount(1)
	requirePhotos(t, hub, "b")
}

func testWrongSettings(t *testing.T, server *seaweedFS) {
	hub := startHub(t, server.buildSettings("settings"))
	putPhotos(t, hub, "a")
	for _, change := range []func(*config.ObjectStorage){
		func(o *config.ObjectStorage) { o.SecretKey = "wrong" },
		func(o *config.ObjectStorage) { o.Bucket = "absent" },
		func(o *config.ObjectStorage) { o.Prefix = "other" },
		func(o *config.ObjectStorage) { *o = config.ObjectStorage{} },
	} {
		hub.Config.ObjectStorage = server.buildSettings("settings")
		change(&hub.Config.ObjectStorage)
		require.NoError(t, hub.Restart(t.Context()))
		if err := checkPhoto(t.Context(), hub, "a", nil); remote.GetStatusCode(err) < http.StatusInternalServerError {
			t.Errorf("read with %+v: error %v, expected a server error", hub.Config.ObjectStorage, err)
		}
	}
	hub.Config.ObjectStorage = server.buildSettings("settings")
	require.NoError(t, hub.Restart(t.Context()))
	requirePhotos(t, hub, "a")
}

// testKillUnderLoad requires every acknowledged photo on both hubs, and that documents sync during the outage.
func testKillUnderLoad(t *testing.T, server *seaweedFS) {
	ctx, hub := t.Context(), startHub(t, server.buildSettings("kill"))
	peer, tablet := startHub(t, server.buildSettings("kill"), hub), startPhotoTablet(t, hub)
	require.NoError(t, tablet.Client().Sync(ctx, photoDatabase))
	var acknowledgedIDs sync.Map
	var attemptCount, acknowledgedCount, acknowledgedLimit atomic.Int64
	runWriters := func(limit int64) (wait func()) {
		var writers sync.WaitGroup
		acknowledgedLimit.Store(limit)
		for range 8 {
			writers.Go(func() {
				for acknowledgedCount.Load() < acknowledgedLimit.Load() {
					id := fmt.Sprint("load-", attemptCount.Add(1))
					// A hub that refuses a body may close the connection before the client has read the status.
					if err := putPhoto(ctx, hub, id, generatePhoto(id, photoBytes)); err != nil {
						if status := remote.GetStatusCode(err); status != 0 && status != http.StatusServiceUnavailable {
							t.Errorf("write %s: %v, expected 503", id, err)
						}
						return
					}
					acknowledgedIDs.Store(id, true)
					acknowledgedCount.Add(1)
				}
			})
		}
		return writers.Wait
	}
	waitForWriters := runWriters(1 << 20)
	require.WaitUntil(t, "40 photos are acknowledged", func() bool { return acknowledgedCount.Load() >= 40 })
	server.kill()
	waitForWriters()

	putPhotos(t, tablet, "offline-photo")
	_, err := tablet.Client().PutDocument(ctx, photoDatabase, "offline-text", "", object{"status": "done"})
	require.NoError(t, err)
	if err := tablet.Client().Sync(ctx, photoDatabase); err == nil || !strings.Contains(err.Error(), "object store is unavailable") {
		t.Fatalf("sync during the outage: error %v, expected one that names the object store", err)
	}
	waitUntil(t, func() error { _, err := peer.Client().GetWinner(ctx, photoDatabase, "offline-text"); return err })
	if _, err := hub.Client().GetWinner(ctx, photoDatabase, "offline-photo"); remote.GetStatusCode(err) != http.StatusNotFound {
		t.Fatalf("read of a document whose photo is not stored: error %v, expected 404", err)
	}
	requireCommand(t, hub, 0, "object store is unavailable", "status")

	server.start(t)
	waitUntil(t, func() error {
		return cmp.Or(tablet.Client().Sync(ctx, photoDatabase), peer.Client().Sync(ctx, photoDatabase))
	})
	runWriters(acknowledgedCount.Load() + 10)()
	acknowledgedIDs.Store("offline-photo", true)
	acknowledgedIDs.Range(func(key, _ any) bool {
		id := key.(string)
		requirePhotos(t, hub, id)
		waitUntil(t, func() error { return checkPhoto(ctx, peer, id, generatePhoto(id, photoBytes)) })
		return true
	})
}

// BenchmarkAttachmentStorage writes and reads photos of 3 MB over HTTP. -cpu sets the number of clients.
func BenchmarkAttachmentStorage(b *testing.B) {
	const length = 3_000_000
	server, content := startSeaweedFS(b), generateBytes(1, length)
	var photoCount atomic.Int64
	for _, backEnd := range []struct {
		name    string
		storage config.ObjectStorage
	}{{"directory", config.ObjectStorage{}}, {"SeaweedFS", server.buildSettings("benchmark")}} {
		hub := startHub(b, backEnd.storage)
		buildPhoto := func(id string) []byte { return append([]byte(id), content...)[:length] }
		require.NoError(b, putPhoto(b.Context(), hub, "read", content))
		for name, operation := range map[string]func(context.Context) error{
			"write": func(ctx context.Context) error {
				id := fmt.Sprint("photo-", photoCount.Add(1))
				return putPhoto(ctx, hub, id, buildPhoto(id))
			},
			"read": func(ctx context.Context) error { return checkPhoto(ctx, hub, "read", content) },
		} {
			b.Run(backEnd.name+"/"+name, func(b *testing.B) {
				b.SetBytes(length)
				b.RunParallel(func(iterations *testing.PB) {
					for iterations.Next() {
						if err := operation(b.Context()); err != nil {
							b.Error(err)
						}
					}
				})
			})
		}
	}
}
