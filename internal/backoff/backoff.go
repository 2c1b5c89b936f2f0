// Package backoff computes delays that double with each consecutive failure.
package backoff

import (
	"math/rand/v2"
	"time"
)

// Backoff is a delay that starts at Min, which must be positive, and doubles up to Max.
type Backoff struct{ Min, Max time.Duration }

// Double returns the delay that follows previous. After 0, that is Min.
func (b Backoff) Double(previous time.Duration) time.Duration {
	return min(max(2*previous, b.Min), b.Max)
}

// ComputeDelay returns Min, doubled doublingCount times.
func (b Backoff) ComputeDelay(doublingCount int) time.Duration {
	if b.Min > b.Max>>doublingCount {
		return b.Max
	}
	return b.Min << doublingCount
}

// GenerateJitter returns a uniformly random delay below limit, or 0 if limit is not positive. This
// full jitter spreads clients that failed together. A nil random selects the global source.
func GenerateJitter(random *rand.Rand, limit time.Duration) time.Duration {
	switch {
	case limit <= 0:
		return 0
	case random == nil:
		return rand.N(limit)
	}
	return time.Duration(random.Int64N(int64(limit)))
}
