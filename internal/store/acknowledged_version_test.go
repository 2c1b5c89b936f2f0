package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// listUnacknowledgedGenerations returns the generations of the leaves of "a" that no counter may discard, winner first.
func (f *fixture) listUnacknowledgedGenerations() (generations []uint64) {
	f.t.Helper()
	require.NoError(f.t, f.db.update([]string{"a"}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID["a"]
		if err := t.load(c); err != nil {
			return err
		}
		for _, leaf := range c.state.Leaves() {
			if t.reader.isUnacknowledged(c.id, &c.previous, leaf) {
				generations = append(generations, leaf.ID.Generation())
			}
		}
		return nil
	}))
	return generations
}

func TestOnlyAnAcknowledgementOfTheDocumentCoversItsLeaves(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	tablet.db.SetUploadedSequence(0)
	tablet.put("a", "2", "crew")
	addRoot := func(text string) {
		edit := newEdit("a", noParent, text, "crew")
		edit.Path = []revtree.RevisionID{newFixture(t).put("a", text, "crew")}
		results, err := tablet.Write([]Edit{edit})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
	}
	tablet.db.SetUploadedSequence(tablet.getPointer("a").Sequence)
	tablet.db.SetUnmergedFilter(func(string) bool { return true })
	addRoot("after a refusal")
	requireEqual(t, "generations after a refusal", tablet.listUnacknowledgedGenerations(), []uint64{2, 1})

	tablet.db.SetUnmergedFilter(func(string) bool { return false })
	tablet.db.SetUploadedSequence(tablet.getPointer("a").Sequence)
	addRoot("first")
	addRoot("second")
	requireEqual(t, "generations after an acknowledgement", tablet.listUnacknowledgedGenerations(), []uint64{1, 1})
}
