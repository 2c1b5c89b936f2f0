package backoff

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestDelayDoublesUpToMaxWithoutOverflow(t *testing.T) {
	b := Backoff{Min: 200 * time.Millisecond, Max: 30 * time.Second}
	expected, doubled := b.Min, time.Duration(0)
	for count := range 200 {
		doubled = b.Double(doubled)
		if actual := b.ComputeDelay(count); actual != expected || doubled != expected {
			t.Fatalf("after %d doublings, ComputeDelay = %v and Double = %v, expected %v", count, actual, doubled, expected)
		}
		expected += expected
		if expected > b.Max {
			expected = b.Max
		}
	}
}

func TestJitterCoversTheWholeRange(t *testing.T) {
	var counts [10]int
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		counts[GenerateJitter(random, 10*time.Second)/time.Second]++
	}
	for second, count := range counts {
		if count < 900 || count > 1100 {
			t.Errorf("%d delays are in second %d, expected about 1000", count, second)
		}
	}
	if actual := GenerateJitter(random, 0); actual != 0 {
		t.Errorf("GenerateJitter(0) = %v, expected 0", actual)
	}
}
