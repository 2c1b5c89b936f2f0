package harness

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/test/workload"
)

// Report holds raw measurements. Reports from separate machines merge without loss.
type Report struct {
	CatchUps []CatchUp `json:"catch_ups,omitempty"`
	// BareTransfers move bytes over the tablets' links with no database at either end.
	BareTransfers []CatchUp `json:"bare_transfers,omitempty"`
	// IsRateLimited excludes the new tablets, whose first sync is several times larger, from the headline classes.
	IsRateLimited bool              `json:"rate_limited,omitzero"`
	Interactive   InteractiveResult `json:"interactive,omitzero"`
	// Hubs has each hub's processor time and peak memory during the storm.
	Hubs []Usage `json:"hubs,omitempty"`
	// Depots and Tablets are sums over those processes, with the memory at the end of the storm.
	Depots          Usage             `json:"depots,omitzero"`
	Tablets         Usage             `json:"tablets,omitzero"`
	LinkBytes       int64             `json:"link_bytes,omitzero"`
	CompactionCount int               `json:"compactions,omitzero"`
	Findings        workload.Findings `json:"findings,omitzero"`
	// TabletPeakBytes has each tablet's peak resident memory from its start until the end of the storm.
	TabletPeakBytes []float64 `json:"tablet_peak_bytes,omitempty"`
}

// Add merges other into r.
func (r *Report) Add(other Report) {
	r.CatchUps = append(r.CatchUps, other.CatchUps...)
	r.Interactive.Add(other.Interactive)
	r.Hubs = append(r.Hubs, other.Hubs...)
	r.Depots = Usage{r.Depots.CPUSeconds + other.Depots.CPUSeconds, r.Depots.ResidentBytes + other.Depots.ResidentBytes}
	r.Tablets = Usage{r.Tablets.CPUSeconds + other.Tablets.CPUSeconds, r.Tablets.ResidentBytes + other.Tablets.ResidentBytes}
	r.TabletPeakBytes = append(r.TabletPeakBytes, other.TabletPeakBytes...)
	r.LinkBytes += other.LinkBytes
	r.IsRateLimited = r.IsRateLimited || other.IsRateLimited
	r.BareTransfers = append(r.BareTransfers, other.BareTransfers...)
	r.CompactionCount += other.CompactionCount
	r.Findings.Add(other.Findings)
}

// Save writes the report as JSON, creating the file's directory.
func (r *Report) Save(path string) error { return SaveJSON(path, r) }

// SaveJSON replaces the file at path atomically, creating its directory. Only the owner may read it.
func SaveJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return privatefile.Write(path, content)
}

// LoadJSON reads a file that SaveJSON wrote.
func LoadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// ListLatencies returns the latencies in seconds of the given classes, or by default of the
// headline classes. A failed catch-up counts as infinite.
func (r *Report) ListLatencies(classes ...Class) []float64 {
	return listLatencies(r.selectClasses(classes...))
}

func (r *Report) selectClasses(classes ...Class) []CatchUp {
	if classes == nil {
		classes = []Class{ClassCheckpoint, ClassRoaming, ClassBusy}
		if !r.IsRateLimited {
			classes = append(classes, ClassNew)
		}
	}
	return slices.DeleteFunc(slices.Clone(r.CatchUps), func(catchUp CatchUp) bool { return !slices.Contains(classes, catchUp.Class) })
}

func listLatencies(catchUps []CatchUp) (latencies []float64) {
	for _, catchUp := range catchUps {
		if catchUp.Error != "" {
			catchUp.LatencySeconds = math.Inf(1)
		}
		latencies = append(latencies, catchUp.LatencySeconds)
	}
	return latencies
}

// ComputePercentile returns the nearest-rank percentile of values, or NaN if there are none.
func ComputePercentile(values []float64, percent float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(0, int(math.Ceil(percent*float64(len(values))/100))-1)]
}

// ComputeMilliseconds returns the nearest-rank percentile of durations in milliseconds.
func ComputeMilliseconds(durations []time.Duration, percent float64) float64 {
	values := make([]float64, len(durations))
	for index, duration := range durations {
		values[index] = duration.Seconds() * 1e3
	}
	return ComputePercentile(values, percent)
}

// Check returns an error if a catch-up failed or verification found a violation that is not tolerated.
func (r *Report) Check(toleratedViolations ...string) error {
	var errs []error
	failed := slices.DeleteFunc(slices.Concat(r.CatchUps, r.BareTransfers), func(catchUp CatchUp) bool { return catchUp.Error == "" })
	if len(failed) > 0 {
		errs = append(errs, fmt.Errorf("%d tablets did not catch up; the first: %s", len(failed), failed[0].Error))
	}
	for kind := range r.Findings.Violations {
		if !slices.Contains(toleratedViolations, kind) {
			errs = append(errs, fmt.Errorf("verification failed: %v\n%s", r.Findings.Violations, strings.Join(r.Findings.Examples, "\n")))
			break
		}
	}
	return errors.Join(errs...)
}
