package routing

import (
	"slices"
	"testing"
)

func TestStockEditFromBeforeAMigratedMoveIsAConflict(t *testing.T) {
	former, current := []string{"former"}, []string{"current"}
	stored := Normalize(State{History: former, Assignments: []Assignment{
		{Channels: current, IsFinal: true, IsMigrated: true}, {Number: 1, Channels: current, IsFinal: true, IsMigrated: true},
	}})
	push := Push{
		Kind:         KindStock,
		StoredLeaves: []Leaf{{Revision: Revision{2, 1}, Channels: current}},
		NewLeaves:    []Leaf{{Revision: Revision{2, 2}, Channels: former, Ancestors: []Revision{{1, 1}}}},
	}
	for _, sender := range []Access{{Name: "former", Read: former, Write: former}, {Name: "both", Read: stored.History, Write: stored.History}} {
		admission := Admit(Server{IsHub: true, Time: 1}, sender, stored, push)
		if admission.Reason != ReasonNone || !slices.Equal(admission.State.Channels(), current) {
			t.Errorf("the push of %s has the reason %q and the channels %v, expected none and %v", sender.Name, admission.Reason, admission.State.Channels(), current)
		}
	}
}
