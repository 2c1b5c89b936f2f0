//go:build upgrade

package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func (f *fleet) putPhoto(n *cluster.Node, id string) (content []byte) {
	content = generateBytes(200_000)
	f.sendRequest(n, http.MethodPut, "/"+database+"/"+id, map[string]any{
		"channels": []string{sharedChannel}, "_attachments": map[string]any{"photo": map[string]any{"data": content}},
	}, nil)
	return content
}

func (f *fleet) checkPhoto(n *cluster.Node, id string, expected []byte) error {
	response, err := n.Client().Do(f.t.Context(), http.MethodGet, "/"+database+"/"+id+"/photo", "", nil)
	if err != nil {
		return fmt.Errorf("%s: %w", describeNode(n), err)
	}
	defer response.Body.Close()
	if actual, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(actual, expected) {
		return errors.Join(fmt.Errorf("%s returns %d wrong bytes for %s", describeNode(n), len(actual), id), err)
	}
	return nil
}

// The tablets run the release. depot-1 has one of them and a depot as clients.
func TestReleaseSyncsThroughAnOnDemandDepot(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hub, depot, tablet := f.getNode("hub-1"), f.getNode("depot-1"), f.getNode("tablet-1")
	upgrade := func(n *cluster.Node) {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	exchangePhotos := func(suffix string) {
		for id, author := range map[string]*cluster.Node{"down" + suffix: hub, "up" + suffix: tablet} {
			content := f.putPhoto(author, id)
			for _, n := range f.nodes {
				require.NoError(t, cluster.WaitUntil(t.Context(), func() error { return f.checkPhoto(n, id, content) }))
			}
		}
	}
	depot.Config.Links[0].OnDemand, depot.Config.Links[0].AttachmentBudgetMiB = true, 1
	require.NoError(t, depot.Restart(t.Context()))
	exchangePhotos("-release")
	f.upgradeServers()
	for round := range 3 {
		exchangePhotos(fmt.Sprint("-", round))
	}
	require.WaitUntil(t, "the depot meets its budget", func() bool {
		var status node.SyncStatus
		f.sendRequest(depot, http.MethodGet, "/"+database+"/_sync_status", nil, &status)
		return status.Attachments.StoredBytes <= status.Attachments.BudgetBytes
	})

	tablet.Config.Links[0].OnDemand = true
	upgrade(tablet)
	content := f.putPhoto(hub, "opened")
	require.NoError(t, cluster.WaitUntil(t.Context(), func() error {
		return tablet.Client().DoJSON(t.Context(), http.MethodHead, "/"+database+"/opened/photo", nil, nil)
	}))
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if output, err := runCommand(currentBinary, tablet, arguments...); err != nil || !strings.Contains(output, expected) {
			t.Fatalf("coppice %v = %q, %v, expected %q", arguments, output, err, expected)
		}
	}
	requireOutput("", "attachments", "pause")
	if err := f.checkPhoto(tablet, "opened", content); err == nil || !strings.Contains(err.Error(), "not_downloaded") {
		t.Fatalf("read while paused: error %v, expected not_downloaded", err)
	}
	requireOutput("", "attachments", "pin", database, "opened", "photo")
	requireOutput("opened\tphoto", "attachments", "pins", database)
	requireOutput(`"pending_count":1`, "status", "--json")
	requireOutput("", "attachments", "resume")
	requireOutput("", "sync", database)
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	require.NoError(t, f.checkPhoto(tablet, "opened", content))
}
