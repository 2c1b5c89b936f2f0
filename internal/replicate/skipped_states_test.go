package replicate

import (
	"testing"

	"github.com/portmere/coppice/internal/store"
)

func TestStateThatChangesBetweenScansLeavesSkippedSum(t *testing.T) {
	var skipped skippedStates
	skipped.add(&store.Entry{ID: "unchanged", Digest: 1}, true)
	skipped.add(&store.Entry{ID: "changed", Digest: 2}, true)
	for _, id := range []string{"changed", "changed", "new"} {
		skipped.remove(id)
	}
	if expected := hashState("unchanged", 1); skipped.sum != expected {
		t.Errorf("sum = %x, expected %x", skipped.sum, expected)
	}
}
