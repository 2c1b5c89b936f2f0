package delta

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// inherit returns a server that has received the state of r whole, as its change number sequence.
func (r *replica) inherit(sequence uint64) *replica {
	entries, err := new(Decoder).Decode(r.encode(Options{SendsStamps: true}))
	require.NoError(r.t, err)
	heir := r.clone(r.writer + 10)
	heir.document.Sequence, heir.document.Stamps, heir.sequenceStep = sequence, bytes.Clone(entries[0].GetInheritedStamps()), 1
	return heir
}

func (r *replica) buildManifestOptions() Options {
	return Options{HeldGeneration: r.state.Winner().ID.Generation()}
}

func TestInheritedStampsGiveTheDeltasOfTheirSource(t *testing.T) {
	for seed := range uint64(100) {
		random, source := rand.New(rand.NewPCG(seed, 8)), newReplica(t, 1)
		var history []*replica
		body := generateBody(random, 2000)
		for range 2 + random.IntN(40) {
			body = generateEdit(random, body)
			source.write(body)
			history = append(history, source.clone(2))
		}
		// The first sequences of an empty server are lower than the ranks.
		heir := source.inherit(1 + seed%3).inherit(1 + seed%5)
		for _, tablet := range history[:len(history)-1] {
			block, expectedBytes := heir.encode(tablet.buildManifestOptions()), measureBlock(source.encode(tablet.buildManifestOptions()))
			if measureBlock(block) != expectedBytes || !tablet.clone(2).apply(block, heir) {
				t.Fatalf("seed %d: the entry has %d bytes, expected it to apply with %d", seed, measureBlock(block), expectedBytes)
			}
		}
		arrival := heir.document.Sequence
		heir.write(generateEdit(random, body))
		for _, tablet := range history {
			if !tablet.clone(2).apply(heir.encode(tablet.buildManifestOptions()), heir) {
				t.Fatalf("seed %d: the entry for generation %d failed after an edit", seed, tablet.state.Winner().ID.Generation())
			}
		}
		block := heir.encode(Options{Base: arrival})
		if measureBlock(block) > len(body)/2 || !source.clone(2).apply(block, heir) {
			t.Fatalf("seed %d: the entry since the arrival has %d bytes, expected a delta that applies", seed, measureBlock(block))
		}
		if !newReplica(t, 2).apply(heir.encode(Options{Base: arrival - 1}), heir) {
			t.Fatalf("seed %d: the entry for a position before the arrival failed, expected the whole state", seed)
		}
	}
}

func TestGenerationSelectsABaseAmongBranches(t *testing.T) {
	failureCount, totalCount := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 9))
		history := buildHistory(t, random, 2+random.IntN(60))
		heir := history[len(history)-1].inherit(7)
		for range 10 {
			tablet := history[random.IntN(len(history)-1)].clone(2)
			if totalCount++; !tablet.apply(heir.encode(tablet.buildManifestOptions()), heir) {
				failureCount++
			}
		}
	}
	t.Logf("%d of %d entries failed", failureCount, totalCount)
	if failureCount > totalCount/50 {
		t.Error("expected at most 2% of the entries to fail")
	}
}

func TestNewerReceiverGetsNoEntry(t *testing.T) {
	hub := newReplica(t, 1)
	hub.write(`{"text":"first"}`)
	if new(Encoder).AppendEntry(&hub.document, &Options{HeldGeneration: 2}) {
		t.Error("AppendEntry = true for HeldGeneration 2 and a leaf of generation 1, expected false")
	}
}

// apply fails the test for any wrong result.
func TestWrongInheritedStampsOnlyFailEntries(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 10))
		history := buildHistory(t, random, 20)
		for range 10 {
			heir := history[len(history)-1].inherit(1 + random.Uint64N(500))
			heir.document.Stamps[1+random.IntN(len(heir.document.Stamps)-1)] = byte(random.IntN(8))
			if !newReplica(t, 2).apply(heir.encode(Options{SendsStamps: true}), heir) {
				t.Fatalf("seed %d: the entry without a base failed with the stamps %x", seed, heir.document.Stamps)
			}
			tablet := history[random.IntN(len(history))]
			tablet.clone(2).apply(heir.encode(tablet.buildManifestOptions()), heir)
			tablet.clone(2).apply(heir.encode(Options{Base: random.Uint64N(600), OmitAfter: random.Uint64N(600)}), heir)
		}
	}
}
