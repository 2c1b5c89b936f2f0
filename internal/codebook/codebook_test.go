package codebook

import (
	"encoding/hex"
	"os"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// Release 0.2.0 trained the codebook and compressed the body.
const (
	plainBody      = `{"type":"reading","sensor":42,"unit":"kelvin ü"}`
	compressedBody = "3145d859e3b1d7f7b1a7b1d0117e78ec6bf3d8d9d8edd8d3fbd841d987d979e3b1f4"
)

func readSample(t testing.TB) (encoding, compressed []byte) {
	encoding, err := os.ReadFile("testdata/readings.codebook")
	require.NoError(t, err)
	compressed, err = hex.DecodeString(compressedBody)
	require.NoError(t, err)
	return encoding, compressed
}

func TestOnlyIntactInputDecompresses(t *testing.T) {
	encoding, compressed := readSample(t)
	book, err := Parse(encoding)
	require.NoError(t, err)
	if body, err := book.Decompress(nil, compressed); err != nil || string(body) != plainBody {
		t.Errorf("Decompress = %q, %v; expected %q", body, err, plainBody)
	}
	for length := range encoding {
		_, err := Parse(encoding[:length])
		require.ErrorIs(t, err, ErrMalformed)
	}
	for _, damaged := range [][]byte{nil, compressed[:len(compressed)/2], append(compressed, 0)} {
		_, err := book.Decompress(nil, damaged)
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func FuzzCodebook(f *testing.F) {
	encoding, compressed := readSample(f)
	f.Add(encoding, compressed)
	f.Fuzz(func(t *testing.T, encoding, compressed []byte) {
		book, err := Parse(encoding)
		if err != nil {
			return
		}
		if body, _ := book.Decompress(nil, compressed); len(body) > max(maxBodyBytes, len(compressed)) {
			t.Errorf("%d bytes expanded to %d, expected at most %d", len(compressed), len(body), maxBodyBytes)
		}
	})
}
