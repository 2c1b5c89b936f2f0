package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/store/repair"
	"github.com/portmere/coppice/test/require"
)

func TestStaleReadPolicyRefusesOnlyWhatTheDamageTouched(t *testing.T) {
	f, cause := newFixture(t), errors.New("not ready")
	intact, reverted := f.put("intact", "body", "1"), f.put("reverted", "body", "1")
	ids := repair.DamagedIDs{}
	ids.Add("reverted")
	ids.Add("lost")
	require.NoError(t, f.db.updateSettings(func(s *settings) error {
		s.beginRecovery(new(repair.DamageScope).Extend(ids), f.db.DurableSequence())
		return nil
	}))
	guarded := f.WithStaleReadPolicy(StaleReadPolicy{Cause: cause})
	requireReads := func(expected map[string]error) {
		t.Helper()
		for id, err := range expected {
			require.ErrorIs(t, guarded.View(id, func(*Document) error { return nil }), err)
		}
	}
	requireReads(map[string]error{"intact": nil, "absent": ErrNotFound, "reverted": cause, "lost": cause})

	results, err := guarded.Write([]Edit{{ID: "intact", Parent: intact}, {ID: "reverted", Parent: reverted}, {ID: "reverted"}, {ID: "lost", Parent: intact}, {ID: "lost"}})
	require.NoError(t, err)
	for index, expected := range []error{nil, cause, cause, cause, nil} {
		require.ErrorIs(t, results[index].Err, expected)
	}
	requireReads(map[string]error{"lost": nil, "reverted": cause})

	require.NoError(t, f.db.MarkRolledBack(f.db.DurableSequence()-1))
	requireReads(map[string]error{"intact": cause, "absent": cause, "lost": nil})
}
