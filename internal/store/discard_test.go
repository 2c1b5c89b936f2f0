package store

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestDiscardedDotsAreNeitherReusedNorCovered(t *testing.T) {
	hub, other := newHub(t), newFixture(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	discarded := tablet.put("a", "refused", "typo")
	copyDocument(t, tablet.Handle, other.Handle, "a", false)
	digest, err := tablet.ExportLeaves("a", new(strings.Builder))
	require.NoError(t, err)
	require.ErrorIs(t, tablet.db.Discard("a", digest+1), ErrConflict)
	require.NoError(t, tablet.db.Discard("a", digest))
	require.ErrorIs(t, tablet.db.Discard("a", digest), ErrNotFound)
	tablet.requireRefetches("a")

	copyDocument(t, hub.Handle, tablet.Handle, "a", true)
	tablet.requireRefetches()
	tablet.put("a", "2", "crew")
	later := tablet.put("a", "3", "crew")
	copyDocument(t, tablet.Handle, hub.Handle, "a", false)
	requireEqual(t, "leaves", hub.getLeaves("a"), []revtree.RevisionID{later})
	copyDocument(t, other.Handle, tablet.Handle, "a", false)
	requireEqual(t, "leaves after the discarded edit returns", tablet.getLeaves("a"), []revtree.RevisionID{later, discarded})
	requireEqual(t, "AlarmCount", tablet.store.Statistics().AlarmCount, 0)
}
