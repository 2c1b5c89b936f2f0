package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestRefusalListFitsItsFrame(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const idBytes = 2000
		f.setGrant("depot", crewChannels, crewChannels)
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "depot", Manual: true})
		ids := f.generateIDs(protocol.MaxControlBytes/idBytes, idBytes-32)
		depot.writeMany(ids, "reports")
		depot.requireIncompleteSync()
		depot.requireBacklog(len(ids), len(ids))
	})
}

// The tablet's cache holds only a few of the states, so it cannot remember whose sketch has failed.
func TestFailedSketchesAreNotRepeatedOnShortConnections(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const documentCount, branchCount, deletionCount = 12, 2000, 100
		f.grants["token"] = store.FullAccess // These revision ids are not hashes of their content.
		var branches, deletions []store.Edit
		for index := range documentCount * branchCount {
			id, leaf := fmt.Sprint("order-", index/branchCount), revtree.NewHashedRevisionID(1, [16]byte(f.generateBytes(16)))
			branches = append(branches, store.Edit{ID: id, Path: []revtree.RevisionID{leaf}, Channels: crewChannels, Body: f.generateBody(16)})
			if index%branchCount < deletionCount {
				deletions = append(deletions, store.Edit{ID: id, Parent: leaf, Deleted: true, Body: []byte("{}")})
			}
		}
		_, err := f.hub.getHandle().Write(branches)
		require.NoError(t, err)
		f.tablet.sync()
		_, err = f.hub.getHandle().Write(deletions)
		require.NoError(t, err)
		f.hub.restartFrom(f.hub.disk) // It forgets the sketches of earlier states.
		f.useSlowLink(connectionBudgetBytes)
		_, err = f.syncFor(10*time.Minute, nil)
		require.NoError(t, err)
		f.requireConverged()
	})
}

func TestInterruptionsDoNotGrowAFullBacklog(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const pageLength, queueLength, windowLength = 4, 16, 8
		f.tuning = replicate.Tuning{PageOffers: pageLength, QueuedDownloads: queueLength}
		f.hub.restartFrom(f.hub.disk)
		f.tablet.restartFrom(f.tablet.disk)
		f.writeDocuments(f.hub, 300, 10, 20_000)
		f.useSlowLink(connectionBudgetBytes)
		maxCount := 0
		_, err := f.syncFor(2*time.Hour, func(progress replicate.Progress) { maxCount = max(maxCount, f.tablet.countStoredDeferrals()) })
		require.NoError(t, err)
		if limit := queueLength + (windowLength+1)*pageLength; maxCount > limit {
			t.Errorf("the checkpoint listed %d documents, expected at most %d", maxCount, limit)
		}
		f.requireConverged()
	})
}

// countStoredDeferrals returns the length of the longest list in a checkpoint of m.
func (m *member) countStoredDeferrals() (count int) {
	require.NoError(m.fleet.t, m.getDatabase().ScanMetadata(store.SyncMetadataPrefix+"checkpoint/", func(key string, value []byte) error {
		if strings.Contains(key, "sources") {
			return nil
		}
		checkpoint, err := protocol.DecodeCheckpoint(value)
		if err != nil {
			return fmt.Errorf("decode %s: %w", key, err)
		}
		count = max(count, len(checkpoint.Deferred))
		return nil
	}))
	return count
}
