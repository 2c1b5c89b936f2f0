package store

import (
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The lease names the record, which this hub never stores, so no commit of the document ends it.
func TestAbandonedDownloadOfARecordEndsOnceItsEditHasArrivedByAnotherRoute(t *testing.T) {
	knownbug.ExpectFailure(t, 1698, "the hub keeps attachment bytes = true")
	bubbletest.Run(t, func(t *testing.T) {
		peer, hub := newHub(t), newHub(t)
		photos := peer.putAttachments("a", "crew", "photo")
		upload, err := hub.WithHidden().ResumeDownload(pendingRecordPrefix+strings.Repeat("0", 32), photos[0])
		require.NoError(t, err)
		upload.Close()
		syncDocument(t, peer.Handle, hub.Handle, "a")
		hub.put("a", "no attachment", "crew")
		time.Sleep(time.Hour)
		waitForCollection()
		requireEqual(t, "the hub keeps attachment bytes", hub.db.AttachmentBytes() > 0, false)
	})
}
