// Package stack sizes the stacks of short-lived goroutines.
package stack

// frameBytes needs a stack of 16 KiB, as do a TLS handshake and a read from the store.
const frameBytes = 10 << 10

// Reserve grows the stack of a new goroutine in one step, while it has few frames to copy. The
// runtime would double it several times, deep in the call tree. See journal/session-overhead.md.
func Reserve() { enterLargeFrame(-1) }

// enterLargeFrame does not touch its frame if index is negative, so no page becomes resident.
//
//go:noinline
func enterLargeFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [frameBytes]byte
	return frame[index]
}
