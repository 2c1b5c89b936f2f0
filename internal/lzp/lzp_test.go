package lzp

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

func requireRoundTrip(t testing.TB, e *Encoder, segments ...[]byte) (compressedBytes int) {
	t.Helper()
	e.Reset()
	for index, plain := range segments {
		e.AddSegment(plain, min(len(plain), index%3*len(plain)/64+index))
	}
	d := new(Decoder)
	for index, plain := range segments {
		compressed := e.AppendSegment([]byte{0xff}, index)
		actual, err := d.DecodeSegment(compressed[1:], len(plain))
		if err != nil || !bytes.Equal(actual, plain) || compressed[0] != 0xff {
			t.Fatalf("segment %d: DecodeSegment = %.40q, %v; expected %.40q", index, actual, err, plain)
		}
		compressedBytes += len(compressed) - 1
	}
	return compressedBytes
}

func compressSegment(e *Encoder, plain []byte, textStart int) []byte {
	e.Reset()
	e.AddSegment(plain, textStart)
	return e.AppendSegment(nil, 0)
}

func generateOrders(count uint64) (text []byte) {
	for index := range count {
		text = workload.AppendBody(text, 1, index, 0, nil)
	}
	return text
}

func TestAnySegmentsRoundTrip(t *testing.T) {
	e := new(Encoder)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		segments, alphabetSize := make([][]byte, 1+random.IntN(5)), 1+random.IntN(1<<random.IntN(9))
		for index := range segments {
			for range random.IntN(1 << random.IntN(15)) {
				segments[index] = append(segments[index], byte(255-random.IntN(alphabetSize)))
			}
		}
		requireRoundTrip(t, e, segments...)
	}
}

func TestOrdersAreSmallerThanWithZstd(t *testing.T) {
	text := generateOrders(100)
	reference, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	limit := len(reference.EncodeAll(text, nil)) * 85 / 100
	if size := requireRoundTrip(t, new(Encoder), slices.Collect(slices.Chunk(text, 16<<10))...); size > limit {
		t.Errorf("%d bytes were compressed to %d, expected at most %d", len(text), size, limit)
	}
}

func TestContextsBeyondTheLimitRoundTrip(t *testing.T) {
	e, plain := new(Encoder), make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(plain)
	size := requireRoundTrip(t, e, plain, generateOrders(10))
	if count := e.histogram.rowCount; count != maxTableCount || size > len(plain)*5/4 {
		t.Errorf("%d rows and %d bytes, expected %d and at most %d", count, size, maxTableCount, len(plain)*5/4)
	}
}

func TestWrongLengthIsRefused(t *testing.T) {
	text := generateOrders(2)
	compressed := compressSegment(new(Encoder), text, 0)
	for _, damaged := range [][]byte{nil, compressed[:len(compressed)/8*4], append(compressed, 0, 0, 0, 0)} {
		_, err := new(Decoder).DecodeSegment(damaged, len(text))
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func TestDamagedSegmentsNeverPanic(t *testing.T) {
	text, random, d := generateOrders(2), rand.New(rand.NewPCG(1, 1)), new(Decoder)
	compressed := compressSegment(new(Encoder), text, 100)
	for range 1000 {
		damaged := slices.Clone(compressed)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		d.Reset()
		if plain, err := d.DecodeSegment(damaged, len(text)); err == nil && len(plain) != len(text) {
			t.Fatalf("DecodeSegment returned %d bytes, expected %d", len(plain), len(text))
		}
	}
}

func FuzzSegments(f *testing.F) {
	f.Add([]byte(`{"a":1},{"a":2}`), uint16(7))
	f.Add(compressSegment(new(Encoder), make([]byte, 1000), 10), uint16(1000))
	e := new(Encoder)
	f.Fuzz(func(t *testing.T, data []byte, length uint16) {
		if plain, err := new(Decoder).DecodeSegment(data, int(length)); err == nil && len(plain) != int(length) {
			t.Errorf("DecodeSegment returned %d bytes, expected %d", len(plain), length)
		}
		split := min(int(length), len(data))
		requireRoundTrip(t, e, data[:split], data[split:])
	})
}

func BenchmarkOrders(b *testing.B) {
	text, e := generateOrders(150), new(Encoder)
	compressed := compressSegment(e, text, 0)
	b.Run("encode", func(b *testing.B) {
		b.SetBytes(int64(len(text)))
		for b.Loop() {
			compressed = compressSegment(e, text, 0)
		}
	})
	b.Run("decode", func(b *testing.B) {
		b.SetBytes(int64(len(text)))
		for b.Loop() {
			_, err := new(Decoder).DecodeSegment(compressed, len(text))
			require.NoError(b, err)
		}
	})
}
