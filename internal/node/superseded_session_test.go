package node_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// delayNextBlobUpload restarts m with a disk on which the next upload of an attachment starts after delay.
func (m *member) delayNextBlobUpload(delay time.Duration) (isDelayed *atomic.Bool) {
	isDelayed = new(atomic.Bool)
	m.reopen(errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "incoming") && !isDelayed.Swap(true) {
			time.Sleep(delay)
		}
		return nil
	})), "")
	return isDelayed
}

// The depot's side of the first session ends after the author has started the second.
func TestSupersededSessionDoesNotUndoADiscard(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub := f.add("hub", node.RoleHub, node.Link{})
				depot, author := f.addGrantedDepot("crew", "crew"), f.addTablet("author", "crew", "depot")
				isDelayed := depot.delayNextBlobUpload(delay)
				hub.edit("order", "crew")
				waitUntilQuiescent()
				author.sync()
				author.edit("report", "crew", author.storeAttachment([]byte("pixels")))
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				_, err := author.Sync(ctx, databaseName, nil)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				if !isDelayed.Load() {
					t.Fatal("isDelayed = false after the first session, expected true")
				}

				depot.SetOnline(false)
				author.edit("report", "crew")
				author.writeChannels("order", "archive", "crew")
				if duration := author.sync().Duration(); duration > 2*time.Second {
					t.Errorf("the second sync took %v, expected at most 2 s", duration)
				}
				depot.SetOnline(true)
				waitUntilQuiescent()
				require.NoError(t, depot.discardRefused("order"))
				author.requireIncompleteSync()
				depot.requireGenerations("order", 1)
			})
		})
	}
}
