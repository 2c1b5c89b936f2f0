package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

// Two large crews alternate in the feed, and the third is small.
func TestStoredBodiesArriveIntactAndSmall(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		var edits []store.Edit
		for index := range uint64(2150) {
			channels := []string{[]string{"crew-a", "crew-b"}[index%2]}
			if index >= 2000 {
				channels[0] = "crew-c"
			}
			edit := store.Edit{ID: workload.FormatDocumentID(1, index), Body: workload.AppendBody(nil, 1, index, 0, channels), Channels: channels}
			_, err := hub.getHandle().Write([]store.Edit{edit})
			require.NoError(t, err)
			edits = append(edits, edit)
		}
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-a", "crew-b", "crew-c"}, Manual: true})
		if documentBytes := depot.sync().BytesReceived / int64(len(edits)); documentBytes > 630 {
			t.Errorf("the depot received %d bytes per document, expected at most 630", documentBytes)
		}
		f.byteLimit.Store(150 << 10)
		tablet := f.addTablet("tablet", "crew-b", "depot")
		tablet.sync()
		tablet.requireDocumentCount(1000)
		for _, edit := range edits {
			holder := depot
			if edit.Channels[0] == "crew-b" {
				holder = tablet
			}
			require.NoError(t, holder.getHandle().View(edit.ID, func(d *store.Document) error {
				if body := d.State.Winner().Body; !bytes.Equal(body, edit.Body) {
					t.Fatalf("%s has the body %q, expected %q", holder.name, body, edit.Body)
				}
				return nil
			}))
		}
	})
}

func TestFirstSyncIsSmallerOnASlowLink(t *testing.T) {
	checkFirstSyncBytes(t, 600, 90)
	checkFirstSyncBytes(t, 2400, 85)
}

func checkFirstSyncBytes(t *testing.T, documentCount int, maxPercent int64) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub, edits, channels := f.add("hub", node.RoleHub, node.Link{}), make([]store.Edit, documentCount), []string{"crew"}
		for index := range uint64(len(edits)) {
			edits[index] = store.Edit{ID: workload.FormatDocumentID(1, index), Body: workload.AppendBody(nil, 1, index, 0, channels), Channels: channels}
		}
		_, err := hub.getHandle().Write(edits)
		require.NoError(t, err)
		fastBytes := f.addTablet("fast", "crew", "hub").sync().BytesReceived
		f.readDelay.Store(int64(4 * time.Millisecond)) // 1 Mbit/s
		slow := f.addTablet("slow", "crew", "hub")
		if slowBytes := slow.sync().BytesReceived; slowBytes > fastBytes*maxPercent/100 {
			t.Errorf("%d bytes on the slow link and %d on the fast one, expected at most %d%%", slowBytes, fastBytes, maxPercent)
		}
		slow.requireDocumentCount(uint64(len(edits)))
	})
}
