package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
)

// The last scan of a resumed one-shot session offers the conflict that it has merged. If the hub has received
// a further leaf since, the tablet requests that, and its attachment takes another round trip.
func TestSyncFinishesTheDownloadThatReplacesAStaleState(t *testing.T) {
	const readDelay = 100 * time.Millisecond
	for uploadDelay := readDelay / 2; uploadDelay < 24*readDelay; uploadDelay += 2 * readDelay {
		t.Run(fmt.Sprint("upload after ", uploadDelay), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				f.add("hub", node.RoleHub, node.Link{}).edit("order", "crew")
				tablet, colleague := f.addTablet("tablet", "crew", "hub"), f.addTablet("colleague", "crew", "hub")
				tablet.edit("order", "crew")
				colleague.attachPhoto("order")
				f.byteLimit.Store(1) // After a broken session, the next one is resumed.
				if _, err := tablet.Sync(t.Context(), databaseName, nil); err == nil {
					t.Fatal("the sync on broken connections succeeded, expected an error")
				}
				f.byteLimit.Store(0)

				f.readDelay.Store(int64(readDelay))
				var upload sync.WaitGroup
				defer upload.Wait()
				upload.Go(func() {
					time.Sleep(uploadDelay)
					f.readDelay.Store(0)
					if _, err := colleague.Sync(t.Context(), databaseName, nil); err != nil {
						t.Error(err)
					}
				})
				if pull := tablet.sync().Pull; pull.Done != pull.Total {
					t.Errorf("the sync has pulled %d of %d documents, expected all", pull.Done, pull.Total)
				}
			})
		})
	}
}
