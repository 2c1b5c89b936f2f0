package kv

import "context"

// A Throttle limits the share of time that a requested compaction takes. It is safe for concurrent use.
type Throttle interface {
	// RunStep accounts for the duration of step, and may pause first.
	RunStep(ctx context.Context, step func() error) error
	// Yield is called regularly by a running compaction, and may pause until ctx ends.
	Yield(ctx context.Context)
}

// A pacing makes the running compactions yield to a Throttle, until ctx ends.
type pacing struct {
	throttle Throttle
	ctx      context.Context
	cancel   context.CancelFunc
}

// runPacedStep is throttle.RunStep, but spreads the pauses over the step, which can take seconds. Pebble does not tell
// which compaction was requested, so all yield. Writes must not wait for that: there is no pacing while level 0 is deep,
// and the next flush or call of Compact ends it.
func (e *Engine) runPacedStep(ctx context.Context, throttle Throttle, step func() error) error {
	p := &pacing{throttle: throttle}
	p.ctx, p.cancel = context.WithCancel(ctx)
	defer p.cancel()
	e.scheduler.pacing.Swap(p).end()
	if int(e.Metrics().Levels[0].Sublevels) >= e.options.Tuning.getL0CompactionThreshold() {
		p.end()
	}
	return throttle.RunStep(ctx, step)
}

// end accepts nil, as does yield.
func (p *pacing) end() {
	if p != nil {
		p.cancel()
	}
}

func (p *pacing) yield() {
	if p != nil && p.ctx.Err() == nil {
		p.throttle.Yield(p.ctx)
	}
}
