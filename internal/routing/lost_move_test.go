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

// The hub has lost two moves of an old tablet, from "a" to "b" and on to "c". The sender has only the second.
func TestHubAcceptsALostMigratedMoveFromAHolder(t *testing.T) {
	stored := Normalize(State{Assignments: []Assignment{{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true, IsMigrated: true}}})
	pushed := stored.addAssignment(Assignment{Number: 2, Source: []string{"b"}, Channels: []string{"c"}, Author: "old", IsFinal: true, IsMigrated: true, Time: 1})
	for name, test := range map[string]struct {
		sender   Access
		expected Reason
	}{
		"full access": {Access{Name: "tablet", ReadAll: true, WriteAll: true}, ReasonNone},
		"a holder":    {Access{Name: "tablet", Read: []string{"a", "c"}, WriteAll: true}, ReasonNone},
		"no holder":   {Access{Name: "tablet", Read: []string{"b", "c"}, WriteAll: true}, ReasonMoveForbidden},
	} {
		admission := Admit(Server{IsHub: true}, test.sender, stored, Push{State: pushed})
		if admission.Reason != test.expected || test.expected == ReasonNone && !slices.Equal(admission.State.Channels(), []string{"c"}) {
			t.Errorf("%s: Admit() = %+v, expected the reason %q", name, admission, test.expected)
		}
	}
}
