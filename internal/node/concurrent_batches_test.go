package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// Runs of small and of large bodies make the planned batches too long, so that the later ones are discarded.
// With a byte limit, connections end inside a page, and the checkpoint must not pass what was discarded.
func TestConcurrentBatchesDeliverEveryDocument(t *testing.T) {
	const documentCount = 900
	for _, byteLimit := range []int64{0, 20 << 10, 31 << 10, 45 << 10} {
		bubbletest.Run(t, func(t *testing.T) {
			f, random := newFleet(t), rand.New(rand.NewPCG(uint64(byteLimit), 1))
			var pageCount atomic.Int64
			f.tuning = replicate.Tuning{FrameBytes: 2048, PageOffers: 200, CountEvent: func(event replicate.Event) {
				if event == replicate.EventConcurrentBatches {
					pageCount.Add(1)
				}
			}}
			hub, edits, paddingBytes := f.add("hub", node.RoleHub, node.Link{}), make([]store.Edit, documentCount), 0
			for index := range edits {
				if index%25 == 0 {
					paddingBytes = 1 << random.IntN(11)
				}
				channel := fmt.Sprint("crew-", index%2)
				body := fmt.Appendf(nil, `{"channels":[%q],"padding":%q}`, channel, strings.Repeat("x", paddingBytes))
				edits[index] = store.Edit{ID: fmt.Sprint("order-", index), Body: body, Channels: []string{channel}}
			}
			_, err := hub.getHandle().Write(edits)
			require.NoError(t, err)
			f.byteLimit.Store(byteLimit)
			depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-0", "crew-1"}, Manual: true})
			depot.sync()
			depot.requireDocumentCount(documentCount)
			if pageCount.Load() == 0 {
				t.Errorf("byte limit %d: no page had several batches", byteLimit)
			}
		})
	}
}
