package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// addStallableHub starts a hub whose fsyncs block while isStalled is set. Its test must run in real time:
// a bubble deadlocks if an fsync blocks while it holds a contended mutex.
func (f *fleet) addStallableHub(name string) (m *member, isStalled *atomic.Bool) {
	m, isStalled = &member{fleet: f, name: name}, new(atomic.Bool)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for isStalled.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}))
	var err error
	m.Node, err = node.Open(node.Options{Store: store.Options{Directory: "data", FS: disk}})
	require.NoError(f.t, err)
	_, err = m.EnsureDatabase(databaseName, 0)
	require.NoError(f.t, err)
	f.members[name] = m
	f.t.Cleanup(func() { isStalled.Store(false) })
	return m, isStalled
}

func TestAttachmentWriteEndsOnStalledDisk(t *testing.T) {
	hub, isStalled := newFleet(t).addStallableHub("hub")
	database := hub.getDatabase()
	isStalled.Store(true)
	result := make(chan error, 1)
	go func() {
		_, _, err := database.PutBlob(strings.NewReader("photo"))
		result <- err
	}()
	require.WaitUntil(t, "PutBlob returns", func() bool { return len(result) > 0 })
	require.ErrorIs(t, <-result, store.ErrStalled)
	require.ErrorIs(t, hub.CheckUp(), store.ErrStalled)
	isStalled.Store(false)
	require.WaitUntil(t, "the store has reopened", func() bool { return hub.CheckUp() == nil })
}

func TestClientLeavesServerWithStalledDisk(t *testing.T) {
	f := newFleet(t)
	stalled, isStalled := f.addStallableHub("stalled")
	healthy := f.add("healthy", node.RoleHub, node.Link{})
	tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("stalled", "healthy"), Channels: []string{"a"}})
	tablet.edit("before", "a")
	require.WaitUntil(t, "the tablet has uploaded", func() bool { return tablet.getStatus().CaughtUp })
	acknowledgedCount := stalled.getDatabase().Info().DocumentCount

	isStalled.Store(true)
	tablet.edit("during", "a")
	_, err := stalled.getHandle().Write([]store.Edit{{ID: "local", Body: []byte("{}")}})
	require.ErrorIs(t, err, store.ErrUnavailable)
	require.WaitUntil(t, "the next upstream has the edit", func() bool { return healthy.listLeaves("during") != nil })
	if _, err := stalled.Store().Database(databaseName); err == nil || !strings.Contains(err.Error(), "the disk has not answered") {
		t.Errorf("Database() = %v, expected an error that names the stall", err)
	}

	require.ErrorIs(t, stalled.CheckUp(), store.ErrUnavailable)

	isStalled.Store(false)
	require.WaitUntil(t, "the store has reopened", func() bool {
		database, err := stalled.Store().Database(databaseName)
		return err == nil && database.Info().DocumentCount >= acknowledgedCount
	})
	stalled.edit("after", "a")
	require.NoError(t, stalled.CheckUp())
}
