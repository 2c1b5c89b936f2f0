package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// photoWriter creates numbered documents with one attachment each, one after another.
type photoWriter struct {
	name              string
	photos            [][]byte
	acknowledgedCount atomic.Int64
}

func (w *photoWriter) formatID(index int) string { return fmt.Sprintf("%s-%d", w.name, index) }

func (w *photoWriter) writeUntilDone(ctx context.Context, done <-chan struct{}, n *cluster.Node) error {
	for index := 0; ; index++ {
		select {
		case <-done:
			return nil
		default:
		}
		photo := bytes.Repeat([]byte(rand.Text()), 400)
		body := map[string]any{"_attachments": map[string]any{"photo": map[string]any{"data": photo}}}
		if _, err := n.Client().PutDocument(ctx, database, w.formatID(index), "", body); err != nil {
			return err
		}
		w.photos = append(w.photos, photo)
		w.acknowledgedCount.Add(1)
	}
}

// countStoredPrefix verifies that n holds a prefix of the writer's documents, whole, and returns its length.
func (w *photoWriter) countStoredPrefix(t *testing.T, n *cluster.Node) (count int) {
	t.Helper()
	for index, expected := range w.photos {
		_, err := n.Client().GetWinner(t.Context(), database, w.formatID(index))
		if remote.GetStatusCode(err) == http.StatusNotFound {
			continue
		}
		response, err := n.Client().Do(t.Context(), http.MethodGet, client.JoinPath(database, w.formatID(index), "photo"), "", nil)
		require.NoError(t, err)
		photo, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !bytes.Equal(photo, expected) || index != count {
			t.Fatalf("%s on %s: read error %v, %d of %d bytes, after %d earlier documents", w.formatID(index), n.Name, err, len(photo), len(expected), count)
		}
		count++
	}
	return count
}

func TestBackupUnderLoadAndRestore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, fleet := addFleet(t, 2, 0, 0)
	hub, peer := fleet.Hubs[0], fleet.Hubs[1]
	require.NoError(t, c.Start(ctx))

	var group errgroup.Group
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	writers := []*photoWriter{{name: "a"}, {name: "b"}, {name: "c"}, {name: "d"}}
	for _, w := range writers {
		group.Go(func() error { return w.writeUntilDone(ctx, loadContext.Done(), hub) })
	}
	waitForWrites := func() (counts []int64) {
		for _, w := range writers {
			target := w.acknowledgedCount.Load() + 20
			clustertest.WaitUntil(t, func() error {
				if count := w.acknowledgedCount.Load(); count < target {
					return fmt.Errorf("writer %s has written %d documents, expected %d", w.name, count, target)
				}
				return nil
			})
			counts = append(counts, target)
		}
		return counts
	}
	countsBeforeBackup := waitForWrites()
	backupPath := filepath.Join(t.TempDir(), "hub.backup")
	require.NoError(t, hub.Client().DoJSON(ctx, http.MethodPost, "/orders/_compact", nil, nil))
	runOnNode(t, hub, 0, "backup", backupPath)
	waitForWrites()
	stopLoad()
	require.NoError(t, group.Wait())
	require.NoError(t, hub.Client().Sync(ctx, database))
	require.NoError(t, hub.Kill())
	require.NoError(t, peer.Kill())

	runOnNode(t, hub, 2, "restore", backupPath) // the directory is not empty
	require.NoError(t, os.RemoveAll(hub.Config.Data))
	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	runOnNode(t, hub, 7, "restore", writeTemporaryFile(t, string(backup[:len(backup)/2])))
	runOnNode(t, hub, 0, "restore", backupPath)
	expectText(t, runOnNode(t, hub, 0, "check"), "0 problems")

	// While its peer is down, the restored hub refuses clients until the operator overrides that.
	require.NoError(t, hub.Launch())
	clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(ctx, http.MethodGet, "/", nil, nil) })
	expectText(t, runOnNode(t, hub, 6, "get", database, "a-0"), "catching up")
	expectText(t, runOnNode(t, hub, 0, "status"), "not ready")
	runOnNode(t, hub, 0, "override-recovery", database)
	for index, w := range writers {
		if count := w.countStoredPrefix(t, hub); int64(count) < countsBeforeBackup[index] || count == len(w.photos) {
			t.Errorf("the backup holds %d documents of writer %s, expected from %d to %d", count, w.name, countsBeforeBackup[index], len(w.photos)-1)
		}
	}

	// With its peer up, its first answer already includes what the backup lacks.
	require.NoError(t, hub.Kill())
	require.NoError(t, os.RemoveAll(hub.Config.Data))
	runOnNode(t, hub, 0, "restore", backupPath)
	require.NoError(t, peer.Launch())
	require.NoError(t, hub.Start(ctx))
	for _, w := range writers {
		_, err := hub.Client().GetWinner(ctx, database, w.formatID(len(w.photos)-1))
		require.NoError(t, err)
	}
	for _, w := range writers {
		if count := w.countStoredPrefix(t, hub); count != len(w.photos) {
			t.Errorf("the recovered hub holds %d documents of writer %s, expected %d", count, w.name, len(w.photos))
		}
	}
}
