package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

// newStockEdit returns a replicated edit. Without channels it is a tombstone.
func newStockEdit(t *testing.T, channels []string, path ...string) Edit {
	edit := newEdit("a", noParent, path[0], channels...)
	if edit.Path = parsePath(t, path...); channels == nil {
		edit.Deleted, edit.Body = true, nil
	}
	return edit
}

func requireForbiddenEdit(t *testing.T, h *Handle, edit Edit) {
	t.Helper()
	_, err := writeEdit(h, edit)
	require.ErrorIs(t, err, ErrForbidden)
}

// reviewRecords judges the pending records of the hub f by the grants of senders.
func (f *fixture) reviewRecords(senders ...Access) {
	f.t.Helper()
	f.store.SetPendingAuthority(fixedAuthority(senders))
	_, err := f.db.ReviewPendingRecords(f.t.Context(), func(string, uint64) (bool, bool) { return true, false })
	require.NoError(f.t, err)
}

func TestRefusedStockRevisionIsAppliedWhenTheHistoryAllowsIt(t *testing.T) {
	shared := []string{"crew", "office"}
	for name, test := range map[string]struct {
		channels    []string
		hasOldState bool
	}{
		"tombstone of an absent document":   {nil, false},
		"edit with an ungranted channel":    {shared, false},
		"edit after an unseen reassignment": {shared, true},
	} {
		for _, arrival := range []string{"write", "merge", "merge after a crash"} {
			t.Run(name+"/"+arrival, func(t *testing.T) {
				server, peer := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
				if test.hasOldState {
					peer.addBranch("a", []string{"office"}, "1-a")
					require.NoError(t, copyDocument(t, peer.Handle, server.Handle, "a", false).Err)
				}
				device, feed := server.db.WithAccess(buildAccess("crew")), scanAll(t, server.Handle, "")
				_, err := writeEdit(device, newStockEdit(t, test.channels, "3-c", "2-b", "1-a"))
				requireEqual(t, "push is refused", errors.Is(err, ErrForbidden), test.channels != nil)
				requireEqual(t, "feed after the refusal", scanAll(t, server.Handle, ""), feed)

				if arrival == "merge after a crash" {
					server.crash(vfs.CrashCloneCfg{})
				}
				if peer.addBranch("a", shared, "2-b", "1-a"); arrival == "write" {
					server.addBranch("a", shared, "2-b", "1-a")
				} else {
					require.NoError(t, copyDocument(t, peer.Handle, server.Handle, "a", false).Err)
				}
				server.reviewRecords(buildAccess("crew"))
				requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "3-c"))
			})
		}
	}
}

// A server reviews its records as soon as its store is open, and gets its authority later.
func TestReviewWithoutAnAuthorityKeepsTheVerdict(t *testing.T) {
	server := newServerFixture(t, ProfileServer)
	requireForbiddenEdit(t, server.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew", "office"}, "2-b", "1-a"))
	expected := server.db.pending.listAll()[0].Reason
	server.reopen()
	_, err := server.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false })
	require.NoError(t, err)
	requireEqual(t, "reason", server.db.pending.listAll()[0].Reason, expected)
}

func TestPendingRevisionKeepsItsAttachment(t *testing.T) {
	server := newServerFixture(t, ProfileServer)
	edit := newStockEdit(t, []string{"crew", "office"}, "2-b", "1-a")
	edit.Attachments = append(edit.Attachments, server.putBlob("photo", "content"))
	requireForbiddenEdit(t, server.db.WithAccess(buildAccess("crew")), edit)
	require.NoError(t, server.db.Compact(t.Context()))
	server.addBranch("a", edit.Channels, "1-a")
	server.reviewRecords(buildAccess("crew"))
	requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "2-b"))
}

func TestPendingRevisionGrantsNoAccess(t *testing.T) {
	for name, test := range map[string]struct {
		channel     string
		isWithdrawn bool
	}{"another crew's document": {"other", false}, "withdrawn credential": {"crew", true}} {
		t.Run(name, func(t *testing.T) {
			server := newServerFixture(t, ProfileServer)
			require.NoError(t, pushStockEdit(server.db.WithAccess(buildAccess("crew")), newStockEdit(t, nil, "2-b", "1-a")))
			if server.addBranch("a", []string{test.channel}, "1-a"); test.isWithdrawn {
				server.reviewRecords()
			} else {
				server.reviewRecords(buildAccess("crew"))
			}
			requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "1-a"))
		})
	}
}

func TestFormerAccessAllowsAReplicatedEdit(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"old"}, "1-a")
	device := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old")}, nil })
	requireForbiddenEdit(t, device, newStockEdit(t, []string{"new"}, "2-b", "1-a"))
	_, err := writeEdit(device, newStockEdit(t, []string{"old"}, "2-b", "1-a"))
	require.NoError(t, err)
	requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "2-b"))
	if err := device.View("a", func(*Document) error { return nil }); !errors.Is(err, ErrNotFound) {
		t.Errorf("View() = %v, expected ErrNotFound", err)
	}
}

func TestResolutionTombstoneWaitsForItsPendingWinner(t *testing.T) {
	server := newServerFixture(t, ProfileServer)
	server.addBranch("a", []string{"crew"}, "1-a")
	winner := newStockEdit(t, []string{"crew", "office"}, "2-c", "1-a")
	_, err := server.db.WithAccess(buildAccess("crew")).Write([]Edit{newStockEdit(t, nil, "3-t", "2-b", "1-a"), winner})
	require.NoError(t, err)
	requireEqual(t, "leaves before the winner", server.getLeaves("a"), parsePath(t, "1-a"))
	server.apply(winner)
	server.reviewRecords(buildAccess("crew"))
	requireEqual(t, "leaves after the winner", server.getLeaves("a"), parsePath(t, "2-c", "3-t"))
	require.NoError(t, server.View("a", func(d *Document) error {
		requireEqual(t, "IsConflicted", d.State.IsConflicted(), false)
		return nil
	}))
}

func TestTombstoneDoesNotWaitForARefusedAncestor(t *testing.T) {
	server := newServerFixture(t, ProfileServer)
	server.addBranch("a", []string{"crew"}, "1-a")
	_, err := server.db.WithAccess(buildAccess("crew")).Write([]Edit{newStockEdit(t, []string{"office"}, "2-b", "1-a"), newStockEdit(t, nil, "3-t", "2-b", "1-a")})
	require.NoError(t, err)
	requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "3-t"))
}

// A sender whose copy is damaged requests the content under the document's id.
func TestSenderCanFetchTheAttachmentOfItsPendingRecord(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	sender, edit := hub.db.WithAccess(Access{Name: "tablet", ReadAll: true, Write: []string{"other"}}), newStockEdit(t, []string{"crew"}, "1-b")
	edit.Attachments = append(edit.Attachments, hub.putBlob("photo", "content"))
	requireForbiddenEdit(t, sender, edit)
	requireEqual(t, "record count", len(hub.listRecordIDs()), 1)
	content, err := sender.ServeAttachment("session", "a", edit.Attachments[0].SHA256)
	require.NoError(t, err)
	require.NoError(t, content.Close())
	_, err = hub.db.WithAccess(Access{Name: "other", ReadAll: true}).ServeAttachment("session", "a", edit.Attachments[0].SHA256)
	require.ErrorIs(t, err, ErrNotFound)
}
