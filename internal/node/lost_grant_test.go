package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestLostGrantRemovesADocumentWithManyLeavesInAResumedSession(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.hub.edit("aged", "crew")
		tombstones := make([]store.Edit, 150)
		for index := range tombstones {
			tombstones[index] = store.Edit{ID: "aged", Deleted: true, Path: []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte(f.generateBytes(16)))}}
		}
		_, err := f.hub.getHandle().Write(tombstones)
		require.NoError(f.t, err)
		f.tablet.sync()

		f.writeDocuments(f.hub, 200, 1000, 0)
		f.useSlowLink(connectionBudgetBytes)
		_, err = f.syncFor(10*time.Second, nil)
		require.ErrorIs(f.t, err, context.DeadlineExceeded)

		other := []string{"other"}
		f.setGrant("token", other, other)
		require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub", "second"), Channels: other, Token: "token", Manual: true}))
		f.tablet.sync()
		f.tablet.requireGenerations("aged")
		f.tablet.requireDocumentCount(0)
	})
}
