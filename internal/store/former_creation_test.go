package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) newReplacedHandle(formerChannel string) *Handle {
	buildAccess := func(channel string) Access {
		return Access{Name: "device", Read: []string{channel}, Write: []string{channel}}
	}
	return f.Database().WithAccess(buildAccess("current")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess(formerChannel)}, nil })
}

func TestFormerGrantsAllowABranchWithoutAParent(t *testing.T) {
	f := newServerFixture(t, ProfileServer)
	f.put("order", "open", "former")
	edit := newEdit("order", noParent, "done", "former")
	for range 2 {
		_, err := f.newReplacedHandle("former").WriteWithoutHistory(edit, ErrForbidden)
		require.NoError(t, err)
		requireEqual(t, "leaf count", len(f.getLeaves("order")), 2)
	}
	_, _ = f.newReplacedHandle("former").WriteWithoutHistory(newEdit("order", noParent, "moved", "current"), ErrForbidden) // Only the access is checked.
	if err := f.newReplacedHandle("former").View("order", func(*Document) error { return nil }); !errors.Is(err, ErrNotFound) {
		t.Errorf("View() = %v, expected ErrNotFound", err)
	}
}

// RxDB sends a document that it has created offline as an ordinary edit.
func TestFormerGrantsAllowAnOfflineCreationWithoutARevision(t *testing.T) {
	f := newServerFixture(t, ProfileServer)
	edit := newEdit("order", noParent, "open", "former")
	if _, err := f.newReplacedHandle("foreign").WriteWithoutHistory(edit, ErrForbidden); !errors.Is(err, ErrForbidden) {
		t.Errorf("WriteWithoutHistory() = %v for a credential that never had the grant, expected ErrForbidden", err)
	}
	for range 2 {
		_, err := f.newReplacedHandle("former").WriteWithoutHistory(edit, ErrForbidden)
		require.NoError(t, err)
		requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
	}
}

func TestFormerGrantsAllowAnEditButNoDeletionOfAReadableDocument(t *testing.T) {
	f := newServerFixture(t, ProfileServer)
	h := f.Database().WithAccess(Access{Name: "device", Read: []string{"former"}}).WithFormerAccess(func() ([]Access, error) {
		return []Access{{Read: []string{"former"}, Write: []string{"former"}}}, nil
	})
	edited, err := h.WriteWithoutHistory(newEdit("order", f.put("order", "open", "former"), "done", "former"), ErrForbidden)
	require.NoError(t, err)
	if _, err := h.WriteWithoutHistory(Edit{ID: "order", Parent: edited, Deleted: true}, ErrForbidden); !errors.Is(err, ErrConflict) {
		t.Errorf("WriteWithoutHistory() = %v for a deletion, expected ErrConflict", err)
	}
	requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
}

// A migration has brought only the document's latest channel.
func TestEditWithoutAHistoryOfAMigratedDocumentWaitsInTheQuarantine(t *testing.T) {
	f := newServerFixture(t, ProfileServer)
	f.apply(newPathEdit(t, "order", "migrated", 3, 1, "new"))
	for range 2 {
		_, err := f.newReplacedHandle("former").WriteWithoutHistory(newEdit("order", noParent, "done", "current"), ErrForbidden)
		require.NoError(t, err)
		requireEqual(t, "leaf count", len(f.getLeaves("order")), 1)
		requireEqual(t, "pending record count", len(f.Database().pending.listForDocument("order")), 1)
	}
}

func TestEditUnderAFormerGrantDoesNotReplaceADepotsCreation(t *testing.T) {
	for _, channels := range [][]string{{"former"}, {"first", "former"}} {
		hub, depot := newHub(t), newServerFixture(t, ProfileDepot)
		require.NoError(t, depot.db.SetSubscription(channels))
		for _, channel := range channels {
			depot.put("a", channel, channel)
		}
		tablet := newSubscriber(t, depot, "former")
		tablet.put("a", "offline", "former")
		depot.put("a", "later", "former")
		present := Access{Name: "device", Read: []string{"current"}, Write: []string{"current", "first", "former"}}
		server := hub.db.WithAccess(present).WithFormerAccess(func() ([]Access, error) {
			return []Access{{Name: "device", Read: []string{"former"}, Write: present.Write}}, nil
		})
		copyDocument(t, tablet.Handle, server, "a", false)
		require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(Access{Name: "depot", Read: channels, WriteAll: true}), "a", false).Err)
		require.NoError(t, copyDocument(t, tablet.Handle, server, "a", false).Err)
		requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
	}
}

// A middle server may lose its read grant between merging a depot's creation and uploading it.
func TestCreationUnderAFormerReadGrantStaysTheDepotsDocument(t *testing.T) {
	hub, gateway, depot := newHub(t), newDepot(t), newDepot(t)
	depot.put("a", "open", "crew")
	require.NoError(t, copyDocument(t, depot.Handle, gateway.db.WithAccess(depotAccess), "a", false).Err)
	signed := depot.put("a", "signed", "crew")
	present := Access{Name: "gateway", Read: []string{"other"}, WriteAll: true, Tier: TierDepot}
	server := hub.db.WithAccess(present).WithFormerAccess(func() ([]Access, error) { return []Access{depotAccess}, nil })
	require.NoError(t, copyDocument(t, gateway.Handle, server, "a", false).Err)
	require.NoError(t, pushWholeState(t, depot.Handle, hub.db.WithAccess(depotAccess), "a").Err)
	requireEqual(t, "leaves of the hub", hub.getLeaves("a"), []revtree.RevisionID{signed})
}
