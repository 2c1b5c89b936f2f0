package node_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// Each byteLimit admits the handshake and cuts the catch-up at another offset. The larger ones let it
// finish over several connections, so a ready node is correct if it holds every document.
func TestOldDiskIsNeverReadyAfterAPartialCatchUp(t *testing.T) {
	for _, byteLimit := range []int64{300, 400, 500, 700, 1000} {
		t.Run(fmt.Sprint("byteLimit=", byteLimit), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub, depot, oldDisk := f.addDepotWithOldDisk()
				waitAndCheckReadiness := func() {
					waitUntilQuiescent()
					if depot.CheckReady(databaseName) == nil {
						depot.requireDocumentCount(301)
					}
				}

				f.byteLimit.Store(byteLimit)
				depot.restartFrom(oldDisk)
				waitAndCheckReadiness()
				hub.stop()
				depot.restartFrom(depot.copyDisk())
				waitAndCheckReadiness()
				f.byteLimit.Store(0)
				hub.start()
				require.NoError(t, depot.WaitUntilReady(t.Context(), ""))
				depot.requireDocumentCount(301)
			})
		})
	}
}

func TestEmptyDiskStillCatchesUpAfterAnOfflineWriteAndARestart(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("crew", 300)
		hub.stop()
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		depot.edit("a", "crew")
		depot.restartFrom(depot.copyDisk())

		f.byteLimit.Store(200)
		hub.start()
		waitUntilQuiescent()
		if depot.CheckReady(databaseName) == nil {
			depot.requireDocumentCount(301)
		}
		f.byteLimit.Store(0)
		require.NoError(t, depot.WaitUntilReady(t.Context(), ""))
		depot.requireDocumentCount(301)
	})
}

func TestConnectionThatBreaksBeforeHelloIsRetriedBeforeServing(t *testing.T) {
	for name, injectFault := range map[string]func(*fleet){
		"after the upgrade": func(f *fleet) {
			f.byteLimit.Store(1)
			time.AfterFunc(3*time.Second, func() { f.byteLimit.Store(0) })
		},
		"during the dial": func(f *fleet) {
			f.dialError.Store(new(fmt.Errorf("TLS handshake: %w", io.EOF)))
			time.AfterFunc(200*time.Millisecond, func() { f.dialError.Store(nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				_, depot, oldDisk := f.addDepotWithOldDisk()
				depot.stop()
				injectFault(f)
				depot.restartFrom(oldDisk)
				require.NoError(t, depot.WaitUntilReady(t.Context(), ""))
				depot.requireDocumentCount(301)

				injectFault(f)
				empty := f.add("empty", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
				require.NoError(t, empty.WaitUntilReady(t.Context(), ""))
				empty.requireDocumentCount(301)
			})
		})
	}
}
