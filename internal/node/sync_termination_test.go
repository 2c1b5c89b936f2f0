package node_test

import (
	"encoding/hex"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestPushReturnsWhilePhotosKeepArriving(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeDocument(f.tablet, "earlier", 10, 100_000)
		f.link.Store(&unreliableLink{bytesPerSecond: 200_000, roundTrip: 20 * time.Millisecond, budgetBytes: 300_000})
		f.writeDocuments(f.tablet, 5, 10, 100_000)
		defer startWriting(400*time.Millisecond, func() { f.writeDocuments(f.tablet, 1, 10, 100_000) })()
		_, err := f.syncFor(time.Minute, nil)
		require.NoError(t, err)
		f.hub.requireGenerations("earlier", 1)
	})
}

func TestRestoredDepotBecomesReadyWhileALargeCredentialKeepsChanging(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		issuer := f.hub.startAuthentication()
		replaceCredential := func() {
			channels := make([]string, 3000)
			for index := range channels {
				channels[index] = hex.EncodeToString(f.generateBytes(12))
			}
			credential := auth.Credential{Name: "supervisor", Role: auth.RoleTablet, Grants: auth.Grants{databaseName: {Read: channels}}}
			_, err := issuer.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}, Replace: true})
			require.NoError(t, err)
		}
		replaceCredential()
		defer startWriting(time.Second, replaceCredential)()
		link := &unreliableLink{bytesPerSecond: 30_000, roundTrip: 20 * time.Millisecond, budgetBytes: connectionBudgetBytes}
		f.wrapConnection = func(conn net.Conn) net.Conn { return link.relayConnection(conn) }
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: crewChannels})
		defer depot.stop()
		time.Sleep(time.Minute)
		require.NoError(t, depot.CheckReady(auth.DatabaseName))
	})
}

func TestHotDocumentWithManyLargeLeavesArrives(t *testing.T) {
	if bubbletest.IsRaceBuild {
		t.Skip("it writes gigabytes, which takes minutes under the race detector")
	}
	// The link carries a state in 3 s. A wide one takes two, because its first transfer only lists the bodies.
	for leafCount, timeout := range map[int]time.Duration{8: 7 * time.Second, 24: 10 * time.Second} {
		t.Run(fmt.Sprint(leafCount, " leaves"), func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				bodyBytes := 24 << 20 / leafCount
				f.writeBranches(f.hub, leafCount, bodyBytes, 1)
				f.link.Store(&unreliableLink{bytesPerSecond: 8 << 20, roundTrip: 20 * time.Millisecond})
				stop := startWriting(125*time.Millisecond, func() {
					oldest := f.hub.listLeaves("wide")[leafCount-1]
					_, err := f.hub.getHandle().Write([]store.Edit{{ID: "wide", Parent: oldest, Channels: crewChannels, Body: f.generateBody(bodyBytes)}})
					require.NoError(t, err)
				})
				_, _ = f.syncFor(timeout, nil)
				stop()
				if f.tablet.listLeaves("wide") == nil {
					t.Error("the tablet has no state of the document")
				}
				f.link.Store(nil)
				f.tablet.sync()
				f.requireConverged()
				time.Sleep(time.Second)
				if byteCount := f.hub.measureRetainedBytes("wide"); byteCount > 0 {
					t.Errorf("the hub retains %d bytes after the sync, expected 0", byteCount)
				}
			})
		})
	}
}

func TestImportedRevisionsDoNotReturnToTheirUploader(t *testing.T) {
	t.Run("with a checkpoint", func(t *testing.T) { checkImportedUpload(t, "hub") })
	t.Run("without a checkpoint", func(t *testing.T) { checkImportedUpload(t, "empty") })
}

// checkImportedUpload fails if a tablet downloads the bodies that it has imported and uploaded to upstream.
func checkImportedUpload(t *testing.T, upstream string) {
	runResumeTest(t, func(f *resumeFixture) {
		f.add("empty", node.RoleHub, node.Link{})
		f.tablet = f.add("importer", node.RoleTablet, node.Link{Upstreams: buildURLs(upstream), Channels: crewChannels, Token: "token", Manual: true})
		f.tablet.sync()
		for index := range 50 {
			path := []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte(f.generateBytes(16)))}
			f.writeEdits(f.tablet, store.Edit{ID: fmt.Sprint("order-", index), Path: path, Body: f.generateBody(5000)})
		}
		upload := f.tablet.sync()
		if byteCount := upload.BytesReceived + f.tablet.sync().BytesReceived; byteCount > upload.BytesSent/4 {
			t.Errorf("the next sync downloaded %d bytes after an upload of %d, expected at most a quarter", byteCount, upload.BytesSent)
		}
	})
}

func TestHotDocumentWithManyBranchesBlocksNoFirstDownload(t *testing.T) {
	for _, budgetBytes := range []int64{0, connectionBudgetBytes} {
		runResumeTest(t, func(f *resumeFixture) {
			f.writeBranches(f.hub, 2000, 300, 3)
			f.writeDocuments(f.hub, 20, 100, 0)
			f.link.Store(&unreliableLink{bytesPerSecond: 100_000, roundTrip: 50 * time.Millisecond, budgetBytes: budgetBytes})
			defer startWriting(100*time.Millisecond, func() { f.writeDocument(f.hub, "wide", 300, 0) })()
			_, err := f.syncFor(150*time.Second, nil)
			require.NoError(t, err)
			f.tablet.requireDocumentCount(22)
		})
	}
}
