package delta

import (
	"bytes"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func TestFailingSearchesUseUpTheBudget(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		budget := NewBudget()
		source := append(bytes.Repeat([]byte("a"), 500_000), bytes.Repeat([]byte("b"), 300)...)
		valid := patch{copies: []patchCopy{{text: []byte("{"), length: 300, anchor: computeAnchor(source[500_000:]) & 0xffff}}, lastText: []byte("}")}
		check := computeLeafCheck(0, append(append([]byte("{"), source[500_000:]...), '}'))
		isApplied := func(expectedCheck uint64) bool {
			_, isFound := valid.apply(nil, source, func(body []byte) (bool, int) { return computeLeafCheck(0, body) == expectedCheck, len(body) }, budget)
			return isFound
		}
		if !isApplied(check) || budget.getRemainingWork() != maxWastedWork {
			t.Fatalf("a valid patch fails, or leaves a budget of %d, expected %d", budget.getRemainingWork(), maxWastedWork)
		}
		for range maxWastedWork/(len(source)*anchorWork) + 1 {
			isApplied(check + 1)
		}
		if isApplied(check) {
			t.Error("a long search ran after the budget was used up")
		}
		time.Sleep(budgetPeriod)
		if !isApplied(check) {
			t.Error("the budget has not returned")
		}
	})
}
