package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestDeviceRepairsTheAttachmentOfItsQuarantinedEdit(t *testing.T) {
	for name, test := range map[string]struct {
		upstream, id string
		isManual     bool
	}{
		"creation at a hub":          {"hub", "new-order", false},
		"edit at a forwarding depot": {"depot", "order", true},
	} {
		t.Run(name, func(t *testing.T) {
			upstream, id, isManual := test.upstream, test.id, test.isManual
			t.Parallel()
			runQuarantineTest(t, func(f *quarantineFixture) {
				link := node.Link{Database: databaseName, Upstreams: buildURLs(upstream), Channels: []string{"crew"}, Token: "tablet", Manual: isManual}
				require.NoError(f.t, f.tablet.SetLink(link))
				photo := f.tablet.storeAttachment([]byte("photo"))
				f.tablet.edit(id, "mistyped", photo)
				f.uploadEdits()
				f.requireQuarantine(1)
				f.tablet.removeBlobFiles(photo.SHA256)
				_, err := f.tablet.getHandle().FetchAttachment(f.t.Context(), id, photo.SHA256)
				require.ErrorIs(f.t, err, store.ErrCorruption)
				if waitUntilQuiescent(); isManual {
					f.uploadEdits()
				}
				content, err := f.tablet.getHandle().OpenAttachment(id, photo.SHA256)
				require.NoError(f.t, err)
				require.NoError(f.t, content.Close())
				f.requireQuarantine(1)
			})
		})
	}
}

func TestFormerReaderGetsNoContentThatItsQuarantinedEditOnlyRefersTo(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		photo := f.hub.storeAttachment([]byte("photo"))
		f.hub.edit("order", "crew", photo)
		f.connectTablet("hub")
		f.tablet.sync()
		f.tablet.edit("order", "mistyped", photo)
		f.uploadEdits()
		if record := f.requireQuarantine(1)[0]; record.ByteCount != record.PushByteCount+photo.Length {
			f.t.Fatalf("the record %+v lacks the attachment", record)
		}
		formerReader := store.Access{Name: "tablet", Read: []string{"other"}}
		_, err := f.hub.getDatabase().WithAccess(formerReader).ServeAttachment("session", "order", photo.SHA256)
		require.ErrorIs(f.t, err, store.ErrNotFound)
	})
}
