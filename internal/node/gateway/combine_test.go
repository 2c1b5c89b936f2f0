package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/protocol"
)

func generateState(random *rand.Rand) State {
	state := State{Verdict: readiness.Ready, UploadedSequence: random.Uint64N(4), BackfillVersion: random.Uint64N(3)}
	state.Replicas = protocol.Replicas{Sequence: random.Uint64N(6), Excluded: []string{fmt.Sprint(random.IntN(8))}, IsSingleCopy: random.IntN(4) == 0}
	if random.IntN(3) == 0 {
		service := servicesByStrictness[1+random.IntN(3)]
		state.Verdict = readiness.Verdict{Documents: service, Reason: string(service), RefusesAbsence: random.IntN(2) == 0}
	}
	return state
}

func TestCombinedStateClaimsExactlyWhatEveryLinkClaims(t *testing.T) {
	claims := map[string]func(State) bool{
		"serves all":         func(s State) bool { return s.Verdict.Documents == readiness.ServeAll },
		"awaits no catch-up": func(s State) bool { return !s.Verdict.Documents.AwaitsCatchUp() },
		"has no reason":      func(s State) bool { return s.Verdict.Reason == "" },
		"reports absence":    func(s State) bool { return !s.Verdict.RefusesAbsence },
		"is up":              func(s State) bool { return s.Verdict.IsUp },
		"has uploaded":       func(s State) bool { return s.UploadedSequence >= 2 },
		"has backfilled":     func(s State) bool { return s.BackfillVersion >= 2 },
		"covers a state":     func(s State) bool { return s.Replicas.Covers("3", 2) },
		"has a second copy":  func(s State) bool { return s.Replicas.Covers("4", 1) && !s.Replicas.IsSingleCopy },
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		states := make([]State, 1+random.IntN(4))
		for index := range states {
			states[index] = generateState(random)
		}
		combined := Combine(states)
		for name, isClaimed := range claims {
			if expected := !slices.ContainsFunc(states, func(s State) bool { return !isClaimed(s) }); isClaimed(combined) != expected {
				t.Fatalf("Combine(%+v) = %+v, expected %q to be %t", states, combined, name, expected)
			}
		}
	}
}

func TestReasonNamesTheStrictestShard(t *testing.T) {
	combined := Combine([]State{
		{Verdict: readiness.Verdict{Documents: readiness.ServeHeld, Reason: "was copied"}},
		{Verdict: readiness.Verdict{Documents: readiness.ServeNothing, Reason: "is empty"}},
		{Verdict: readiness.Ready},
	})
	if expected := "is empty (shard 1)"; combined.Verdict.Reason != expected {
		t.Errorf("the reason is %q, expected %q", combined.Verdict.Reason, expected)
	}
}

func TestOneShardsDeliveryKeepsTheHashesThatAnotherLacks(t *testing.T) {
	states := []State{{AreLackingHashesKnown: true}, {}}
	if Combine(states).AreLackingHashesKnown {
		t.Error("the lacking hashes are known before shard 1 has delivered")
	}
	states[1] = State{LackingHashes: []uint64{7}, AreLackingHashesKnown: true}
	if combined := Combine(states); !combined.AreLackingHashesKnown || len(combined.LackingHashes) != 1 {
		t.Errorf("Combine() = %+v, expected the hash of shard 1", combined)
	}
}
