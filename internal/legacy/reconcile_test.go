package legacy

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// An inflated counter has erased the register entry of the client's unsent move, so both sides read the register of the earlier one.
func TestClientKeepsAMigratedMoveOnlyIfItsServerJudgesIt(t *testing.T) {
	var state revtree.State
	addRootLeaf(t, &state, false, []string{"b"})
	addRootLeaf(t, &state, false, []string{"c"})
	UpdateRegister(&state, routing.Assignment{Number: 128, Channels: []string{"b"}, IsMigrated: true}, false)
	tree := DescribeState(&state)
	server := Side{tree, DeriveRouting(tree, nil, true)}
	move := routing.Assignment{Number: 129, Channels: []string{"c"}, IsMigrated: true}
	client := Side{tree, routing.Join(server.Routing, routing.State{Assignments: []routing.Assignment{move}})}

	access := routing.Access{ReadAll: true, WriteAll: true}
	pushed, pulled := ReconcilePush(client, server, access, true, true).Channels(), ReconcilePull(client, server, access).Channels()
	if !slices.Equal(pushed, pulled) {
		t.Errorf("the push claims %v, and the pull keeps %v; expected equal channels", pushed, pulled)
	}
}

// A hub has made the move of an old tablet final, and a depot has moved the order again. The server has another move of that number:
// a depot's own, or the one that a hub has received since it lost its disk.
func TestServerDoesNotOmitAFinalMigratedMove(t *testing.T) {
	buildSide := func(moves ...routing.Assignment) Side {
		var state revtree.State
		addRootLeaf(t, &state, false, []string{"a"})
		derived := DeriveRouting(DescribeState(&state), nil, true)
		for _, move := range moves {
			addRootLeaf(t, &state, false, move.Channels)
			UpdateRegister(&state, move, false)
		}
		return Side{DescribeState(&state), routing.Normalize(routing.Join(derived, routing.State{Assignments: moves}))}
	}
	client := buildSide(
		routing.Assignment{Number: 1, Source: []string{"a"}, Channels: []string{"c"}, IsFinal: true, IsMigrated: true, Time: 3},
		routing.Assignment{Number: 2, Source: []string{"c"}, Channels: []string{"a"}, Time: 4})
	access := routing.Access{Name: "depot", Read: []string{"a", "b", "c"}, WriteAll: true}
	for _, isHub := range []bool{false, true} {
		server := buildSide(routing.Assignment{Number: 1, Source: []string{"a"}, Channels: []string{"b"}, IsFinal: isHub, IsMigrated: isHub, Time: 5})
		push := routing.Push{State: ReconcilePush(client, server, access, isHub, false), IsFromDepot: true}
		admission := routing.Admit(routing.Server{Access: access, IsHub: isHub, Time: 6}, access, server.Routing, push)
		if admission.Reason != routing.ReasonUnverifiedAssignment {
			t.Errorf("isHub = %t: Admit() has the reason %q and the channels %v, expected %q", isHub, admission.Reason, admission.State.Channels(), routing.ReasonUnverifiedAssignment)
		}
	}
}
