package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestTabletLeavesAFullHub(t *testing.T) {
	for name, testCase := range map[string]struct {
		attachmentBytes int
		isManual        bool
	}{
		"photo": {attachmentBytes: 200_000}, "photo in one sync": {attachmentBytes: 200_000, isManual: true},
		"text": {}, "text in one sync": {isManual: true},
	} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				second := f.add("second", node.RoleHub, node.Link{})
				f.tablet.restartFrom(f.tablet.disk, node.Link{
					Database: databaseName, Upstreams: buildURLs("hub", "second"), Channels: crewChannels, Token: "token", Manual: testCase.isManual,
				})
				waitUntilQuiescent()
				f.hub.reportFreeBytes(8 << 20)
				f.writeDocument(f.tablet, "order", 10, testCase.attachmentBytes)
				if testCase.isManual {
					f.tablet.sync()
				}
				time.Sleep(10 * time.Second)
				second.requireGenerations("order", 1)
				f.tablet.requireBacklog(0, 0)
			})
		})
	}
}

func TestEditForAFullHubDoesNotBlockDownloads(t *testing.T) {
	for name, freeBytes := range map[string]uint64{"below the reserve": 8 << 20, "without a reserve": 0} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.tablet.edit("order", "crew")
				f.writeDocuments(f.hub, 10, 10, 50_000)
				f.hub.reportFreeBytes(freeBytes)
				f.useSlowLink(0)
				_, err := f.syncFor(time.Hour, nil)
				f.tablet.requireDocumentCount(12)
				require.ErrorIs(t, err, node.ErrIncomplete)
				if count := f.tablet.getStatus().PendingEdits; count != 1 {
					t.Errorf("%d edits are pending, expected 1", count)
				}
				f.hub.reportFreeBytes(40 << 20)
				f.tablet.sync()
				f.requireConverged()
			})
		})
	}
}

func TestFullTabletDoesNotRepeatAWrongHint(t *testing.T) {
	for id, isCreation := range map[string]bool{formatOrderID(1): false, "offline": true} {
		runRoamingTest(t, func(f *resumeFixture, second *member) {
			second.stop()
			f.editOrders(f.hub, "hub", 0, 1)
			f.tablet.sync()
			f.hub.stop()
			second.start()
			second.serveWithoutWitness()
			f.tablet.edit(id, "crew")
			generation := f.tablet.listLeaves(id)[0].Generation()
			f.tablet.reportFreeBytes(0)
			result, err := f.syncFor(time.Hour, nil)
			// The pull may bring the assignment of a creation, for which the tablet has no space.
			if !isCreation || !errors.Is(err, node.ErrIncomplete) || result.Push.DeferredCount != 0 || result.Pull.DeferredCount != 1 {
				require.NoError(t, err)
			}
			second.requireGenerations(id, generation)
		})
	}
}
