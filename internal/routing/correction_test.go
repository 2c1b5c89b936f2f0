package routing

import (
	"reflect"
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
