package delta

import (
	"time"

	"golang.org/x/time/rate"
)

// A sender may waste four of the longest searches in each budgetPeriod.
const (
	maxWastedWork = 4 * maxWork
	budgetPeriod  = time.Minute
)

// A Budget bounds the work of one sender's patches that do not apply. Once it is used up, patches with
// copies fail at once, and their documents are requested whole. It is safe for concurrent use.
type Budget struct{ limiter *rate.Limiter }

// NewBudget returns a full Budget.
func NewBudget() *Budget {
	return &Budget{rate.NewLimiter(rate.Limit(maxWastedWork/budgetPeriod.Seconds()), maxWastedWork)}
}

// getRemainingWork is negative after concurrent searches have each taken the rest.
func (b *Budget) getRemainingWork() int { return int(max(b.limiter.Tokens(), -1)) }

func (b *Budget) chargeWork(work int) { b.limiter.ReserveN(time.Now(), work) }
