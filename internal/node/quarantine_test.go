package node_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// quarantineFixture has an order of crew, whose tablet roams to a depot that does not hold that channel.
// It is the store.PendingAuthority of its hubs.
type quarantineFixture struct {
	*fleet
	hub, peer, depot, tablet *member
	forwarders               []string
}

func (*quarantineFixture) GetEnrollment(string) (int64, int64, error) { return 0, 0, nil }

func (f *quarantineFixture) FindRights(_ *store.Database, sender store.PendingSender, _ time.Time) (store.SenderRights, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return store.SenderRights{Access: f.grants[sender.Name], Forwarders: f.forwarders}, nil
}

func (f *quarantineFixture) connectTablet(upstreams ...string) {
	require.NoError(f.t, f.tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs(upstreams...), Channels: []string{"crew"}, Token: "tablet", Manual: true}))
}

// uploadEdits ignores the result of the sync, which is incomplete at a depot without the tablet's channel.
func (f *quarantineFixture) uploadEdits() {
	_, _ = f.tablet.Sync(f.t.Context(), databaseName, nil)
	waitUntilQuiescent()
}

func (f *quarantineFixture) requireQuarantine(expectedCount int) []store.PendingRecord {
	f.t.Helper()
	for _, hub := range []*member{f.hub, f.peer} {
		if records := hub.getDatabase().ListPendingRecords(); len(records) != expectedCount {
			f.t.Fatalf("%s has %d pending records, expected %d: %+v", hub.name, len(records), expectedCount, records[:min(3, len(records))])
		}
	}
	return f.hub.getDatabase().ListPendingRecords()
}

func (f *quarantineFixture) requireRefusal(reason string) {
	f.t.Helper()
	if refused := f.tablet.getStatus().Refused; len(refused) != 1 || refused[0].ID != "order" || !strings.Contains(refused[0].Reason, reason) {
		f.t.Fatalf("the tablet lists %v as refused, expected the order with the reason %q", refused, reason)
	}
}

func (f *quarantineFixture) requireUploaded() {
	f.t.Helper()
	if status := f.tablet.getStatus(); status.PendingEdits != 0 {
		f.t.Fatalf("the tablet has %d pending edits, expected none; refused: %v", status.PendingEdits, status.Refused)
	}
}

func (f *quarantineFixture) requireContent(m *member, attachment revtree.Attachment, expected string) {
	f.t.Helper()
	reader, err := m.getHandle().OpenAttachment("order", attachment.SHA256)
	require.NoError(f.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(f.t, reader.Close())
	if err != nil || string(content) != expected {
		f.t.Fatalf("%s has the content %q (error %v), expected %q", m.name, content, err, expected)
	}
}

func runQuarantineTest(t *testing.T, test func(f *quarantineFixture)) {
	runFleetTest(t, func(_ *testing.T, base *fleet) {
		f := &quarantineFixture{fleet: base}
		f.grants["tablet"] = store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "archive"}}
		f.grants["depot"] = store.Access{Name: "depot", Tier: store.TierDepot, Read: []string{"other"}, WriteAll: true}
		f.hub = f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer")})
		f.peer = f.add("peer", node.RoleHub, node.Link{Peers: buildURLs("hub")})
		f.hub.Store().SetPendingAuthority(f)
		f.peer.Store().SetPendingAuthority(f)
		f.depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}, Token: "depot"})
		f.tablet = f.add("tablet", node.RoleTablet, node.Link{})
		waitUntilQuiescent()
		f.hub.edit("order", "crew")
		f.connectTablet("hub")
		f.tablet.sync()
		f.connectTablet("depot")
		test(f)
	})
}

func TestDepotForwardsAnEditOfADocumentThatItDoesNotHold(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		photo := f.tablet.storeAttachment([]byte("photo"))
		f.tablet.edit("order", "crew", photo)
		f.uploadEdits()
		f.requireUploaded()
		f.requireQuarantine(0)
		f.peer.requireGenerations("order", 2)
		f.requireContent(f.peer, photo, "photo")
		f.depot.requireDocumentCount(0)
		if records := f.depot.getDatabase().ListPendingRecords(); len(records) != 0 {
			f.t.Errorf("the depot still has the records %+v", records)
		}
	})
}

func TestForwardedEditsReachASlowHubWhileTheirAuthorKeepsEditing(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		const editInterval, editCount = 100 * time.Millisecond, 100
		f.hub.reopen(errorfs.Wrap(f.hub.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "incoming") {
				time.Sleep(2 * editInterval)
			}
			return nil
		})), "")
		f.depot.reconnect()
		for range editCount {
			f.tablet.edit("order", "crew")
			_, _ = f.tablet.Sync(f.t.Context(), databaseName, nil) // It is incomplete, as in uploadEdits.
			time.Sleep(editInterval)
		}
		if generation := f.hub.listLeaves("order")[0].Generation(); generation < editCount/2 {
			f.t.Errorf("the hub has generation %d after %d edits, expected at least %d", generation, editCount, editCount/2)
		}
	})
}

