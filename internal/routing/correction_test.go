package routing

import (
	"reflect"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func buildHandover(authorLeaves Revision) State {
	return Normalize(State{Assignments: []Assignment{
		{Channels: []string{"crew"}, IsFinal: true},
		{Number: 1, Source: []string{"crew"}, Channels: []string{"next"}, Revision: Revision{2, 2}, Author: "tablet", AuthorLeaves: authorLeaves, IsFinal: true},
	}})
}

func TestAuthorLeavesAreEncodedAndJoinedOutsideTheDigest(t *testing.T) {
	older, newer := buildHandover(Revision{3, 9}), buildHandover(Revision{4, 1})
	for _, joined := range []State{Join(older, newer), Join(newer, older)} {
		decoded, _, err := DecodeState(AppendState(nil, joined, nil), nil)
		require.NoError(t, err)
		if !reflect.DeepEqual(decoded.Assignments, newer.Assignments) || decoded.Digest() != buildHandover(Revision{}).Digest() {
			t.Errorf("the joined assignments are %+v, expected %+v with the digest of a state without AuthorLeaves", decoded.Assignments, newer.Assignments)
		}
	}
}

func TestOnlyAHolderPassesOnAuthorLeaves(t *testing.T) {
	for channel, expected := range map[string]Revision{"next": {3, 9}, "crew": {}} {
		sender := Access{Name: "tablet", Read: []string{channel}, Write: []string{"crew", "next"}}
		admission := Admit(Server{IsHub: true}, sender, buildHandover(Revision{}), Push{State: buildHandover(Revision{3, 9})})
		if actual := admission.State.Current().AuthorLeaves; admission.Reason != ReasonNone || actual != expected {
			t.Errorf("a reader of %q: Reason = %v and AuthorLeaves = %v, expected %v", channel, admission.Reason, actual, expected)
		}
	}
}

// The hub has kept two moves of a tablet, which continue the depot's first move. The depot's second move is earlier than both.
func TestHubAdmitsAPushWhoseFirstMoveTheKeptMovesContinue(t *testing.T) {
	buildMove := func(number uint64, source, target string, time uint64) Assignment {
		return Assignment{Number: number, Source: []string{source}, Channels: []string{target}, Time: time}
	}
	creation := Assignment{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true}
	stored := Normalize(State{Assignments: []Assignment{creation, buildMove(2, "b", "c", 9), buildMove(3, "c", "a", 9)}})
	pushed := Normalize(State{Assignments: []Assignment{creation, buildMove(1, "a", "b", 4), buildMove(2, "b", "a", 5)}})
	depot := Access{Name: "depot", Read: []string{"a", "b"}, WriteAll: true}
	admission := Admit(Server{IsHub: true, Time: 10}, depot, stored, Push{State: pushed, IsFromDepot: true})
	if admission.Reason != ReasonNone || pushed.IsAhead(admission.State) {
		t.Errorf("Admit() = %+v, expected a state that the push is not ahead of", admission)
	}
}

// Another sender has edited the order on the hub, so the depot lacks an edit. Its push has the bodies that follow its correction.
func TestHubDoesNotAssignLaterBodiesToACorrectedChannel(t *testing.T) {
	stored := Normalize(State{Assignments: []Assignment{{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true}}})
	pushed := stored.addAssignment(Assignment{Number: 1, Source: []string{"a"}, Channels: []string{"mistyped"}}).
		addAssignment(Assignment{Number: 2, Source: []string{"mistyped"}, Channels: []string{"b"}, IsCorrection: true})
	depot := Access{Name: "depot", Read: []string{"a", "b"}, WriteAll: true}
	admission := Admit(Server{IsHub: true}, depot, stored, Push{State: pushed, IsFromDepot: true})
	if channels := admission.State.Channels(); admission.Reason != ReasonNone || slices.Contains(channels, "mistyped") {
		t.Errorf("the hub merges the push into %v with the reason %q, expected [a] or [b]", channels, admission.Reason)
	}
}
