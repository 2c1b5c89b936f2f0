package routing

import (
	"reflect"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
)

// Two depots are each other's upstreams, and have each issued the same provisional move. In each round,
// both send their state before they merge the other's. Every changed state causes another round.
func TestCrossedPullsOfAProvisionalMoveConverge(t *testing.T) {
	knownbug.ExpectFailure(t, 2060, "still change a state")
	const maxRoundCount = 8
	buildState := func(author string) State {
		source, target := []string{"crew"}, []string{"other"}
		return Normalize(State{History: []string{"crew", "other"}, Assignments: []Assignment{
			{Channels: source, IsReadByAuthor: true, IsFinal: true, Time: 1},
			{Number: 1, Source: source, Channels: target, Revision: Revision{Generation: 2, Fingerprint: 1}, Author: author, Time: 2},
		}})
	}
	pullState := func(local, served State) State {
		merged, _ := Pull(local, served, Access{WriteAll: true}, true, func(Revision) bool { return false })
		return merged
	}
	first, second := buildState(""), buildState("depot-1")
	for range maxRoundCount {
		nextFirst, nextSecond := pullState(first, second), pullState(second, first)
		if reflect.DeepEqual(nextFirst, first) && reflect.DeepEqual(nextSecond, second) {
			return
		}
		first, second = nextFirst, nextSecond
	}
	t.Fatalf("crossed pulls still change a state after %d rounds: first = %+v, second = %+v", maxRoundCount, first, second)
}
