package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Releases 0.1.0 and 0.2.0 record no move, and no delete conflict. These tests push their states as an upgrade in place does.
// docs/limits.md has the other history that gives each ambiguous state.

// pushUnrecordedReturn moves a document from "crew" to "other", with register as the record of that move.
// One node then edits it, and another returns it to "crew".
func pushUnrecordedReturn(t *testing.T, register map[string]uint64) (hub *fixture) {
	hub, editor, mover := newHub(t), newFixture(t), newFixture(t)
	editor.put("a", "1", "crew")
	editor.put("a", "2", "other")
	copyDocument(t, editor.Handle, mover.Handle, "a", true)
	editor.put("a", "edited", "other")
	mover.put("a", "returned", "crew")
	access := Access{Name: "depot", Read: []string{"crew", "other"}, WriteAll: true, Tier: TierDepot}
	require.NoError(t, pushAlteredState(t, editor, hub.Handle, buildLegacyAlteration(register)))
	require.NoError(t, pushAlteredState(t, mover, hub.db.WithAccess(access), buildLegacyAlteration(register)))
	requireEqual(t, "leaf count", len(hub.getLeaves("a")), 2)
	return hub
}

func TestUnrecordedReturnHoldsAfterARecordedMove(t *testing.T) {
	pushUnrecordedReturn(t, map[string]uint64{"other": 256}).requireAssignment(129, "crew")
}

func TestUnrecordedReturnAfterAnUnrecordedMoveIsOnlyAConflict(t *testing.T) {
	pushUnrecordedReturn(t, nil).requireCurrentChannels("a", "other")
}

func TestUnrecordedReturnHoldsAfterAnUnrecordedMove(t *testing.T) {
	knownbug.ExpectFailure(t, 67, "[other], expected [crew]")
	pushUnrecordedReturn(t, nil).requireCurrentChannels("a", "crew")
}

// joinOnOldNode returns a hub to which a node has pushed its own join of two branches. The first ends with lastEdit.
func joinOnOldNode(t *testing.T, lastEdit Edit) (hub *fixture) {
	hub, old, editor := newHub(t), newFixture(t), newFixture(t)
	old.put("a", "1", "crew")
	copyDocument(t, old.Handle, editor.Handle, "a", true)
	editor.put("a", "edited", "crew")
	lastEdit.Parent = old.put("a", "2", "crew")
	old.apply(lastEdit)
	copyDocument(t, editor.Handle, old.Handle, "a", true)
	require.NoError(t, pushAlteredState(t, old, hub.Handle, buildLegacyAlteration(nil)))
	return hub
}

func TestMoveThatAnOldServerHasJoinedWithAnEditStaysWithBothCrews(t *testing.T) {
	joinOnOldNode(t, newEdit("a", noParent, "moved", "other")).requireCurrentChannels("a", "crew", "other")
}

func TestDeletionThatAnOldNodeHasJoinedWithAnEditCountsAsAResolution(t *testing.T) {
	hub := joinOnOldNode(t, Edit{ID: "a", Deleted: true, Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}})
	require.NoError(t, hub.View("a", func(d *Document) error {
		requireEqual(t, "HasDeleteConflict", d.State.HasDeleteConflict(), false)
		return nil
	}))
}

func TestEditedAndDeletedDocumentThatAnOldNodeHasJoinedIsADeleteConflict(t *testing.T) {
	knownbug.ExpectFailure(t, 29, "false, expected true")
	joinOnOldNode(t, Edit{ID: "a", Deleted: true}).requireDeleteConflict("a", true)
}
