package store

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// A link stores its sync status every second while it uploads. Those writes must leave room for a commit that frees attachments.
func TestFullTabletFreesAttachmentsAfterMetadataWrites(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const statusWriteCount, statusBytes = 300, 4 << 10
		hub := newFixture(t)
		tablet, disk := newSmallTablet(t)
		hub.putAttachments("a", "crew", buildMebibytes("abc")...)
		syncDocument(t, hub.Handle, tablet.Handle, "a")
		waitForCollection()
		disk.Fill(0)
		for range statusWriteCount {
			if err := tablet.db.PutMetadata(MetadataEntry{Key: "status", Value: make([]byte, statusBytes)}); err != nil {
				require.ErrorIs(t, err, ErrDiskFull)
			}
			time.Sleep(time.Second)
		}
		if _, err := writeEdit(tablet.Handle, Edit{ID: "a", Parent: tablet.getLeaves("a")[0], Deleted: true}); err != nil {
			t.Fatalf("the tablet refuses the deletion: %v", err)
		}
		time.Sleep(2 * collectionInterval)
		tablet.requireFiles()
	})
}
