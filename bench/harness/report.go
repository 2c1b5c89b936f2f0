package harness

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/workload"
)

// Report holds raw measurements. Reports from separate machines merge without loss.
type Report struct {
	CatchUps    []CatchUp         `json:"catch_ups,omitempty"`
	Interactive InteractiveResult `json:"interactive,omitzero"`
	// Hubs has each hub's processor time and peak memory during the storm.
	Hubs []Usage `json:"hubs,omitempty"`
	// Depots and Tablets are sums over those processes, with the memory at the end of the storm.
	Depots          Usage             `json:"depots,omitzero"`
	Tablets         Usage             `json:"tablets,omitzero"`
	LinkBytes       int64             `json:"link_bytes,omitzero"`
	LinkResetCount  int64             `json:"link_resets,omitzero"`
	CompactionCount int               `json:"compactions,omitzero"`
	Findings        workload.Findings `json:"findings,omitzero"`
}

// Add merges other into r.
func (r *Report) Add(other Report) {
	r.CatchUps = append(r.CatchUps, other.CatchUps...)
	r.Interactive.Add(other.Interactive)
	r.Hubs = append(r.Hubs, other.Hubs...)
	r.Depots = Usage{r.Depots.CPUSeconds + other.Depots.CPUSeconds, r.Depots.ResidentBytes + other.Depots.ResidentBytes}
	r.Tablets = Usage{r.Tablets.CPUSeconds + other.Tablets.CPUSeconds, r.Tablets.ResidentBytes + other.Tablets.ResidentBytes}
	r.LinkBytes += other.LinkBytes
	r.LinkResetCount += other.LinkResetCount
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
func (r *Report) ListLatencies(classes ...Class) (latencies []float64) {
	if classes == nil {
		classes = []Class{ClassCheckpoint, ClassNoCheckpoint, ClassNew}
	}
	for _, catchUp := range r.CatchUps {
		if slices.Contains(classes, catchUp.Class) {
			if catchUp.Error != "" {
				catchUp.LatencySeconds = math.Inf(1)
			}
			latencies = append(latencies, catchUp.LatencySeconds)
		}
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
	failed := slices.DeleteFunc(slices.Clone(r.CatchUps), func(catchUp CatchUp) bool { return catchUp.Error == "" })
	if len(failed) > 0 {
		errs = append(errs, fmt.Errorf("%d of %d tablets did not catch up; the first: %s", len(failed), len(r.CatchUps), failed[0].Error))
	}
	for kind := range r.Findings.Violations {
		if !slices.Contains(toleratedViolations, kind) {
			errs = append(errs, fmt.Errorf("verification failed: %v\n%s", r.Findings.Violations, strings.Join(r.Findings.Examples, "\n")))
			break
		}
	}
	return errors.Join(errs...)
}

// Format returns the summary for a terminal.
func (r *Report) Format() string {
	var text strings.Builder
	if len(r.CatchUps) > 0 {
		r.formatCatchUps(&text)
	}
	if writes := r.Interactive; len(writes.LatencySeconds)+writes.FailureCount > 0 {
		printLine(&text, "interactive writes", "%s, %d failed %s", formatPercentiles(writes.LatencySeconds), writes.FailureCount, writes.FirstFailure)
	}
	if findings := r.Findings; findings.ReplicaCount > 0 {
		printLine(&text, "verified", "%d replicas, %d documents, %d true conflicts, violations %v",
			findings.ReplicaCount, findings.DocumentCount, findings.TrueConflictCount, findings.Violations)
	}
	return text.String()
}

func (r *Report) formatCatchUps(text io.Writer) {
	count := float64(len(r.CatchUps))
	last := slices.MaxFunc(r.CatchUps, func(a, b CatchUp) int {
		return cmp.Compare(a.ScheduledSeconds+a.LatencySeconds, b.ScheduledSeconds+b.LatencySeconds)
	})
	endSeconds := last.ScheduledSeconds + last.LatencySeconds
	printLine(text, "catch-up latency", "%s, all done after %.2f s", formatPercentiles(r.ListLatencies()), endSeconds)
	for _, class := range []Class{ClassCheckpoint, ClassNoCheckpoint, ClassNew, ClassPhotos, ClassLarge, ClassStalled} {
		if latencies := r.ListLatencies(class); len(latencies) > 0 {
			printLine(text, "  "+string(class), "%s; %s", formatPercentiles(latencies), r.formatMeanTraffic(class))
		}
	}
	if len(r.ListLatencies(ClassPhotos)) > 0 {
		var latencies []float64
		for _, catchUp := range r.CatchUps {
			if catchUp.BytesReceived+catchUp.BytesSent >= workload.PhotoBytes {
				catchUp.LatencySeconds -= catchUp.AttachmentSeconds
			}
			latencies = append(latencies, catchUp.LatencySeconds)
		}
		printLine(text, "documents only", "%s", formatPercentiles(latencies))
	}
	if r.LinkBytes > 0 {
		printLine(text, "TCP payload", "%.3f MB per catch-up through the proxies", float64(r.LinkBytes)/count/1e6)
	}
	if r.LinkResetCount > 0 {
		printLine(text, "resets", "%.1f per catch-up", float64(r.LinkResetCount)/count)
	}
	if len(r.Hubs) > 0 {
		var total Usage
		for _, hub := range r.Hubs {
			total = Usage{total.CPUSeconds + hub.CPUSeconds, max(total.ResidentBytes, hub.ResidentBytes)}
		}
		printLine(text, "hubs", "%.2f ms CPU per catch-up (%.1f s in all), peak RSS %d MiB, %d compactions started",
			1000*total.CPUSeconds/count, total.CPUSeconds, total.ResidentBytes>>20, r.CompactionCount)
	}
	if r.Depots.ResidentBytes > 0 {
		printLine(text, "depots", "%.2f ms CPU per catch-up, RSS %d MiB in all", 1000*r.Depots.CPUSeconds/count, r.Depots.ResidentBytes>>20)
	}
	if r.Tablets.ResidentBytes > 0 {
		printLine(text, "tablets", "%.2f ms CPU per catch-up, mean RSS %.1f MiB", 1000*r.Tablets.CPUSeconds/count, float64(r.Tablets.ResidentBytes)/count/(1<<20))
	}
	r.formatConcurrentWrites(text, endSeconds)
}

// formatConcurrentWrites omits the writes that hubs on other machines made after the last catch-up,
// which would dilute the percentiles of a short storm.
func (r *Report) formatConcurrentWrites(text io.Writer, endSeconds float64) {
	writes := r.Interactive
	if len(writes.ScheduledSeconds) == 0 || slices.Max(writes.ScheduledSeconds) < endSeconds+1 {
		return
	}
	var latencies []float64
	for index, scheduled := range writes.ScheduledSeconds {
		if scheduled <= endSeconds {
			latencies = append(latencies, writes.LatencySeconds[index])
		}
	}
	printLine(text, "writes until done", "%s", formatPercentiles(latencies))
}

func (r *Report) formatMeanTraffic(class Class) string {
	var count, received, sent, pulled, pushed, requests float64
	for _, catchUp := range r.CatchUps {
		if catchUp.Class == class {
			count++
			received += float64(catchUp.BytesReceived)
			sent += float64(catchUp.BytesSent)
			pulled += float64(catchUp.PulledCount)
			pushed += float64(catchUp.PushedCount)
			requests += float64(catchUp.RequestCount)
		}
	}
	text := fmt.Sprintf("%.3f MB down, %.3f MB up, %.0f pulled, %.0f pushed", received/count/1e6, sent/count/1e6, pulled/count, pushed/count)
	if requests > 0 {
		text += fmt.Sprintf(", %.1f requests", requests/count)
	}
	return text
}

func formatPercentiles(seconds []float64) string {
	getMilliseconds := func(percent float64) float64 { return 1000 * ComputePercentile(seconds, percent) }
	return fmt.Sprintf("n=%d p50 %.1f p90 %.1f p99 %.1f max %.1f ms", len(seconds), getMilliseconds(50), getMilliseconds(90), getMilliseconds(99), getMilliseconds(100))
}

func printLine(text io.Writer, label, format string, arguments ...any) {
	_, _ = fmt.Fprintf(text, "%-19s %s\n", label, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}
