package revtree

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// One edit makes four differences. A failure to list them costs the whole leaf list.
func TestSketchListsTheDifferencesOfOneEdit(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	empty := new(sketch).appendEncoding(nil)
	for range 50_000 {
		var s sketch
		expected := []uint64{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}
		for _, key := range expected {
			s.toggleKey(key)
		}
		actual, ok := s.listDifference(empty)
		slices.Sort(expected)
		slices.Sort(actual)
		if !ok || !slices.Equal(actual, expected) {
			t.Fatalf("listDifference = %x, %t, expected %x", actual, ok, expected)
		}
	}
}
