package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateState draws from few values, so that numbers, times and authors often tie.
func generateState(random *rand.Rand) (s State) {
	generateChannels := func() []string { return splitChannels(pickOne(random, "", "a", "b", "ab", "x")) }
	generateRevision := func() Revision { return Revision{1 + random.Uint64N(2), random.Uint64N(2)} }
	for index := range random.IntN(7) {
		assignment := Assignment{Channels: generateChannels(), Revision: generateRevision(), Author: pickOne(random, "", "former"), IsFinal: random.IntN(4) == 0, Time: random.Uint64N(3)}
		if index > 0 && random.IntN(5) > 0 {
			assignment.Number, assignment.Source = 1+random.Uint64N(3), generateChannels()
			assignment.IsCorrection = !assignment.IsFinal && pickOne(random, false, true)
			assignment.IsOverruled = assignment.IsCorrection && pickOne(random, false, true)
		} else {
			assignment.IsReadByAuthor = pickOne(random, false, true)
		}
		s.Assignments = append(s.Assignments, assignment)
	}
	for range random.IntN(3) {
		kind := random.IntN(3)
		s.Deletions = append(s.Deletions, Deletion{generateRevision(), kind > 0, kind == 2})
	}
	s.History = generateChannels()
	return Normalize(s)
}

func TestJoinIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		first, second, third := generateState(random), generateState(random), generateState(random)
		firstDigest := first.Digest()
		joined := checkRoundTrip(t, Join(first, second), nil)
		for law, sides := range map[string][2]State{
			"commutative": {joined, Join(second, first)},
			"associative": {Join(joined, third), Join(first, Join(second, third))},
			"idempotent":  {first, Join(first, first)},
		} {
			if formatState(sides[0]) != formatState(sides[1]) || sides[0].Digest() != sides[1].Digest() {
				t.Fatalf("Join is not %s on\n%+v\n%+v\n%+v", law, first, second, third)
			}
		}
		if !joined.Covers(first, func(Revision) bool { return true }) {
			t.Fatalf("the join %+v does not cover its argument %+v", joined, first)
		}
		if first.Digest() != firstDigest {
			t.Fatalf("Join has modified its argument %+v", first)
		}
	}
}

func TestReleaseCoversRecordAndMovesOnlyOnRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 10_000 {
		created := Admit(Server{IsHub: true, Time: 1}, Access{ReadAll: true, WriteAll: true, CanAssign: true}, State{}, Push{State: generateState(random)})
		stored, claimed, acceptsMove := created.State, generateState(random), pickOne(random, false, true)
		if !stored.IsAssigned() || !claimed.IsAssigned() {
			continue
		}
		expected := stored.Channels()
		if acceptsMove {
			expected = claimed.Channels()
		}
		released, err := Release(stored, Push{State: claimed}, acceptsMove, 5)
		if err != nil || !slices.Equal(released.Channels(), expected) || !released.Current().IsFinal || !released.Covers(claimed, func(Revision) bool { return true }) {
			t.Fatalf("Release(%+v,\n%+v, %v) =\n%+v, %v, expected a final assignment of %v that covers the record", stored, claimed, acceptsMove, released, err, expected)
		}
		checkRoundTrip(t, released, nil)
	}
}
