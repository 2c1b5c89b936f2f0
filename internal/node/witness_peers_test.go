package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// runWithHubMesh runs test with two hubs and with three. The depot uses the first, and all hold the document "first".
func runWithHubMesh(t *testing.T, test func(t *testing.T, hubs []*member, depot *member)) {
	for _, names := range [][]string{{"hub-1", "hub-2"}, {"hub-1", "hub-2", "hub-3"}} {
		t.Run(fmt.Sprint(len(names), " hubs"), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				var hubs []*member
				for index, name := range names {
					hubs = append(hubs, f.add(name, node.RoleHub, node.Link{Peers: append(buildURLs(names[:index]...), buildURLs(names[index+1:]...)...)}))
				}
				time.Sleep(time.Minute)
				depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs(names...), Channels: []string{"crew"}})
				hubs[0].edit("first", "crew")
				time.Sleep(time.Minute)
				test(t, hubs, depot)
			})
		})
	}
}

// requireFirstAnswer requires that each of hubs refuses id until it has it, and that all serve within timeout.
func requireFirstAnswer(t *testing.T, hubs []*member, id string, timeout time.Duration) {
	t.Helper()
	for startTime := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		var refusal error
		for _, hub := range hubs {
			if err := hub.readAsClient(id); errors.Is(err, node.ErrNotReady) {
				refusal = fmt.Errorf("%s: %w", hub.name, err)
			} else if err != nil {
				t.Fatalf("%s answers %v after %v, expected the document or ErrNotReady", hub.name, err, time.Since(startTime))
			}
		}
		if refusal == nil {
			return
		} else if time.Since(startTime) > timeout {
			require.NoError(t, refusal)
		}
	}
}

func restartTogether(hubs []*member, disks []*vfs.MemFS) {
	for _, hub := range hubs {
		hub.stop()
	}
	time.Sleep(time.Minute)
	for index, hub := range hubs {
		hub.restartFrom(disks[index])
	}
}

func copyDisks(members []*member) (disks []*vfs.MemFS) {
	for _, m := range members {
		disks = append(disks, m.copyDisk())
	}
	return disks
}

func TestHubsOnVolumeSnapshotsDoNotVouchForEachOther(t *testing.T) {
	runWithHubMesh(t, func(t *testing.T, hubs []*member, depot *member) {
		snapshots := copyDisks(hubs)
		depot.edit("order", "crew")
		waitUntilQuiescent()
		restartTogether(hubs, snapshots)
		requireFirstAnswer(t, hubs, "order", 2*witnessTimeout)
	})
}

func TestHubsOnBackupsDoNotVouchForEachOther(t *testing.T) {
	runWithHubMesh(t, func(t *testing.T, hubs []*member, depot *member) {
		var backups []*vfs.MemFS
		for _, hub := range hubs {
			backups = append(backups, hub.backUpToDisk())
		}
		depot.edit("order", "crew")
		waitUntilQuiescent()
		restartTogether(hubs, backups)
		requireFirstAnswer(t, hubs, "order", 30*time.Second)
	})
}

func TestStalePeerDoesNotEndTheWaitOfAnOldDisk(t *testing.T) {
	runWithHubMesh(t, func(t *testing.T, hubs []*member, depot *member) {
		snapshots := copyDisks(hubs)
		for _, peer := range hubs[1:] {
			peer.stop()
		}
		depot.edit("order", "crew")
		waitUntilQuiescent()
		restartTogether(hubs, snapshots)
		requireFirstAnswer(t, hubs, "order", 2*witnessTimeout)
	})
}

func TestHubsThatRestartTogetherServe(t *testing.T) {
	for _, isDepotUp := range []bool{true, false} {
		runWithHubMesh(t, func(t *testing.T, hubs []*member, depot *member) {
			depot.SetOnline(isDepotUp)
			restartTogether(hubs, copyDisks(hubs))
			requireFirstAnswer(t, hubs, "first", witnessTimeout)
		})
	}
}

func TestRestartedHubServesBesideASilentPeer(t *testing.T) {
	runWithHubMesh(t, func(t *testing.T, hubs []*member, depot *member) {
		f := depot.fleet
		hubs[1].stop()
		f.mutex.Lock()
		f.silent = "hub-2"
		f.mutex.Unlock()
		hubs[0].restartFrom(hubs[0].disk)
		requireFirstAnswer(t, hubs[:1], "first", witnessTimeout)
	})
}
