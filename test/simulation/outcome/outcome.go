// Package outcome is the result of one seed, which the simulation binary reports to cmd/simulate.
package outcome

import "time"

// LinePrefix starts each output line that holds a Result as JSON.
const LinePrefix = "result: "

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Failure is empty if every check passed.
	Failure string
	// TraceHash is equal for two runs exactly when they had the same events at the same simulated times.
	TraceHash uint64
	// ConvergenceTime is the simulated time from the removal of the faults to convergence.
	ConvergenceTime time.Duration
	// Counters tells how often each action and each outcome occurred.
	Counters map[string]int
	// Trace ends at the failure, if there is one.
	Trace []string
}
