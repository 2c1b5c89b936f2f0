package workload

import "math/bits"

// stream is a SplitMix64 generator. It is seeded in a few nanoseconds, so each document, revision
// and tablet has its own, and any of them can be computed without computing the others.
type stream struct{ state uint64 }

// newStream returns the generator identified by seed and keys.
func newStream(seed uint64, keys ...uint64) stream {
	s := stream{state: seed}
	for _, key := range keys {
		s.state = s.next() ^ key
	}
	s.state = s.next()
	return s
}

func (s *stream) next() uint64 {
	s.state += 0x9e3779b97f4a7c15
	z := s.state
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// generateInt returns an integer in [0, limit).
func (s *stream) generateInt(limit int) int {
	high, _ := bits.Mul64(s.next(), uint64(limit))
	return int(high)
}

// generateBetween returns an integer in [low, high].
func (s *stream) generateBetween(low, high int) int { return low + s.generateInt(high-low+1) }

// generateFloat returns a number in [0, 1).
func (s *stream) generateFloat() float64 { return float64(s.next()>>11) / (1 << 53) }
