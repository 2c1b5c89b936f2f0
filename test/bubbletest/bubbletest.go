// Package bubbletest runs testing/synctest bubbles safely under the race detector.
//
// Go 1.26 runs all timers of a bubble in one race context (unlockAndRun in runtime/time.go), and the
// detector crashes if two threads fire timers at once. A race build therefore runs bubbles on one
// processor. The detector compares happens-before order, so it needs no parallel execution.
package bubbletest

import (
	"testing"
	"testing/synctest"
)

// Run is synctest.Test.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer limitProcessors()()
	synctest.Test(t, test) //nolint:forbidigo // This is the replacement.
}
