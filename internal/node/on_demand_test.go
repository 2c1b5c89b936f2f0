package node_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const onDemandPhotoBytes = 100_000

// dialAttachmentServer stands in for the HTTP API. fleet.byteLimit cuts its responses too.
func (f *fleet) dialAttachmentServer(_ context.Context, _, address string) (net.Conn, error) {
	name, _, _ := net.SplitHostPort(address)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	m := f.members[name]
	if m == nil || m.Node == nil || name == f.unreachable {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	target := m.Node
	go func() {
		defer server.Close()
		request, err := http.ReadRequest(bufio.NewReader(server))
		database, databaseError := target.Store().Database(databaseName)
		if err != nil || databaseError != nil {
			return
		}
		f.mutex.Lock()
		access := f.grants[strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")]
		onRequest := f.onAttachmentRequest
		f.mutex.Unlock()
		if onRequest != nil {
			onRequest()
		}
		recorder := httptest.NewRecorder()
		if strings.HasSuffix(request.URL.Path, "/_rollback_report") {
			if target.AcceptRollbackReport(database.WithAccess(access), request.URL.Query()) != nil {
				recorder.WriteHeader(http.StatusForbidden)
			}
		} else if !strings.HasSuffix(request.URL.Path, "/_attachment") {
			recorder.WriteHeader(http.StatusNotFound)
		} else if err := target.ServeAttachment(context.Background(), recorder, request.URL.Query(), database.WithAccess(access)); errors.Is(err, node.ErrAttachmentsPaused) {
			recorder.WriteHeader(http.StatusServiceUnavailable)
		} else if err != nil {
			recorder.WriteHeader(http.StatusNotFound)
		}
		var response bytes.Buffer
		_ = recorder.Result().Write(&response)
		if limit := f.byteLimit.Load(); limit > 0 {
			response.Truncate(min(response.Len(), int(limit)))
		}
		f.attachmentBytes.Add(int64(response.Len()))
		_, _ = response.WriteTo(server)
	}()
	return client, nil
}

func generateOnDemandPhoto(id string) []byte {
	var seed [32]byte
	copy(seed[:], id)
	content := make([]byte, onDemandPhotoBytes)
	_, _ = rand.NewChaCha8(seed).Read(content)
	return content
}

// attachPhoto gives the document id the content generateOnDemandPhoto(id).
func (m *member) attachPhoto(id string) revtree.Attachment {
	m.fleet.t.Helper()
	info, release, err := m.getDatabase().PutBlob(bytes.NewReader(generateOnDemandPhoto(id)))
	require.NoError(m.fleet.t, err)
	defer release()
	photo := revtree.Attachment{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}
	m.edit(id, "crew", photo)
	return photo
}

func (m *member) fetchPhoto(id string, photo revtree.Attachment) error {
	reader, err := m.getHandle().FetchAttachment(m.fleet.t.Context(), id, photo.SHA256)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	if err == nil && !bytes.Equal(content, generateOnDemandPhoto(id)) {
		return fmt.Errorf("%s returns wrong content for %s", m.name, id)
	}
	return err
}

func (m *member) requireDownloaded(expected bool, photos ...revtree.Attachment) {
	m.fleet.t.Helper()
	for index, photo := range photos {
		if actual := !m.getDatabase().Blobs().IsAbsent(photo.SHA256); actual != expected {
			m.fleet.t.Fatalf("%s has the content of photo %d: %v, expected %v", m.name, index, actual, expected)
		}
	}
}

func (m *member) requireSyncFailure(expectedText string) {
	m.fleet.t.Helper()
	_, err := m.Sync(m.fleet.t.Context(), databaseName, nil)
	require.ErrorIs(m.fleet.t, err, node.ErrIncomplete)
	if !strings.Contains(err.Error(), expectedText) {
		m.fleet.t.Fatalf("sync of %s: %v, expected the text %q", m.name, err, expectedText)
	}
}

func buildOnDemandLink(budgetBytes int64, upstreams ...string) node.Link {
	return node.Link{Database: databaseName, Upstreams: buildURLs(upstreams...), Channels: []string{"crew"}, Manual: true, OnDemand: true, AttachmentBudgetBytes: budgetBytes}
}

func (f *fleet) addOnDemandDepot(isOnDemand bool, token string) *member {
	link := node.Link{Upstreams: buildURLs("hub-1"), Channels: []string{"crew"}, OnDemand: isOnDemand, Token: token}
	defer waitUntilQuiescent()
	return f.add("depot", node.RoleDepot, link)
}

func runWithTwoHubs(t *testing.T, test func(t *testing.T, f *fleet, hub1, hub2 *member)) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub1 := f.add("hub-1", node.RoleHub, node.Link{Peers: buildURLs("hub-2")})
		hub2 := f.add("hub-2", node.RoleHub, node.Link{Peers: buildURLs("hub-1")})
		waitUntilQuiescent()
		test(t, f, hub1, hub2)
	})
}

