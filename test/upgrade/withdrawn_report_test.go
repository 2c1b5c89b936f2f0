//go:build upgrade

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// The photos of a tablet of the release exceed its budget again after one of the two hubs has stopped.
func TestReleaseEvictsNothingOnAWithdrawnReport(t *testing.T) {
	t.Parallel()
	const clientName, hubName, stoppedHubName = "tablet-2", "hub-2", "hub-1"
	const photoCount = 6
	f := startFleet(t)
	hub, client := f.getNode(hubName), f.getNode(clientName)
	for _, n := range f.nodes[:2] {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	client.Config.Links[0].OnDemand, client.Config.Links[0].AttachmentBudgetMiB = true, 1
	require.NoError(t, client.Restart(t.Context()))
	var contents [][]byte
	for index := range photoCount {
		contents = append(contents, f.putPhoto(hub, fmt.Sprint(index)))
	}
	hasEvicted := func(timeout time.Duration) bool { return f.waitForEviction(t, client, contents, timeout) }
	if !hasEvicted(2 * time.Minute) {
		t.Fatal("the client evicts nothing while both hubs run")
	}

	// The client stores the report. A restart ends the confirmations of its downloads, which no server can withdraw.
	f.sendRequest(client, http.MethodPost, "/"+database+"/_sync", nil, nil)
	require.NoError(t, client.Restart(t.Context()))
	f.sendRequest(client, http.MethodPost, "/"+database+"/_sync", nil, nil)
	require.NoError(t, f.getNode(stoppedHubName).Stop(t.Context()))
	time.Sleep(5 * time.Second) // The release has no status that shows the arrival of a report.
	f.sendRequest(client, http.MethodPost, "/"+database+"/_sync", nil, nil)
	if hasEvicted(time.Minute) {
		t.Fatalf("%s has evicted a photo while only one hub runs", clientName)
	}
	require.NoError(t, f.getNode(stoppedHubName).Restart(t.Context()))
	if !hasEvicted(2 * time.Minute) {
		t.Errorf("%s evicts nothing after the second hub has returned", clientName)
	}
}

// waitForEviction opens every photo, and tells whether the client then lacks one within timeout.
func (f *fleet) waitForEviction(t *testing.T, client *cluster.Node, contents [][]byte, timeout time.Duration) bool {
	for index, content := range contents {
		require.WaitUntil(t, "the client opens a photo", func() bool { return f.checkPhoto(client, fmt.Sprint(index), content) == nil })
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return cluster.WaitUntil(ctx, func() error {
		if paths, err := filepath.Glob(filepath.Join(client.Config.Data, "blobs", "*", "??", "*")); err != nil || len(paths) >= len(contents) {
			return errors.Join(err, errors.New("no file is evicted"))
		}
		return nil
	}) == nil
}

// The manual tablet syncs only while one hub runs, so its downloads alone confirm the photos.
func TestReleaseEvictsNoConfirmedDownloadOnAWithdrawnReport(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hub, stoppedHub, tablet := f.getNode("hub-2"), f.getNode("hub-1"), f.getNode("tablet-2")
	for _, n := range f.nodes[:2] {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	link := &tablet.Config.Links[0]
	link.OnDemand, link.AttachmentBudgetMiB, link.Manual = true, 1, true
	require.NoError(t, tablet.Restart(t.Context()))
	require.NoError(t, stoppedHub.Stop(t.Context()))
	var contents [][]byte
	for index := range 6 {
		contents = append(contents, f.putPhoto(hub, fmt.Sprint(index)))
	}
	f.sendRequest(tablet, http.MethodPost, "/"+database+"/_sync", nil, nil)
	require.NoError(t, stoppedHub.Restart(t.Context()))
	f.sendRequest(hub, http.MethodPost, "/"+database+"/_sync", nil, nil)
	time.Sleep(30 * time.Second) // No status shows that the continuous session has renewed the report.
	if !f.waitForEviction(t, tablet, contents, 2*time.Minute) {
		t.Fatal("the tablet evicts nothing while both hubs run")
	}
	require.NoError(t, stoppedHub.Stop(t.Context()))
	f.sendRequest(tablet, http.MethodPost, "/"+database+"/_sync", nil, nil)
	if f.waitForEviction(t, tablet, contents, time.Minute) {
		t.Error("the tablet has evicted a photo while only one hub runs")
	}
}
