package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// writeMany creates or edits the documents ids in one batch.
func (m *member) writeMany(ids []string, channel string) {
	m.fleet.t.Helper()
	edits := make([]store.Edit, len(ids))
	for index, id := range ids {
		edits[index] = store.Edit{ID: id, Channels: []string{channel}, Body: fmt.Appendf(nil, `{"channels":[%q]}`, channel)}
		if leaves := m.listLeaves(id); len(leaves) > 0 {
			edits[index].Parent = leaves[0]
		}
	}
	results, err := m.getHandle().Write(edits)
	require.NoError(m.fleet.t, err)
	for _, result := range results {
		require.NoError(m.fleet.t, result.Err)
	}
}

// generateIDs returns count incompressible IDs, each extended by paddingBytes that compress well.
func (f *resumeFixture) generateIDs(count, paddingBytes int) []string {
	ids := make([]string, count)
	for index := range ids {
		ids[index] = fmt.Sprintf("%x%s", f.generateBytes(16), strings.Repeat("x", paddingBytes))
	}
	return ids
}

func TestInterruptedRetryIsNoRefusal(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: crewChannels, Write: []string{"crew", "second"}}
		ids := f.generateIDs(600, 0)
		f.hub.writeMany(ids, "first")
		f.hub.writeMany(ids, "crew")
		f.tablet.sync()
		f.tablet.writeMany(ids, "second")
		f.hub.writeMany(ids, "third")
		f.useSlowLink(connectionBudgetBytes)
		maxRefusedCount := 0
		_, err := f.syncFor(time.Hour, func(progress replicate.Progress) {
			_, count := progress.Push.ListRefusals()
			maxRefusedCount = max(maxRefusedCount, count)
		})
		if err != nil || maxRefusedCount > 0 {
			t.Fatalf("the sync reported %d refusals and the error %v, expected neither", maxRefusedCount, err)
		}
		f.tablet.requireBacklog(0, 0)
	})
}

func TestOneSyncRemovesEveryStaleDocument(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		depot := f.addSubscriber("second", node.RoleDepot, "hub", crewChannels, nil)
		ids := f.generateIDs(2500, 0)
		f.hub.writeMany(ids, "crew")
		waitUntilQuiescent()
		depot.SetOnline(false)
		f.hub.writeMany(ids, "other")
		f.tablet.sync()
		f.setUnreachable("hub")
		f.tablet.sync()
		f.tablet.requireDocumentCount(uint64(len(ids)) + 1)
		f.setUnreachable("second")
		f.tablet.sync()
		f.tablet.requireDocumentCount(1)
	})
}
