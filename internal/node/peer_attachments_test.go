package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestHubOverlapsTheFsyncsOfItsPeersAttachments(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const photoCount = 4
		f := newFleet(t)
		a, b := f.addHubPair()
		b.stop()
		photos := make([]revtree.Attachment, photoCount)
		for index := range photos {
			photos[index] = a.attachPhoto(fmt.Sprint("order-", index))
		}
		var runningCount atomic.Int32
		var hasOverlap atomic.Bool
		b.injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, ".partial") {
				hasOverlap.CompareAndSwap(false, runningCount.Add(1) == photoCount)
				time.Sleep(100 * time.Millisecond)
				runningCount.Add(-1)
			}
			return nil
		})
		b.start(node.Link{Database: databaseName, Peers: buildURLs("hub-a")})
		waitUntilQuiescent()
		for index, photo := range photos {
			require.NoError(t, b.fetchPhoto(fmt.Sprint("order-", index), photo))
		}
		if !hasOverlap.Load() {
			t.Errorf("the fsyncs of %d attachments did not overlap", photoCount)
		}
	})
}