func TestMoveThroughAnUnlistedDepotWaitsUntilThatIsListed(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.tablet.edit("order", "archive")
		f.uploadEdits()
		f.requireQuarantine(1)
		f.uploadEdits()
		f.requireRefusal("forwarders")

		f.mutex.Lock()
		f.forwarders = []string{"depot"}
		f.mutex.Unlock()
		f.peer.Store().RequestPendingReview()
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.hub.requireGenerations("order", 2)
		f.uploadEdits()
		f.requireUploaded()
	})
}

func TestReleaseOnOneHubEmptiesTheQuarantineOfBoth(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.connectTablet("hub")
		photo := f.tablet.storeAttachment([]byte("photo"))
		f.tablet.edit("order", "mistyped", photo)
		f.uploadEdits()
		f.requireRefusal("quarantine")
		f.peer.restartFrom(f.peer.copyDisk())
		waitUntilQuiescent()
		record := f.requireQuarantine(1)[0]
		page, err := f.peer.getHandle().Scan(store.ScanOptions{Cursors: []store.Cursor{{}}})
		if err != nil || len(page.Entries) != 1 {
			f.t.Fatalf("the feed has %+v (error %v), expected only the order", page.Entries, err)
		}

		require.NoError(f.t, f.peer.getDatabase().ReleasePendingRecord(record.ID, false))
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.hub.requireGenerations("order", 2)
		f.requireContent(f.hub, photo, "photo")
		f.uploadEdits()
		f.requireUploaded()
		for _, m := range []*member{f.hub, f.peer, f.tablet} {
			require.NoError(f.t, m.getHandle().View("order", func(d *store.Document) error {
				if channels := d.State.CurrentChannels(); !slices.Equal(channels, crewChannels) {
					return fmt.Errorf("%s has the channels %v after a release without the move, expected %v", m.name, channels, crewChannels)
				}
				return nil
			}))
		}
	})
}

func TestDiscardedEditStaysRefusedOnItsDevice(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.tablet.edit("order", "mistyped")
		f.uploadEdits()
		require.NoError(f.t, f.peer.getDatabase().DiscardPendingRecord(f.requireQuarantine(1)[0].ID))
		waitUntilQuiescent()
		f.uploadEdits()
		f.requireRefusal("discarded")
		f.requireQuarantine(0)
		f.depot.requireBacklog(0, 0)
		f.hub.requireGenerations("order", 1)
		f.tablet.requireGenerations("order", 2)
	})
}

func TestDeviceKeepsTheEditsBeyondItsPendingQuota(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.connectTablet("hub")
		ids := make([]string, store.MaxPendingRecords+100)
		for index := range ids {
			ids[index] = fmt.Sprint("forbidden-", index)
		}
		f.tablet.writeMany(ids[:store.MaxPendingRecords], "mistyped")
		f.uploadEdits()
		f.tablet.writeMany(ids[store.MaxPendingRecords:], "mistyped")
		f.tablet.edit("order", "crew")
		f.uploadEdits()
		f.requireQuarantine(store.MaxPendingRecords)
		f.tablet.requireBacklog(len(ids), len(ids))
		f.hub.requireGenerations("order", 2)
	})
}

func TestDisplacedCreationWithAPrunedHistoryCanBeReleased(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.hub.SetOnline(false)
		f.peer.SetOnline(false)
		author := f.addSubscriber("author", node.RoleTablet, "hub", crewChannels, crewChannels)
		author.edit("report", "crew")
		waitUntilQuiescent()
		f.peer.editRepeatedly("report", "archive", 30)
		f.hub.reconnect()
		f.peer.reconnect()
		f.hub.requireGenerations("report", 1)
		for _, record := range f.hub.getDatabase().ListPendingRecords() {
			if !strings.Contains(record.Reason, "same id") {
				f.t.Errorf("the record has the reason %q, expected the other creation", record.Reason)
			}
		}
		require.NoError(f.t, f.hub.getDatabase().ReleasePendingRecord(f.requireQuarantine(1)[0].ID, false))
		waitUntilQuiescent()
		f.requireQuarantine(0)
		f.peer.requireGenerations("report", 30, 1)
	})
}

