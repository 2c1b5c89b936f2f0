package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestManyRefusalsAreNotReportedToAnotherCrew(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		a, b, ab := []string{"a"}, []string{"b"}, []string{"a", "b"}
		f.add("hub", node.RoleHub, node.Link{})
		upper := f.addSubscriber("upper", node.RoleDepot, "hub", ab, b)
		f.addSubscriber("lower", node.RoleDepot, "upper", ab, nil)
		tablet, otherCrew := f.addSubscriber("tablet", node.RoleTablet, "lower", a, a), f.addSubscriber("other", node.RoleTablet, "lower", b, b)
		waitUntilQuiescent()
		edits := make([]store.Edit, protocol.MaxListedRefusals+10)
		for index := range edits {
			edits[index] = store.Edit{ID: fmt.Sprintf("order-%04d", index), Body: []byte(`{"channels":["a"]}`), Channels: a}
		}
		_, err := tablet.getHandle().Write(edits)
		require.NoError(t, err)
		otherCrew.edit("report", "b")
		waitUntilQuiescent()
		upper.requireBacklog(len(edits), len(edits))
		tablet.requireBacklog(len(edits), len(edits))
		otherCrew.requireBacklog(0, 0)
	})
}

// The depot extends the author's edit, so its feed does not name the author as the origin.
func TestAuthorLearnsOfARefusalOutsideItsChannels(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			crew := []string{"crew"}
			f.add("hub", node.RoleHub, node.Link{})
			depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"crew", "reports"}, crew)
			f.setGrant("author", crew, []string{"reports"})
			waitUntilQuiescent()
			author := f.add("author", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: crew, Token: "author", Manual: isManual})
			depot.SetOnline(false)
			author.edit("report", "reports")
			author.sync()
			depot.edit("report", "reports")
			depot.reconnect()
			_, err := author.Sync(t.Context(), databaseName, nil)
			require.ErrorIs(t, err, node.ErrIncomplete)
			author.requireBacklog(1, 1)

			f.setGrant("depot", []string{"crew", "reports"}, nil)
			depot.reconnect()
			author.sync()
			author.requireBacklog(0, 0)
		})
	}
}

func TestRefusalThatASyncReportedOutlastsACrash(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		crew := []string{"crew"}
		f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"crew", "reports"}, crew)
		waitUntilQuiescent()
		author := f.addTablet("author", "reports", "depot")
		depot.SetOnline(false)
		author.edit("report", "reports")
		author.sync()
		depot.reconnect()
		_, err := author.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		author.restartFrom(author.copyDisk())
		author.requireBacklog(1, 1)
	})
}
