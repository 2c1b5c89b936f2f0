// Package scheduler is the simulation's interface to the Go scheduler and clock.
//
// With the build tag "deterministic", which cmd/simulate sets together with its runtime overlay, a run is a
// function of its seed. Without it, the unmodified runtime interleaves goroutines freely: a seed then fixes
// the fleet and the fault mix only, and the race detector can be used.
package scheduler
