package routing

import (
	"slices"
	"testing"
)

func TestHubCopiesALostMoveOnlyFromFullAccessAndWithinTheLimit(t *testing.T) {
	stored := Normalize(State{Assignments: []Assignment{{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true}}})
	full, holder := Access{Name: "tablet", ReadAll: true, WriteAll: true}, Access{Name: "tablet", Read: []string{"a", "b"}, WriteAll: true}
	for name, test := range map[string]struct {
		sender   Access
		number   uint64
		expected Reason
	}{
		"full access":    {full, HubStep, ReasonNone},
		"at the limit":   {full, maxRestoredStep, ReasonNone},
		"past the limit": {full, maxRestoredStep + 1, ReasonUnverifiedAssignment},
		"a holder":       {holder, HubStep, ReasonUnverifiedAssignment},
	} {
		pushed := stored.addAssignment(Assignment{Number: test.number, Source: []string{"a"}, Channels: []string{"b"}, IsFinal: true})
		admission := Admit(Server{IsHub: true}, test.sender, stored, Push{State: pushed})
		if admission.Reason != test.expected || test.expected == ReasonNone && !slices.Equal(admission.State.Channels(), []string{"b"}) {
			t.Errorf("%s: Admit() = %+v, expected the reason %q", name, admission, test.expected)
		}
	}
}
