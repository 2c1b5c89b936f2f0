package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestFormerGrantGivesNoContentOfAnotherDocument(t *testing.T) {
	hub, tablet := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer}), newFixture(t)
	photo := hub.putAttachments("foreign", "old", "photo")[0]
	tablet.putAttachments("source", "new", "photo")
	edit := newEdit("own", revtree.RevisionID{}, "body", "old", "new")
	edit.Attachments = []revtree.Attachment{photo}
	tablet.apply(edit)

	current := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) {
		return []Access{{Read: []string{"old", "new"}, Write: []string{"old", "new"}}}, nil
	})
	result := copyDocument(t, tablet.Handle, current, "own", false)
	if content, err := current.OpenAttachment("own", photo.SHA256); err == nil {
		_ = content.Close()
		t.Errorf("a credential without channel \"old\" reads its content, which it never sent; merge result %+v", result)
	}
}

func TestFormerGrantMovesOnlyADocumentWhoseContentTheSenderHas(t *testing.T) {
	hub := newHub(t)
	narrowed := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("old", "new")}, nil })
	buildMove := func(id string, ancestors ...revtree.RevisionID) Edit {
		edit := newEdit(id, noParent, "moved", "new")
		edit.Path = append([]revtree.RevisionID{revtree.NewHashedRevisionID(uint64(len(ancestors))+1, [16]byte{1})}, ancestors...)
		return edit
	}

	hub.put("unseen", "later", "old")
	require.ErrorIs(t, pushStockEdit(narrowed, buildMove("unseen")), ErrForbidden)

	root := hub.put("stock", "1", "old")
	hub.put("stock", "later", "old")
	require.ErrorIs(t, pushStockEdit(narrowed, buildMove("stock", root)), ErrForbidden)

	tablet := newFixture(t)
	for _, id := range []string{"native", "current"} {
		hub.put(id, "1", "old")
		require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, id, true).Err)
	}
	hub.put("native", "later", "old")
	tablet.put("native", "moved", "new")
	require.ErrorIs(t, copyDocument(t, tablet.Handle, narrowed, "native", false).Err, ErrForbidden)
	requireEqual(t, "feed of the present channel", scanAll(t, narrowed, "new"), nil)

	tablet.put("current", "moved", "new")
	require.NoError(t, copyDocument(t, tablet.Handle, narrowed, "current", false).Err)
	require.NoError(t, pushStockEdit(narrowed, buildMove("stock-current", hub.put("stock-current", "1", "old"))))
	requireEqual(t, "documents of the present channel", len(scanAll(t, narrowed, "new")), 2)
}
