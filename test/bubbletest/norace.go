//go:build !race

package bubbletest

// IsRaceBuild tells whether the race detector is on.
const IsRaceBuild = false

func limitProcessors() (restore func()) { return func() {} }
