package feedposition

import (
	"slices"
	"testing"
)

func TestSamplesStayFewAndTranslateWithinAnEighth(t *testing.T) {
	const latest = 200_000
	var samples Samples
	for position := uint64(1); position <= latest; position++ {
		samples = samples.Add(Sample{position, 2 * position})
	}
	if len(samples) > 200 || !slices.Equal(DecodeSamples(samples.Encode()), samples) {
		t.Fatalf("%d samples, expected at most 200 that survive their encoding", len(samples))
	}
	for position := uint64(1); position <= latest; position += 97 {
		if translated := samples.Translate(position) / 2; translated > position || position-translated > (latest-position)/samplePrecision {
			t.Fatalf("position %d translates to that of %d", position, translated)
		}
	}
}

func TestRollbackDropsLaterSamples(t *testing.T) {
	samples := Samples{}.Add(Sample{10, 1}).Add(Sample{20, 2}).Add(Sample{30, 3}).Add(Sample{15, 4})
	for position, expected := range map[uint64]uint64{9: 0, 14: 1, 30: 4} {
		if translated := samples.Translate(position); translated != expected {
			t.Errorf("position %d translates to %d, expected %d", position, translated, expected)
		}
	}
}