func TestDisplacedCreationIsListedAndDiscardedUnderItsDocumentID(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		home := f.addSubscriber("home", node.RoleDepot, "hub", crewChannels, nil)
		waitUntilQuiescent()
		home.SetOnline(false)
		f.connectTablet("home")
		f.tablet.edit("report", "crew", f.tablet.storeAttachment([]byte("photo")))
		own := f.tablet.listLeaves("report")[0].String()
		f.uploadEdits()
		f.uploadEdits()
		f.hub.edit("report", "archive")
		f.hub.edit("report", "crew")
		f.connectTablet("hub")
		f.uploadEdits()
		f.uploadEdits()
		if refused := f.tablet.getStatus().Refused; len(refused) != 1 || refused[0].ID != "report" {
			f.t.Fatalf("the tablet lists %v as refused, expected the report", refused)
		}
		f.tablet.requireUploadState("report", uploads.StateRefused)

		var export strings.Builder
		digest, err := f.tablet.ExportRefused(databaseName, "report", &export)
		if err != nil || !strings.Contains(export.String(), own) || !strings.Contains(export.String(), base64.StdEncoding.EncodeToString([]byte("photo"))) {
			f.t.Fatalf("the export is %s (error %v), expected revision %s with its photo", &export, err, own)
		}
		require.ErrorIs(f.t, f.tablet.DiscardRefused(f.t.Context(), databaseName, "report", "1"), store.ErrConflict)
		require.NoError(f.t, f.tablet.DiscardRefused(f.t.Context(), databaseName, "report", digest))
		f.requireUploaded()
		f.tablet.requireUploadState("report", uploads.StateUploaded)
		f.tablet.requireGenerations("report", 2)
	})
}

func TestDownloadsDoNotDelayAnEditThroughAForeignDepot(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.hub.editMany("crew", store.MaxPendingRecords+100)
		f.connectTablet("hub", "depot")
		f.tablet.sync()
		f.setUnreachable("hub")
		f.depot.reconnect()
		f.tablet.edit("order", "crew")
		f.uploadEdits()
		f.requireUploaded()
		if count := f.depot.getDatabase().CountPendingRecords(); count != 1 {
			f.t.Errorf("the depot has %d pending records, expected only that of the edit", count)
		}
		f.setUnreachable("")
		f.depot.reconnect()
		f.hub.requireGenerations("order", 2)
	})
}

func TestBackupHoldsTheQuarantine(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		photo := f.tablet.storeAttachment([]byte("photo"))
		f.tablet.edit("order", "mistyped", photo)
		f.uploadEdits()
		record := f.requireQuarantine(1)[0]
		var backup bytes.Buffer
		require.NoError(f.t, f.hub.Store().Backup(f.t.Context(), &backup))
		options := store.Options{Directory: "data", FS: vfs.NewMem()}
		require.NoError(f.t, store.Restore(&backup, options))
		restored, err := store.Open(options)
		require.NoError(f.t, err)
		defer restored.Close()
		database, err := restored.Database(databaseName)
		require.NoError(f.t, err)
		require.NoError(f.t, database.ReleasePendingRecord(record.ID, false))
		content, err := database.WithAccess(store.FullAccess).OpenAttachment("order", photo.SHA256)
		require.NoError(f.t, err)
		require.NoError(f.t, content.Close())
	})
}

func TestChainOfDepotsForwardsAnEditAndRelaysItsRefusal(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		lower := f.addSubscriber("lower", node.RoleDepot, "depot", []string{"other"}, nil)
		f.connectTablet("lower")
		f.tablet.edit("order", "crew")
		f.uploadEdits()
		f.peer.requireGenerations("order", 2)
		f.tablet.edit("order", "archive")
		f.uploadEdits()
		if senders := f.requireQuarantine(1)[0].Senders; len(senders) != 3 {
			f.t.Errorf("the record has the senders %v, expected the tablet and both depots", senders)
		}
		f.uploadEdits()
		f.requireRefusal("forwarders")
		require.NoError(f.t, f.hub.getDatabase().ReleasePendingRecord(f.requireQuarantine(1)[0].ID, true))
		waitUntilQuiescent()
		f.uploadEdits()
		f.requireUploaded()
		lower.requireBacklog(0, 0)
	})
}

