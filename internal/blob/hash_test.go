package blob

import (
	"bytes"
	"crypto/md5"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBackgroundHashMatchesDirectHash(t *testing.T) {
	content := make([]byte, 5*hashBlockBytes+7)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	for _, length := range []int{0, 1, hashBlockBytes - 1, hashBlockBytes, 2 * hashBlockBytes, len(content)} {
		for _, writeBytes := range []int{1000, 32 << 10, len(content)} {
			background := &backgroundHash{hash: md5.New()}
			for part := range slices.Chunk(slices.Clone(content[:length]), writeBytes) {
				_, _ = background.Write(part)
				clear(part) // The caller may reuse its buffer at once.
			}
			if actual, expected := background.appendSum(nil), md5.Sum(content[:length]); !bytes.Equal(actual, expected[:]) {
				t.Errorf("%d bytes in writes of %d: digest %x, expected %x", length, writeBytes, actual, expected)
			}
		}
	}
}
