package node_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestContinuousReplicationIsSuspendedInCopiedDirectory(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		original, restored, copied := t.TempDir(), t.TempDir(), t.TempDir()
		request := adhoc.Request{Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: "target"}, Continuous: true, CreateTarget: true}
		hub := &member{fleet: newFleet(t)}
		defer hub.stop()
		openDirectory := func(directory string) {
			hub.stop()
			var err error
			hub.Node, err = node.Open(node.Options{Store: store.Options{Directory: directory}})
			require.NoError(t, err)
		}
		requireRunning := func(expected bool, id string) {
			t.Helper()
			hub.edit(id, "a")
			waitUntilQuiescent()
			target, err := hub.Store().Database("target")
			require.NoError(t, err)
			isReplicated := target.WithAccess(store.FullAccess).View(id, func(*store.Document) error { return nil }) == nil
			if tasks := hub.Tasks(); isReplicated != expected || len(tasks) != 1 || strings.Contains(tasks[0].Error, "suspended") == expected {
				t.Fatalf("%q is replicated: %v, expected %v; tasks: %+v", id, isReplicated, expected, tasks)
			}
		}
		openDirectory(original)
		_, createError := hub.EnsureDatabase(databaseName, 0)
		_, err := hub.Replications().Run(t.Context(), request)
		var backup bytes.Buffer
		require.NoError(t, errors.Join(createError, err, hub.Store().Backup(t.Context(), &backup)))
		hub.stop()
		require.NoError(t, errors.Join(store.Restore(&backup, store.Options{Directory: restored}), os.CopyFS(copied, os.DirFS(original))))

		openDirectory(original)
		requireRunning(true, "after-restart")

		openDirectory(restored)
		requireRunning(false, "after-restore")
		openDirectory(restored)
		requireRunning(false, "after-restart")
		_, err = hub.Replications().Run(t.Context(), request)
		require.NoError(t, err)
		requireRunning(true, "after-request")
		openDirectory(restored)
		requireRunning(true, "after-second-restart")

		openDirectory(copied)
		requireRunning(false, "after-copy")
		require.NoError(t, hub.Replications().Cancel(request.ID()))
		openDirectory(copied)
		if len(hub.Tasks()) != 0 {
			t.Errorf("tasks after the cancellation are %+v, expected none", hub.Tasks())
		}
	})
}
