package node_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestFasterSessionCompletesASharedDownload(t *testing.T) {
	const photoBytes, slowRate, fastRate = 3_000_000, 20_000, 300_000
	for name, test := range map[string]struct {
		continuousRate, oneShotRate int
		timeout                     time.Duration
	}{
		"faster one-shot session":   {slowRate, fastRate, 20 * time.Second},
		"faster continuous session": {fastRate, slowRate, 25 * time.Second},
		"equal rates":               {slowRate, slowRate, 170 * time.Second},
	} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				continuousLink := &unreliableLink{bytesPerSecond: test.continuousRate, roundTrip: 200 * time.Millisecond}
				oneShotLink := &unreliableLink{bytesPerSecond: test.oneShotRate, roundTrip: 200 * time.Millisecond}
				f.writeDocument(source, "order", 100, photoBytes)
				f.link.Store(continuousLink)
				f.connectTablet()
				defer f.tablet.stop()
				time.Sleep(2 * time.Second)
				f.link.Store(oneShotLink)
				_, err := f.syncFor(test.timeout, nil)
				require.NoError(f.t, err)
				target.requireGenerations("order", 1)
				waitUntilQuiescent()
				if byteCount := continuousLink.deliveredBytes.Load() + oneShotLink.deliveredBytes.Load(); byteCount > photoBytes*5/4 {
					f.t.Errorf("the links delivered %d bytes for an attachment of %d", byteCount, photoBytes)
				}
				f.tablet.requireBacklog(0, 0)
			})
		})
	}
}

func TestDocumentsWithTheSameAttachmentWaitWithoutPolling(t *testing.T) {
	const documentCount, manualBytes, maxOpensPerDocument = 300, 1_000_000, 5
	runResumeTest(t, func(f *resumeFixture) {
		edits := make([]store.Edit, documentCount)
		template := f.generateEdit(f.hub, "", 10, manualBytes)
		for index := range edits {
			edits[index] = template
			edits[index].ID = fmt.Sprint("order-", index)
		}
		f.writeEdits(f.hub, edits...)
		var openCount atomic.Int64
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, hex.EncodeToString(template.Attachments[0].SHA256[:])) {
				openCount.Add(1)
			}
			return nil
		}))
		link := &unreliableLink{bytesPerSecond: 100_000, roundTrip: 200 * time.Millisecond}
		f.link.Store(link)
		depot, err := node.Open(node.Options{
			Store: store.Options{Directory: "data", FS: disk}, Role: node.RoleDepot, Connect: f.connect,
			Links: []node.Link{{Database: databaseName, Upstreams: buildURLs("hub"), Manual: true}},
		})
		require.NoError(f.t, err)
		m := &member{Node: depot, fleet: f.fleet, name: "depot"}
		defer m.stop()
		m.sync()
		m.requireDocumentCount(documentCount + 1)
		if count := openCount.Load(); count < documentCount || count > documentCount*maxOpensPerDocument {
			f.t.Errorf("the attachment was opened %d times for %d documents", count, documentCount)
		}
		if byteCount := link.deliveredBytes.Load(); byteCount > manualBytes*5/4 {
			f.t.Errorf("the link delivered %d bytes for an attachment of %d", byteCount, manualBytes)
		}
	})
}

// Each photo takes longer than the sender keeps a replaced one without a lease.
func TestDocumentKeepsItsQueuePositionWhenItsAttachmentIsReplaced(t *testing.T) {
	const backlogCount, photoBytes, photoDuration = 20, 100_000, 10 * time.Second
	runInBothDirections(t, "backlog", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, target := getEnds(f)
			f.writeDocuments(source, backlogCount, 10, photoBytes)
			f.writeDocument(source, "order", 10, photoBytes)
			f.writeDocuments(source, 3*backlogCount, 10, photoBytes)
			f.link.Store(&unreliableLink{bytesPerSecond: photoBytes / int(photoDuration.Seconds()), roundTrip: 200 * time.Millisecond})
			f.connectTablet()
			defer f.tablet.stop()
			for len(target.listLeaves("order")) == 0 {
				if count := target.getDatabase().Info().DocumentCount; count > 2*backlogCount {
					f.t.Fatalf("%d documents have arrived before the one at position %d", count, backlogCount+1)
				}
				time.Sleep(3 * time.Second)
				f.writeDocument(source, "order", 10, photoBytes)
			}
		})
	})
}
