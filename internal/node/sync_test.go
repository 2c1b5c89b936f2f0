package node_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// runFleetTest runs test with the default sizes and with sizes that force many pages and frames.
func runFleetTest(t *testing.T, test func(t *testing.T, f *fleet)) {
	t.Helper()
	for name, tuning := range map[string]replicate.Tuning{
		"default": {},
		"small":   {PageOffers: 7, FrameBytes: 2048, ReconcileThreshold: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				f.tuning = tuning
				test(t, f)
			})
		})
	}
}

func (f *fleet) addHubPair() (a, b *member) {
	a = f.add("hub-a", node.RoleHub, node.Link{Peers: buildURLs("hub-b")})
	b = f.add("hub-b", node.RoleHub, node.Link{Peers: buildURLs("hub-a")})
	waitUntilQuiescent()
	return a, b
}

func TestCatchUpAcrossPrunedHistory(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		for _, id := range []string{"unedited", "both", "tablet-only"} {
			hub.editRepeatedly(id, "crew", 6)
		}
		hub.edit("elsewhere", "other")
		tablet.sync()
		hub.editRepeatedly("unedited", "crew", 84)
		hub.editRepeatedly("both", "crew", 84)
		tablet.editRepeatedly("both", "crew", 5)
		tablet.editRepeatedly("tablet-only", "crew", 20)
		if status := tablet.getStatus(); status.PendingEdits != 2 || status.CaughtUp {
			t.Fatalf("status %+v, expected 2 pending edits", status)
		}
		tablet.sync()
		for _, m := range []*member{hub, tablet} {
			m.requireGenerations("unedited", 90)
			m.requireGenerations("both", 90, 11)
			m.requireGenerations("tablet-only", 26)
		}
		tablet.requireGenerations("elsewhere")
		if status := tablet.getStatus(); status.PendingEdits != 0 || status.Percent != 100 || status.LastComplete.IsZero() {
			t.Fatalf("status %+v, expected a complete sync", status)
		}
		if result := tablet.sync(); result.Pull.Total+result.Push.Total != 0 {
			t.Fatalf("a second sync moved documents: %+v", result)
		}
	})
}

func TestUpstreamWithoutCheckpointMovesOnlyTheDifference(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, _ := f.addHubPair()
		tablet := f.addTablet("tablet", "crew", "hub-a", "hub-b")
		a.editMany("crew", 200)
		waitUntilQuiescent()
		tablet.sync()
		a.editMany("crew", 30)
		waitUntilQuiescent()
		a.stop()
		tablet.edit("crew-0100", "crew")
		if result := tablet.sync(); result.Peer != "hub-b" || result.Pull.Total != 31 || result.Pull.Changed != 30 || result.Push.Total != 1 {
			t.Fatalf("result %+v, expected 30 pulled, the edited one compared, and 1 pushed through hub-b", result)
		}
	})
}

func TestSilentUpstreamFailsOverInSeconds(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{}).edit("a", "crew")
		f.silent = "dead"
		if result := f.addTablet("tablet", "crew", "dead", "hub").sync(); result.Duration() > 4*time.Second {
			t.Fatalf("sync took %v of simulated time, expected at most 4 s", result.Duration())
		}
	})
}

func (m *member) storeAttachment(content []byte) revtree.Attachment {
	info, release, err := m.getDatabase().Blobs().Put(bytes.NewReader(content))
	require.NoError(m.fleet.t, err)
	m.fleet.t.Cleanup(release)
	return revtree.Attachment{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}
}

func TestLinkThatKeepsDroppingFinishes(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		photo := make([]byte, 2<<20)
		_, _ = rand.Read(photo)
		attachment := hub.storeAttachment(photo)
		hub.edit("photo-1", "crew", attachment)
		hub.edit("photo-2", "crew", attachment)
		hub.editMany("crew", 300)
		f.byteLimit.Store(300 << 10)
		if result := tablet.sync(); result.BytesReceived > int64(len(photo))*3/2 {
			t.Fatalf("received %d bytes for one attachment of %d, expected it to resume", result.BytesReceived, len(photo))
		}
		tablet.requireDocumentCount(302)
		reader, err := tablet.getHandle().OpenAttachment("photo-2", attachment.SHA256)
		require.NoError(t, err)
		defer reader.Close()
		if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, photo) {
			t.Fatalf("read %d bytes, %v; expected the photo", len(content), err)
		}
	})
}

func TestLargeDocumentIsStagedAcrossSessions(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		const branchCount = 300
		var edits []store.Edit
		for range branchCount {
			var text strings.Builder
			for range 600 {
				text.WriteString(rand.Text())
			}
			revision, err := revtree.NewRevisionID(1, rand.Text())
			require.NoError(t, err)
			body := fmt.Appendf(nil, `{"channels":["crew"],"text":%q}`, text.String())
			edits = append(edits, store.Edit{ID: "wide", Body: body, Channels: []string{"crew"}, Path: []revtree.RevisionID{revision}})
		}
		_, err := hub.getHandle().Write(edits)
		require.NoError(t, err)
		f.byteLimit.Store(1 << 20)
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.sync()
		if leaves := tablet.listLeaves("wide"); len(leaves) != branchCount || !slices.Equal(leaves, hub.listLeaves("wide")) {
			t.Fatalf("tablet holds %d leaves, expected the hub's %d", len(leaves), branchCount)
		}
	})
}

