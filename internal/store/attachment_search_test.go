package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestMergedSearchMakesRoomInAFullTable(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, author := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
		photo := author.putAttachments("0", "crew", "photo")[0]
		for index := range maxSearchCount {
			require.ErrorIs(t, hub.DownloadForClient(t.Context(), fmt.Sprint(index), photo, ""), errSearchInProgress)
		}
		time.Sleep(SearchTimeout)
		results, err := hub.Merge(MergeBatch{Unobtainable: []SoughtAttachment{{"0", photo.SHA256, photo.Length}}, Documents: []Incoming{
			{ID: "0", Transfer: readTransfer(t, author.Handle, TransferRequest{ID: "0"}, nil).Data},
		}})
		require.NoError(t, err)
		requireEqual(t, "Changed", results[0].Changed, true)
		require.ErrorIs(t, hub.DownloadForClient(t.Context(), "next", photo, ""), errSearchInProgress)
		time.Sleep(SearchTimeout)
		require.ErrorIs(t, hub.DownloadForClient(t.Context(), "next", photo, ""), ErrAbsentInFleet)
	})
}
