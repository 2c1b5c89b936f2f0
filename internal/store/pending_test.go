package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

func (f *fixture) enablePendingRevisions(isWithdrawn bool) {
	f.store.SetWithdrawalCheck(func(string, Access, time.Time) (bool, error) { return isWithdrawn, nil })
}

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
				server, peer := newFixture(t), newFixture(t)
				server.enablePendingRevisions(false)
				if test.hasOldState {
					server.addBranch("a", []string{"office"}, "1-a")
				}
				device, feed := server.db.WithAccess(buildAccess("crew")), scanAll(t, server.Handle, "")
				requireForbiddenEdit(t, device, newStockEdit(t, test.channels, "3-c", "2-b", "1-a"))
				requireEqual(t, "feed after the refusal", scanAll(t, server.Handle, ""), feed)

				if arrival == "merge after a crash" {
					server.crash(vfs.CrashCloneCfg{})
					server.enablePendingRevisions(false)
				}
				if peer.addBranch("a", shared, "2-b", "1-a"); arrival == "write" {
					server.addBranch("a", shared, "2-b", "1-a")
				} else {
					require.NoError(t, copyDocument(t, peer.Handle, server.Handle, "a", false).Err)
				}
				require.NoError(t, server.db.WaitUntilDurable())
				requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "3-c"))
			})
		}
	}
}

func TestPendingRevisionKeepsItsAttachment(t *testing.T) {
	server := newFixture(t)
	server.enablePendingRevisions(false)
	edit := newStockEdit(t, []string{"crew", "office"}, "2-b", "1-a")
	edit.Attachments = append(edit.Attachments, server.putBlob("photo", "content"))
	requireForbiddenEdit(t, server.db.WithAccess(buildAccess("crew")), edit)
	require.NoError(t, server.db.Compact(t.Context()))
	server.addBranch("a", edit.Channels, "1-a")
	requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "2-b"))
}

func TestPendingRevisionGrantsNoAccess(t *testing.T) {
	for name, test := range map[string]struct {
		channel     string
		isWithdrawn bool
	}{"another crew's document": {"other", false}, "withdrawn credential": {"crew", true}} {
		t.Run(name, func(t *testing.T) {
			server := newFixture(t)
			server.enablePendingRevisions(false)
			requireForbiddenEdit(t, server.db.WithAccess(buildAccess("crew")), newStockEdit(t, nil, "2-b", "1-a"))
			server.enablePendingRevisions(test.isWithdrawn)
			server.addBranch("a", []string{test.channel}, "1-a")
			requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "1-a"))
		})
	}
}

func TestFormerAccessAllowsAReplicatedEdit(t *testing.T) {
	hub := newFixture(t)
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
	server := newFixture(t)
	server.enablePendingRevisions(false)
	server.addBranch("a", []string{"crew"}, "1-a")
	winner := newStockEdit(t, []string{"crew", "office"}, "2-c", "1-a")
	_, err := server.db.WithAccess(buildAccess("crew")).Write([]Edit{newStockEdit(t, nil, "3-t", "2-b", "1-a"), winner})
	require.NoError(t, err)
	requireEqual(t, "leaves before the winner", server.getLeaves("a"), parsePath(t, "1-a"))
	server.apply(winner)
	requireEqual(t, "leaves after the winner", server.getLeaves("a"), parsePath(t, "2-c", "3-t"))
	require.NoError(t, server.View("a", func(d *Document) error {
		requireEqual(t, "IsConflicted", d.State.IsConflicted(), false)
		return nil
	}))
}

func TestTombstoneDoesNotWaitForARefusedAncestor(t *testing.T) {
	server := newFixture(t)
	server.enablePendingRevisions(false)
	server.addBranch("a", []string{"crew"}, "1-a")
	_, err := server.db.WithAccess(buildAccess("crew")).Write([]Edit{newStockEdit(t, []string{"office"}, "2-b", "1-a"), newStockEdit(t, nil, "3-t", "2-b", "1-a")})
	require.NoError(t, err)
	requireEqual(t, "leaves", server.getLeaves("a"), parsePath(t, "3-t"))
}