func TestOnDemandLinkDownloadsWhatIsOpened(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		a, b := hub.attachPhoto("a"), hub.attachPhoto("b")
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "unknown", "hub-1"))
		if result := tablet.sync(); result.BytesReceived > 2000 {
			t.Errorf("the sync received %d bytes, expected no content", result.BytesReceived)
		}
		tablet.SetOnline(false)
		require.ErrorIs(t, tablet.fetchPhoto("a", a), store.ErrNotDownloaded)
		require.ErrorIs(t, tablet.fetchPhoto("a", a), node.ErrOffline)
		tablet.SetOnline(true)

		f.byteLimit.Store(onDemandPhotoBytes / 10)
		require.NoError(t, tablet.fetchPhoto("a", a))
		if actual := f.attachmentBytes.Load(); actual > onDemandPhotoBytes*11/10 {
			t.Errorf("a download over connections that break took %d bytes, expected about %d", actual, onDemandPhotoBytes)
		}
		f.byteLimit.Store(0)
		tablet.requireDownloaded(false, b)

		var backup bytes.Buffer
		require.NoError(t, tablet.Store().Backup(t.Context(), &backup))
		options := store.Options{Directory: "data", FS: vfs.NewCrashableMem()}
		require.NoError(t, store.Restore(&backup, options))
		if report, err := store.Check(options); err != nil || len(report.Problems) > 0 || report.BlobCount != 1 || tablet.Store().Damage() != nil {
			t.Errorf("check of the restored tablet: %+v, error %v, damage %v; expected one attachment and no problem", report, err, tablet.Store().Damage())
		}
		_, err := node.Open(node.Options{Store: options, Role: node.RoleHub})
		require.ErrorIs(t, err, node.ErrInvalidRequest)

		link := buildOnDemandLink(0, "hub-1")
		link.OnDemand = false
		require.NoError(t, tablet.SetLink(link))
		if status := tablet.getStatus(); status.CaughtUp || status.Attachments.PendingCount != 1 {
			t.Errorf("status after the mode has ended: %+v, expected one pending attachment", status)
		}
		tablet.sync()
		tablet.requireDownloaded(true, a, b)
	})
}

func TestEvictionSparesPinnedAndRecentlyUsedAttachments(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photos := map[string]revtree.Attachment{}
		for _, id := range []string{"pinned", "a", "b", "c"} {
			photos[id] = hub.attachPhoto(id)
		}
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(onDemandPhotoBytes*7/2, "hub-1"))
		tablet.sync()
		require.NoError(t, tablet.SetPin(databaseName, store.Pin{ID: "pinned"}, true))
		require.ErrorIs(t, tablet.SetPin(databaseName, store.Pin{ID: "absent"}, true), store.ErrNotFound)
		tablet.restartFrom(tablet.copyDisk())
		tablet.sync()
		for _, id := range []string{"a", "b", "a", "c"} {
			time.Sleep(10 * time.Second)
			require.NoError(t, tablet.fetchPhoto(id, photos[id]))
		}
		waitUntilQuiescent()
		tablet.requireDownloaded(true, photos["pinned"], photos["a"], photos["c"])
		tablet.requireDownloaded(false, photos["b"])
	})
}

func TestDamagedPinnedAttachmentIsDownloadedAgain(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		photo := f.add("hub", node.RoleHub, node.Link{}).attachPhoto("a")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), OnDemand: true})
		waitUntilQuiescent()
		require.NoError(t, tablet.SetPin(databaseName, store.Pin{ID: "a"}, true))
		waitUntilQuiescent()
		require.NoError(t, tablet.disk.Remove(fmt.Sprintf("data/blobs/1/%x/%x", photo.SHA256[:1], photo.SHA256)))
		time.Sleep(10 * time.Minute)
		tablet.requireDownloaded(true, photo)
	})
}

func TestOneSyncSufficesToKeepTheBudget(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("a")
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(1, "hub-1"))
		tablet.sync()
		waitUntilQuiescent()
		require.NoError(t, tablet.fetchPhoto("a", photo))
		waitUntilQuiescent()
		tablet.requireDownloaded(false, photo)
	})
}

func TestEvictionWaitsForTwoHubs(t *testing.T) {
	for _, upstream := range []string{"hub-1", "depot"} {
		runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
			hub2.stop()
			f.addOnDemandDepot(false, "")
			link := buildOnDemandLink(1, upstream)
			link.Manual = false
			tablet := f.add("tablet", node.RoleTablet, link)
			own, pulled := tablet.attachPhoto("own"), hub1.attachPhoto("pulled")
			waitUntilQuiescent()
			require.NoError(t, tablet.fetchPhoto("pulled", pulled))
			waitUntilQuiescent()
			hub1.requireDownloaded(true, own)
			tablet.requireDownloaded(true, own, pulled)

			hub2.start()
			waitUntilQuiescent()
			hub2.requireDownloaded(true, own, pulled)
			tablet.requireDownloaded(false, own, pulled)
			require.NoError(t, tablet.fetchPhoto("own", own))
		})
	}
}

func TestSingleHubPermitsNoEviction(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(1, "hub"))
		photo := tablet.attachPhoto("a")
		tablet.sync()
		tablet.sync()
		waitUntilQuiescent()
		tablet.requireDownloaded(true, photo)
	})
}

