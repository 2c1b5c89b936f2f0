package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/store"
)

func TestSyncThatUploadsAnEditHidesTheReassignedDocument(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeEdits(f.tablet, store.Edit{ID: "first", Body: []byte(`{"channels":["crew"],"status":"done"}`)})
		f.hub.edit("first", "other")
		f.useSlowLink(1 << 30) // The pull ends before the edit arrives.
		f.tablet.sync()
		f.hub.requireGenerations("first", 2, 2)
		f.tablet.requireDocumentCount(0)
	})
}

func TestSyncThatUploadsAHandoverHidesTheDocument(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.setGrant("token", crewChannels, []string{"crew", "other"})
		f.tablet.edit("first", "other")
		f.useSlowLink(1 << 30) // The pull ends before the edit arrives.
		f.tablet.sync()
		f.hub.requireGenerations("first", 2)
		f.tablet.requireDocumentCount(0)
	})
}

func TestSyncThatMovesADocumentIntoTheSubscriptionDownloadsItsOtherLeaves(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.hub.edit("first", "crew")
		f.tablet.edit("first", "other")
		f.tablet.setLink("other", "hub")
		f.useSlowLink(1 << 30) // The pull ends before the edit arrives.
		f.tablet.sync()
		f.hub.requireGenerations("first", 2, 2)
		f.tablet.requireGenerations("first", 2, 2)
	})
}
