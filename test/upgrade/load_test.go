//go:build upgrade

package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

const (
	maxHubOutage = 10 * time.Second
	// ordersPerStep is the number of orders that the fleet completes between the upgrades of two nodes.
	ordersPerStep = 60
	writeInterval = 10 * time.Millisecond
)

// A writer creates orders with a photo on one node, and then edits, moves or deletes each.
type writer struct {
	node     *cluster.Node
	expected map[string]*expectedDocument
	err      error
}

// putRevision repeats the write while the node restarts. Only this writer changes the order, so a conflict means that a reply was lost.
func (w *writer) putRevision(ctx context.Context, edit revision) (written revision, isAcknowledged bool) {
	var result client.WriteResult
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	w.err = cluster.WaitUntil(ctx, func() error {
		err := w.node.Client().DoJSON(ctx, http.MethodPut, client.JoinPath(database, edit.ID), edit, &result)
		if remote.GetStatusCode(err) == http.StatusConflict {
			return nil
		}
		return err
	})
	edit.Revision = result.Revision
	return edit, result.Revision != ""
}

func (w *writer) writeOrder(ctx context.Context, index int) {
	edit := newEdit(fmt.Sprint("load-", w.node.Name, "-", index), "")
	edit.Attachments = map[string]attachment{"photo": {"image/jpeg", generateBytes(20 << 10)}}
	edit, isAcknowledged := w.putRevision(ctx, edit)
	if !isAcknowledged {
		return
	}
	time.Sleep(writeInterval) // Subscribers receive the order, and must drop it after a move.
	switch index % 3 {
	case 0:
		edit.Text = "done"
	case 1:
		edit.Channels = []string{otherChannel}
	default:
		edit.Deleted, edit.Attachments = true, nil
	}
	if edit, isAcknowledged = w.putRevision(ctx, edit); isAcknowledged {
		w.expected[edit.ID] = &expectedDocument{channel: edit.Channels[0], leaves: map[string]revision{edit.Revision: edit}}
	}
}

// measureHubOutage returns the longest time in which none of devices could read the document id, until isStopped.
func measureHubOutage(ctx context.Context, devices []*client.Client, id string, isStopped *atomic.Bool) (longest time.Duration) {
	for lastReadTime := time.Now(); !isStopped.Load(); time.Sleep(writeInterval) {
		isServed := slices.ContainsFunc(devices, func(device *client.Client) bool {
			_, err := device.GetWinner(ctx, database, id)
			return err == nil
		})
		if longest = max(longest, time.Since(lastReadTime)); isServed {
			lastReadTime = time.Now()
		}
	}
	return longest
}

func TestUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.writeRevisions(f.nodes[0], true, newEdit("probe", ""))
	token := f.issueToken(f.nodes[0], "probe")
	f.waitForTokenStatus(token, http.StatusOK)
	f.waitUntilConverged()

	var group sync.WaitGroup
	var isStopped atomic.Bool
	var completedCount atomic.Int64
	var outage time.Duration
	stopLoad := func() {
		isStopped.Store(true)
		group.Wait()
	}
	defer stopLoad()
	devices := []*client.Client{f.newDeviceClient(f.nodes[0], token), f.newDeviceClient(f.nodes[1], token)}
	group.Go(func() { outage = measureHubOutage(t.Context(), devices, "probe", &isStopped) })
	var writers []*writer
	for _, n := range f.nodes {
		w := &writer{node: n, expected: map[string]*expectedDocument{}}
		writers = append(writers, w)
		group.Go(func() {
			for index := 0; !isStopped.Load() && w.err == nil; index++ {
				w.writeOrder(t.Context(), index)
				completedCount.Add(1)
				time.Sleep(5 * writeInterval)
			}
		})
	}
	waitForOrders := func() {
		expectedCount := completedCount.Load() + ordersPerStep
		require.WaitUntil(t, "the writers have advanced", func() bool { return completedCount.Load() >= expectedCount })
	}
	for _, n := range f.nodes {
		waitForOrders()
		f.restartWith(n, currentBinary)
	}
	waitForOrders()
	stopLoad()

	for _, w := range writers {
		require.NoError(t, w.err)
		for id, document := range w.expected {
			f.expected[id] = document
		}
	}
	// Each restart can lose one reply, whose order is not compared.
	if uncheckedCount := int(completedCount.Load()) - (len(f.expected) - 1); uncheckedCount > len(f.nodes) {
		t.Errorf("%d orders had a conflict, expected at most %d", uncheckedCount, len(f.nodes))
	}
	t.Logf("%d orders; no hub served for %v", completedCount.Load(), outage)
	if outage > maxHubOutage {
		t.Errorf("no hub served for %v, expected at most %v", outage, maxHubOutage)
	}
	f.waitUntilConverged()
	f.stopAndCheck()
}
