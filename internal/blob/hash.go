package blob

import (
	"hash"
	"sync"
)

// hashBlockBytes is large enough that starting a goroutine costs little beside hashing it.
const hashBlockBytes = 512 << 10

// backgroundHash hashes each full block in a goroutine while the caller produces the next one.
// MD5 is slower than all other work of a Put, and cannot be split further. Content shorter than a
// block starts no goroutine.
type backgroundHash struct {
	hash             hash.Hash
	filling, hashing []byte
	running          sync.WaitGroup
}

func (h *backgroundHash) Write(content []byte) (int, error) {
	h.filling = append(h.filling, content...)
	if len(h.filling) >= hashBlockBytes {
		h.running.Wait()
		h.filling, h.hashing = h.hashing[:0], h.filling
		h.running.Go(func() { h.hash.Write(h.hashing) })
	}
	return len(content), nil
}

// appendSum appends the digest of everything written.
func (h *backgroundHash) appendSum(destination []byte) []byte {
	h.running.Wait()
	h.hash.Write(h.filling)
	h.filling = nil
	return h.hash.Sum(destination)
}
