package lzp

import (
	"reflect"
	"runtime"
)

const cacheLineBytes = 64

// prefetchTables loads the tables into the processor's cache, unless they have more cache lines than the segment has bytes.
// The work between two segments evicts them, and decodeColumn would wait for each miss in turn. See journal/typical-catch-up.md.
func (d *Decoder) prefetchTables(plainLength int) {
	l := &d.lookup
	if tableBytes := getTypeBytes[Decoder]() + len(l.slots) + len(l.entries)*getTypeBytes[tableEntry](); plainLength < tableBytes/cacheLineBytes {
		return
	}
	readCacheLines(d.neighbors[:])
	readCacheLines(d.indexes[:])
	readCacheLines(l.tables[:])
	readCacheLines(l.slots)
	readCacheLines(l.entries)
}

// readCacheLines loads one element of each cache line of list. Without runtime.KeepAlive the compiler would remove the loads.
func readCacheLines[T any](list []T) {
	stride := cacheLineBytes / getTypeBytes[T]()
	for index := 0; index < len(list); index += stride {
		runtime.KeepAlive(list[index])
	}
}

func getTypeBytes[T any]() int { return int(reflect.TypeFor[T]().Size()) }