// The offline edit refers to content that the tablet has never had.
func TestOfflineEditOutlivesAChangeOfItsDocument(t *testing.T) {
	for name, change := range map[string]func(hub *member, photo revtree.Attachment){
		"photo removed": func(hub *member, _ revtree.Attachment) { hub.edit("a", "crew") },
		"reassigned":    func(hub *member, photo revtree.Attachment) { hub.edit("a", "other", photo) },
	} {
		for _, upstream := range []string{"hub-1", "hub-2", "depot"} {
			t.Run(name+"/"+upstream, func(t *testing.T) {
				runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
					f.mutex.Lock()
					f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}, Tier: store.TierDevice}
					f.grants["depot"] = store.Access{Name: "depot", Read: []string{"crew"}, WriteAll: true, Tier: store.TierDepot}
					f.mutex.Unlock()
					photo := hub1.attachPhoto("a")
					f.addOnDemandDepot(false, "depot")
					link := buildOnDemandLink(0, "depot")
					link.Token = "tablet"
					tablet := f.add("tablet", node.RoleTablet, link)
					tablet.sync()
					waitUntilQuiescent()
					tablet.edit("a", "crew", photo)
					change(hub1, photo)
					time.Sleep(time.Hour)
					require.NoError(t, errors.Join(hub1.getDatabase().Compact(t.Context()), hub2.getDatabase().Compact(t.Context())))

					link.Upstreams = buildURLs(upstream)
					require.NoError(t, tablet.SetLink(link))
					tablet.sync()
					waitUntilQuiescent()
					tablet.requireDownloaded(false, photo)
					for _, hub := range []*member{hub1, hub2} {
						hub.requireGenerations("a", 2, 2)
						require.NoError(t, hub.fetchPhoto("a", photo))
					}
				})
			})
		}
	}
}

func TestOnDemandDepotServesEveryKindOfClient(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		opened := hub.attachPhoto("opened")
		depot := f.addOnDemandDepot(true, "")
		depot.requireDownloaded(false, opened)
		tablet := f.add("tablet", node.RoleTablet, buildOnDemandLink(0, "depot"))
		tablet.sync()
		require.NoError(t, tablet.fetchPhoto("opened", opened))
		depot.requireDownloaded(true, opened)

		synced := hub.attachPhoto("synced")
		hub.edit("text", "crew")
		waitUntilQuiescent()
		eager := f.addTablet("eager", "crew", "depot")
		f.mutex.Lock()
		f.unreachable = "hub-1"
		f.mutex.Unlock()
		eager.requireSyncFailure("the server holds attachments on demand")
		eager.requireDocumentCount(2)
		f.mutex.Lock()
		f.unreachable = ""
		f.mutex.Unlock()
		uploaded := eager.attachPhoto("uploaded")
		eager.sync()
		eager.requireDownloaded(true, opened, synced)
		waitUntilQuiescent()
		require.NoError(t, hub.fetchPhoto("uploaded", uploaded))
	})
}

func TestDigestGivesNoContentOnDemand(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
		photo := hub.attachPhoto("foreign")
		hub.edit("own", "other")
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1"), OnDemand: true})
		waitUntilQuiescent()
		require.NoError(t, depot.fetchPhoto("foreign", photo))
		for _, server := range []*member{hub, depot} {
			handle := server.getDatabase().WithAccess(store.Access{Name: "tablet", Read: []string{"other"}, Tier: store.TierDevice})
			for _, id := range []string{"own", "foreign", "absent"} {
				if content, err := handle.ServeOnDemand(t.Context(), store.AttachmentRequest{ID: id, Attachment: photo}, true); err == nil {
					t.Errorf("%s serves another crew's content as that of %q", server.name, id)
					_ = content.Close()
				}
			}
		}
	})
}

func TestPausedAttachmentsLetDocumentsSync(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, _ *member) {
			tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub-1"), OnDemand: isOnDemand})
			waitUntilQuiescent()
			tablet.SetAttachmentsPaused(true)
			up, down := tablet.attachPhoto("up"), hub.attachPhoto("down")
			tablet.edit("text up", "crew")
			hub.edit("text down", "crew")
			waitUntilQuiescent()
			hub.requireGenerations("text up", 1)
			hub.requireGenerations("up")
			tablet.requireGenerations("text down", 1)
			if isOnDemand {
				require.NoError(t, tablet.SetPin(databaseName, store.Pin{ID: "down", Name: "photo"}, true))
				require.ErrorIs(t, tablet.fetchPhoto("down", down), node.ErrAttachmentsPaused)
			}
			if status := tablet.getStatus(); status.CaughtUp || status.PendingEdits != 1 || !status.Attachments.Paused || status.Progress.BytesSent+status.Progress.BytesReceived > onDemandPhotoBytes/10 {
				t.Fatalf("status while paused: %+v, expected one pending edit and no content", status)
			}

			tablet.SetAttachmentsPaused(false)
			time.Sleep(2 * time.Second)
			hub.requireDownloaded(true, up)
			tablet.requireDownloaded(true, down)
		})
	}
}