func TestDepotRepairsARecordWhoseContentIsLost(t *testing.T) {
	for _, isPushLost := range []bool{false, true} {
		runQuarantineTest(t, func(f *quarantineFixture) {
			f.depot.SetOnline(false)
			photo := f.tablet.storeAttachment([]byte("photo"))
			// Only a large push is an attachment.
			body := fmt.Appendf(nil, `{"channels":["crew"],"notes":%q}`, strings.Repeat("x", 64<<10))
			results, err := f.tablet.getHandle().Write([]store.Edit{{
				ID: "order", Parent: f.tablet.listLeaves("order")[0], Channels: []string{"crew"}, Body: body, Attachments: []revtree.Attachment{photo},
			}})
			require.NoError(f.t, err)
			require.NoError(f.t, results[0].Err)
			f.uploadEdits()
			lost := photo
			require.NoError(f.t, f.depot.getHandle().WithHidden().View(f.depot.getDatabase().ListPendingRecords()[0].GetStorageID(), func(d *store.Document) error {
				if isPushLost {
					lost = d.State.Winner().Attachments[1]
				}
				return nil
			}))
			f.depot.removeBlobFiles(lost.SHA256)
			f.depot.reconnect()
			f.uploadEdits()
			f.peer.requireGenerations("order", 2)
			f.depot.requireBacklog(0, 0)
			f.connectTablet("hub")
			f.uploadEdits()
			f.requireContent(f.hub, photo, "photo")
		})
	}
}

func TestHoldersOfACreationThatAHubHasDisplacedListItAsRefused(t *testing.T) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.setGrant("home", crewChannels, nil)
		home := f.add("home", node.RoleDepot, node.Link{Upstreams: buildURLs("peer"), Channels: crewChannels, Token: "home"})
		author := f.addSubscriber("author", node.RoleTablet, "home", crewChannels, crewChannels)
		direct := f.addSubscriber("direct", node.RoleTablet, "peer", crewChannels, crewChannels)
		f.setGrant("roaming", crewChannels, crewChannels)
		roaming := f.add("roaming", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "peer"), Channels: crewChannels, Token: "roaming", Manual: true})
		f.hub.SetOnline(false)
		f.peer.SetOnline(false)
		f.hub.edit("report", "archive")
		waitUntilQuiescent()
		author.edit("report", "crew")
		waitUntilQuiescent()
		direct.requireGenerations("report", 1)
		f.setUnreachable("hub")
		roaming.sync()
		f.setUnreachable("")
		f.hub.reconnect()
		f.peer.reconnect()
		for range 2 {
			_, _ = roaming.Sync(f.t.Context(), databaseName, nil) // The hub whose creation holds has never served crew.
		}
		for _, m := range []*member{home, author, direct, roaming} {
			m.requireUploadState("report", uploads.StateRefused)
		}
	})
}

// runWriteOnlyCreationTest lets the tablet create "report" in a channel that it only writes, and upload it through the unlisted depot.
// The tablet then stays disconnected, so it keeps the document.
func runWriteOnlyCreationTest(t *testing.T, test func(f *quarantineFixture)) {
	runQuarantineTest(t, func(f *quarantineFixture) {
		f.depot.SetOnline(false)
		f.tablet.edit("report", "archive")
		f.uploadEdits()
		f.depot.reconnect()
		f.requireQuarantine(0)
		f.peer.requireGenerations("report", 1)
		test(f)
		f.requireQuarantine(0)
	})
}

func TestCreatorEditsThroughAnUnlistedDepot(t *testing.T) {
	runWriteOnlyCreationTest(t, func(f *quarantineFixture) {
		f.hub.edit("report", "archive")
		f.tablet.edit("report", "archive")
		f.uploadEdits()
		f.peer.requireGenerations("report", 2, 2)
	})
}

func TestCreatorCorrectsTheChannelThroughAnUnlistedDepot(t *testing.T) {
	knownbug.ExpectFailure(t, 480, "peer holds generations [1]")
	runWriteOnlyCreationTest(t, func(f *quarantineFixture) {
		f.tablet.edit("report", "crew")
		f.uploadEdits()
		f.peer.requireGenerations("report", 2)
		f.connectTablet("hub")
		f.tablet.sync()
		f.tablet.requireGenerations("report", 2)
	})
}

func TestCreatorCorrectsTheChannelOfAnEditedDocumentThroughAnUnlistedDepot(t *testing.T) {
	runWriteOnlyCreationTest(t, func(f *quarantineFixture) {
		f.hub.edit("report", "archive")
		f.tablet.edit("report", "crew")
		f.uploadEdits()
		f.peer.requireGenerations("report", 2, 2)
		require.NoError(f.t, f.peer.getHandle().View("report", func(d *store.Document) error {
			if history := d.State.Routing().History; !slices.Equal(history, []string{"archive"}) {
				return fmt.Errorf("the history is %v, expected that the depot adds no channel to [archive]", history)
			}
			return nil
		}))
		f.connectTablet("hub")
		for range 3 {
			f.tablet.sync()
			waitUntilQuiescent()
		}
		f.tablet.requireGenerations("report")
	})
}
