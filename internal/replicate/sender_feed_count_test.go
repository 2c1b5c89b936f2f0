package replicate

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestLongFeedIsCountedWholeInItsFirstPages(t *testing.T) {
	const pageOffers, documentCount, scanCount = 4, 2 * 4 * maxCountedPages, 3
	database, err := openStore(t, vfs.NewMem()).CreateDatabase("source")
	require.NoError(t, err)
	handle, edits := database.WithAccess(store.FullAccess), make([]store.Edit, documentCount)
	for index := range edits {
		edits[index].ID = strconv.Itoa(index)
	}
	_, err = handle.Write(edits)
	require.NoError(t, err)
	s := newSession(NewEngine(Tuning{PageOffers: pageOffers}), ClientOptions{Options: Options{Handle: handle}})
	s.peer = new(protocol.Hello)
	f := &feedScanner{session: s, pages: &pageQueue{session: s}, cursors: []store.Cursor{{}}, handle: handle, peerOrigins: []uint64{1}}
	for range scanCount {
		require.NoError(t, f.scanFeed(t.Context()))
	}
	if expected := documentCount - scanCount*pageOffers; f.pages.unscannedCount != expected {
		t.Errorf("unscannedCount = %d, expected %d", f.pages.unscannedCount, expected)
	}
}
