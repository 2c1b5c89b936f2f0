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
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The tablet runs the release. Its photos exceed the budget only after one of the two hubs has stopped.
func TestReleaseEvictsNothingOnAWithdrawnReport(t *testing.T) {
	const photoCount = 6
	skipUnlessLatestRelease(t)
	t.Parallel()
	knownbug.ExpectFailure(t, 1, "the tablet has evicted a photo while only one hub runs")
	f := startFleet(t)
	hub, tablet := f.getNode("hub-2"), f.getNode("tablet-2")
	for _, n := range f.nodes[:2] {
		n.Binary = currentBinary
		require.NoError(t, n.Restart(t.Context()))
	}
	tablet.Config.Links[0].OnDemand, tablet.Config.Links[0].AttachmentBudgetMiB = true, 1
	require.NoError(t, tablet.Restart(t.Context()))
	var contents [][]byte
	for index := range photoCount {
		contents = append(contents, f.putPhoto(hub, fmt.Sprint(index)))
	}
	// hasEvicted opens every photo, and tells whether the tablet then lacks one.
	hasEvicted := func(timeout time.Duration) bool {
		for index, content := range contents {
			require.WaitUntil(t, "the tablet opens a photo", func() bool { return f.checkPhoto(tablet, fmt.Sprint(index), content) == nil })
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return cluster.WaitUntil(ctx, func() error {
			if paths, err := filepath.Glob(filepath.Join(tablet.Config.Data, "blobs", "*", "??", "*")); err != nil || len(paths) >= photoCount {
				return errors.Join(err, errors.New("no file is evicted"))
			}
			return nil
		}) == nil
	}
	if !hasEvicted(2 * time.Minute) {
		t.Fatal("the tablet evicts nothing while both hubs run")
	}

	require.NoError(t, f.getNode("hub-1").Stop(t.Context()))
	f.sendRequest(tablet, http.MethodPost, "/"+database+"/_sync", nil, nil)
	if hasEvicted(time.Minute) {
		t.Error("the tablet has evicted a photo while only one hub runs")
	}
}
