package legacy

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/knownbug"
)

// An inflated counter has erased the register entry of the client's unsent move, so both sides read the register of the earlier one.
func TestClientKeepsAMigratedMoveOnlyIfItsServerJudgesIt(t *testing.T) {
	knownbug.ExpectFailure(t, 736, "the push claims [b], and the pull keeps [c]")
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
