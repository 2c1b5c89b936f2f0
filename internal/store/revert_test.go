package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) planRevert(revision revtree.RevisionID) Edit {
	f.t.Helper()
	edit, _, err := f.PlanRevert("a", revision)
	require.NoError(f.t, err)
	return edit
}

func buildBodyEdit(parent revtree.RevisionID, body string) Edit {
	return Edit{ID: "a", Parent: parent, Body: []byte(body), Channels: []string{"crew"}}
}

func TestRevertOfACreationDeletesTheDocumentOrKeepsItsChannels(t *testing.T) {
	for _, origin := range []string{"first creation", "attachment", "tombstone", "tombstone with members"} {
		t.Run(origin, func(t *testing.T) {
			hub := newHub(t)
			hub.setHistoryDays(1)
			edit := buildBodyEdit(noParent, `{"channels":["crew"],"status":1}`)
			switch origin {
			case "attachment":
				edit.Attachments = append(edit.Attachments, hub.putBlob("photo", "pixels"))
			case "tombstone":
				hub.apply(Edit{ID: "a", Parent: hub.put("a", "earlier", "crew"), Deleted: true})
			case "tombstone with members":
				hub.apply(Edit{ID: "a", Parent: hub.put("a", "earlier", "crew"), Deleted: true, Body: []byte(`{"status":0}`)})
			}
			creation := hub.apply(edit)
			requireEqual(t, "Deleted", hub.planRevert(creation).Deleted, true)

			hub.apply(buildBodyEdit(creation, `{"channels":["crew"],"note":1,"status":1}`))
			requireEqual(t, "body after another edit", string(hub.planRevert(creation).Body), `{"channels":["crew"],"note":1}`)
		})
	}
}

func TestRevertOfTheFirstMemberKeepsAnEmptyDocument(t *testing.T) {
	hub := newHub(t)
	hub.setHistoryDays(1)
	revision := writeOrder(t, hub.Handle, hub.apply(Edit{ID: "a", Body: []byte("{}")}), 1, 1)
	edit := hub.planRevert(revision)
	requireEqual(t, "Deleted", edit.Deleted, false)
	requireEqual(t, "body", string(edit.Body), "{}")
}

func TestRevertRestoresADeletionWhoseTombstoneDoesNotWin(t *testing.T) {
	hub := newHub(t)
	hub.setHistoryDays(1)
	root := writeOrder(t, hub.Handle, noParent, 0, 0)
	longer := root
	for due := range 4 {
		longer = writeOrder(t, hub.Handle, longer, due+1, 0)
	}
	shorter := hub.uploadBranch(root, 1)
	kept, err := hub.Resolve("a", []revtree.RevisionID{longer, shorter}, Edit{ID: "a", Parent: shorter, Body: []byte(`{"result":1}`)})
	require.NoError(t, err)
	hub.apply(hub.planRevert(hub.apply(Edit{ID: "a", Parent: kept, Deleted: true})))
	require.NoError(t, hub.View("a", func(d *Document) error {
		requireEqual(t, "body", string(d.State.Winner().Body), `{"result":1}`)
		requireEqual(t, "IsConflicted", d.State.IsConflicted(), false)
		return nil
	}))
}

func TestRevertRefusesARowThatSpansAnotherServersEdits(t *testing.T) {
	hub, depot := newHub(t), newServerFixture(t, ProfileDepot)
	depot.setHistoryDays(1)
	revision := writeOrder(t, hub.Handle, noParent, 0, 0)
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	revision = writeOrder(t, hub.Handle, revision, 1, 0)
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	requireEqual(t, "body", string(depot.planRevert(revision).Body), `{"due":0,"result":0}`)

	revision = writeOrder(t, hub.withName("bob"), writeOrder(t, hub.withName("alice"), revision, 1, 1), 2, 1)
	copyDocument(t, hub.Handle, depot.Handle, "a", true)
	_, _, err := depot.PlanRevert("a", revision)
	require.ErrorIs(t, err, ErrNotFound)
}
