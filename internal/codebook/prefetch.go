package codebook

import "unsafe"

// minPrefetchBytes is the body length from which reading whole tables in order is faster than
// missing the processor's cache once for each symbol.
const minPrefetchBytes = 256

// prefetch reads each cache line of table. Its result only keeps the compiler from dropping the reads.
//
//go:noinline
func prefetch[T comparable](table []T) (zeroCount int) {
	const cacheLineBytes = 64
	var zero T
	for index := 0; index < len(table); index += cacheLineBytes / int(unsafe.Sizeof(zero)) {
		if table[index] == zero {
			zeroCount++
		}
	}
	return zeroCount
}
