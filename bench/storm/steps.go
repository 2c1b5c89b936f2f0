//go:build linux

package storm

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

// stepPauseSeconds lets the catch-ups of one step end before the next begins.
const stepPauseSeconds = 2

// rateSteps has arrival rates that follow each other in one storm. It implements flag.Value.
type rateSteps []float64

func (r *rateSteps) String() string { return "" }

// Set implements flag.Value.
func (r *rateSteps) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || rate <= 0 {
			return strconv.ErrSyntax
		}
		*r = append(*r, rate)
	}
	return nil
}

// A step is the arrival of the crews from firstCrew to below endCrew.
type step struct {
	firstCrew, endCrew            int
	startSeconds, durationSeconds float64
}

// listSteps gives each rate its own crews, so many that all steps last about equally long. It also returns the total duration.
func (r *rateSteps) listSteps(crewCount int) (steps []step, duration time.Duration) {
	var totalRate, cumulativeRate float64
	for _, rate := range *r {
		totalRate += rate
	}
	previous := step{startSeconds: -stepPauseSeconds}
	for _, rate := range *r {
		cumulativeRate += rate
		next := step{firstCrew: previous.endCrew, endCrew: int(float64(crewCount)*cumulativeRate/totalRate + 0.5)}
		next.startSeconds = previous.startSeconds + previous.durationSeconds + stepPauseSeconds
		next.durationSeconds = float64((next.endCrew-next.firstCrew)*workload.TabletsPerCrew) / rate
		steps, previous = append(steps, next), next
	}
	return steps, time.Duration((previous.startSeconds + previous.durationSeconds) * float64(time.Second))
}

func (s step) hasCrew(crew int) bool { return crew >= s.firstCrew && crew < s.endCrew }

// scheduleTablets moves the arrival of each of tablets into its crew's step.
func (r *rateSteps) scheduleTablets(tablets []workload.Tablet, crewCount int) {
	steps, duration := r.listSteps(crewCount)
	for _, step := range steps {
		for index := range tablets {
			if tablet := &tablets[index]; step.hasCrew(tablet.Crew) {
				tablet.Arrival = (step.startSeconds + tablet.Arrival*step.durationSeconds) / duration.Seconds()
			}
		}
	}
}

func (s settings) printSteps(report harness.Report) {
	steps, _ := s.steps.listSteps(s.fleet.CrewCount)
	for index, step := range steps {
		part := report
		part.CatchUps = slices.DeleteFunc(slices.Clone(report.CatchUps), func(c harness.CatchUp) bool { return !step.hasCrew(c.Tablet / workload.TabletsPerCrew) })
		latencies := part.ListLatencies()
		s.machines.Printf("%-19s %g/s for %.1f s: n=%d p50 %.3f p90 %.3f p99 %.3f s\n", "step", s.steps[index], step.durationSeconds, len(latencies),
			harness.ComputePercentile(latencies, 50), harness.ComputePercentile(latencies, 90), harness.ComputePercentile(latencies, 99))
	}
}
