//go:build linux

package storm

import (
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
)

func TestSmallStormsVerify(t *testing.T) {
	binary, err := cluster.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range []string{"wan", "kill-hub", "depots"} {
		t.Run(scenario, func(t *testing.T) {
			directory := t.TempDir()
			err := Command.Run(t.Context(), []string{
				"-binary", binary, "-directory", directory, "-output", directory, "-scenario", scenario,
				"-tablets", "20", "-documents", "300", "-new", "0.1", "-hub-cores", "0", "-rate", "20", "-timeout", "2m",
			})
			if err != nil {
				t.Fatal(err)
			}
			var report harness.Report
			if err := harness.LoadJSON(filepath.Join(directory, "coppice-"+scenario+"-1.json"), &report); err != nil {
				t.Fatal(err)
			}
			if len(report.CatchUps) != 20 || report.Findings.ReplicaCount < 22 || report.Findings.TrueConflictCount == 0 {
				t.Errorf("%d catch-ups with findings %+v, expected 20, at least 22 replicas and true conflicts", len(report.CatchUps), report.Findings)
			}
		})
	}
}