func TestRefusedDocumentIsNamedAndRetried(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.grants["token"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}}
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
		tablet.edit("refused", "other")
		tablet.edit("accepted", "crew")
		for range 2 {
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			status := tablet.getStatus()
			if !errors.Is(err, node.ErrIncomplete) || status.PendingEdits != 1 || len(status.Refused) != 1 || status.Refused[0].ID != "refused" {
				t.Fatalf("error %v, status %+v; expected one refused document", err, status)
			}
		}
		hub.requireDocumentCount(1)
		tablet.requireDocumentCount(2)
		f.grants["token"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "other"}}
		tablet.sync()
		hub.requireDocumentCount(2)
	})
}

func TestPeersTransferEachDocumentOnce(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := f.addHubPair()
		a.editMany("crew", 100)
		waitUntilQuiescent()
		b.requireDocumentCount(100)
		if sent, received := a.getStatus().Progress.Push.Done, b.getStatus().Progress.Pull.Done; sent != 100 || received != 100 {
			t.Fatalf("the two sessions sent %d documents and received %d, expected 100", sent, received)
		}
		if status := a.getStatus(); !status.CaughtUp {
			t.Fatalf("status %+v, expected it to be caught up", status)
		}
	})
}

func TestOfflineNodeResumesAndIsListed(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		waitUntilQuiescent()
		tablet.SetOnline(false)
		hub.edit("a", "crew")
		time.Sleep(time.Hour)
		tablet.requireDocumentCount(0)
		hub.restartFrom(hub.disk)
		devices, err := hub.Devices(databaseName)
		if err != nil || len(devices) != 1 || devices[0].Name != "tablet" || devices[0].Connected || devices[0].LagSeconds != 3600 {
			t.Fatalf("devices %+v, %v; expected one tablet that lags by an hour", devices, err)
		}
		tablet.SetOnline(true)
		waitUntilQuiescent()
		tablet.requireDocumentCount(1)
	})
}

func TestLocalReplicationFiltersAndCancels(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("crew", 20)
		hub.editMany("other", 20)
		request := adhoc.Request{
			Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: "copy"}, CreateTarget: true, Channels: []string{"crew"},
		}
		result, err := hub.Replications().Run(t.Context(), request)
		if err != nil || result.DocumentsWritten != 20 {
			t.Fatalf("result %+v, %v; expected 20 documents written", result, err)
		}
		request.Continuous = true
		_, err = hub.Replications().Run(t.Context(), request)
		require.NoError(t, err)
		hub.edit("before", "crew")
		waitUntilQuiescent()
		require.NoError(t, hub.Replications().Cancel(request.ID()))
		hub.edit("after", "crew")
		waitUntilQuiescent()
		copied, err := hub.Store().Database("copy")
		require.NoError(t, err)
		if count := copied.Info().DocumentCount; count != 21 || len(hub.Tasks()) != 0 {
			t.Fatalf("copy holds %d documents with tasks %v, expected 21 and none", count, hub.Tasks())
		}
	})
}

func TestTabletReturnsToItsPreferredUpstream(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, _ := f.addHubPair()
		a.stop()
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-a", "hub-b"), Channels: []string{"crew"}})
		for _, expected := range []string{"https://hub-b", "https://hub-a"} {
			time.Sleep(10 * time.Minute)
			if status := tablet.getStatus(); status.Server != expected {
				t.Fatalf("status %+v, expected server %s", status, expected)
			}
			a.restartFrom(a.disk)
		}
	})
}

func TestReconciliationOffersOnlyTheRangesThatDiffer(t *testing.T) {
	const documentCount = 3000
	receivedBytes := map[int]int64{}
	for _, threshold := range []int{100, 2 * documentCount} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newFleet(t)
			f.tuning = replicate.Tuning{ReconcileThreshold: threshold}
			a, b := f.addHubPair()
			tablet := f.addTablet("tablet", "crew", "hub-a", "hub-b")
			a.editMany("crew", documentCount)
			tablet.sync()
			waitUntilQuiescent()
			a.stop()
			b.editMany("crew", 3)
			result := tablet.sync()
			receivedBytes[threshold] = result.BytesReceived + result.BytesSent
			if result.Pull.Changed != 3 {
				t.Fatalf("result %+v, expected 3 changed documents", result)
			}
		})
	}
	if withRanges, without := receivedBytes[100], receivedBytes[2*documentCount]; 4*withRanges > without {
		t.Errorf("moved %d bytes with range digests and %d without, expected less than a quarter", withRanges, without)
	}
	t.Log("bytes by threshold:", receivedBytes)
}
