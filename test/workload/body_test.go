package workload

import (
	"bytes"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"
)

var testChannels = []string{"crew-0017", "depot-001"}

func TestBodiesAreValidAndNoMoreCompressibleThanTheBaseline(t *testing.T) {
	const documentCount = 900
	var bodies []byte
	for index := range uint64(documentCount) {
		body := AppendBody(nil, 1, index, 0, testChannels)
		if !jsontext.Value(body).IsValid() {
			t.Fatalf("body %d is not valid JSON: %s", index, body)
		}
		bodies = append(bodies, body...)
	}
	meanBytes := len(bodies) / documentCount
	if meanBytes < 1900 || meanBytes > 2200 {
		t.Errorf("mean body size = %d bytes, expected 1900 to 2200", meanBytes)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	ratio := float64(len(bodies)) / float64(len(encoder.EncodeAll(bodies, nil)))
	t.Logf("mean body size %d bytes, streamed compression ratio %.2f", meanBytes, ratio)
	if ratio > 3.8 {
		t.Errorf("streamed compression ratio = %.2f, expected at most 3.8", ratio)
	}
}

func TestBodyDependsOnSeedIndexAndVersionOnly(t *testing.T) {
	body := AppendBody(nil, 1, 2, 3, testChannels)
	if repeated := AppendBody(nil, 1, 2, 3, testChannels); !bytes.Equal(body, repeated) {
		t.Errorf("equal arguments gave different bodies:\n%s\n%s", body, repeated)
	}
	for _, arguments := range [][3]uint64{{9, 2, 3}, {1, 9, 3}, {1, 2, 9}} {
		if bytes.Equal(body, AppendBody(nil, arguments[0], arguments[1], arguments[2], testChannels)) {
			t.Errorf("(seed, index, version) = %v gave the body of [1 2 3]", arguments)
		}
	}
}

func BenchmarkAppendBody(b *testing.B) {
	var body []byte
	for index := uint64(0); b.Loop(); index++ {
		body = AppendBody(body[:0], 1, index, 0, testChannels)
	}
}
