package harness

import (
	"math"
	"testing"

	"github.com/portmere/coppice/test/workload"
)

func TestMergedReportKeepsFailuresInPercentiles(t *testing.T) {
	var report Report
	for index := range 99 {
		report.Add(Report{CatchUps: []CatchUp{{Class: ClassCheckpoint, LatencySeconds: float64(99 - index)}}})
	}
	if err := report.Check(); err != nil {
		t.Errorf("Check() = %v, expected nil", err)
	}
	report.Add(Report{CatchUps: []CatchUp{{Class: ClassNew, Error: "refused"}, {Class: ClassLarge, LatencySeconds: 1000}}})
	for percent, expected := range map[float64]float64{0: 1, 50: 50, 99: 99, 100: math.Inf(1)} {
		if actual := ComputePercentile(report.ListLatencies(), percent); actual != expected {
			t.Errorf("percentile %v = %v, expected %v", percent, actual, expected)
		}
	}
	if report.Check() == nil {
		t.Error("Check() = nil with a failed catch-up, expected an error")
	}
}

func TestCheckToleratesOnlyTheNamedViolations(t *testing.T) {
	var report Report
	report.Findings.Record(workload.FalseConflict, "example")
	if report.Check() == nil || report.Check(workload.FalseConflict) != nil {
		t.Error("expected Check to fail on a false conflict unless it is tolerated")
	}
	report.Findings.Record(workload.LostEdit, "example")
	if report.Check(workload.FalseConflict) == nil {
		t.Error("Check() = nil with a lost edit, expected an error")
	}
}
