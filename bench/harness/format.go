package harness

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/portmere/coppice/test/workload"
)

// Format returns the summary for a terminal.
func (r *Report) Format() string {
	var text strings.Builder
	if len(r.CatchUps) > 0 {
		r.formatCatchUps(&text)
	}
	if transfers := r.BareTransfers; len(transfers) > 0 {
		printLine(&text, "bare transfer", "%s; %s", formatPercentiles(listLatencies(transfers)), formatMeanTraffic(transfers))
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
	for _, class := range []Class{ClassCheckpoint, ClassRoaming, ClassBusy, ClassNew, ClassPhotos, ClassLarge, ClassStalled} {
		if catchUps := r.selectClasses(class); len(catchUps) > 0 {
			printLine(text, "  "+string(class), "%s; %s", formatPercentiles(listLatencies(catchUps)), formatMeanTraffic(catchUps))
		}
	}
	var firstOrderLatencies []float64
	for _, catchUp := range r.CatchUps {
		if catchUp.FirstOrdersSeconds > 0 {
			firstOrderLatencies = append(firstOrderLatencies, catchUp.FirstOrdersSeconds)
		}
	}
	if len(firstOrderLatencies) > 0 {
		printLine(text, fmt.Sprintf("  first %d orders", firstOrderCount), "%s", formatPercentiles(firstOrderLatencies))
	}
	r.formatBreakdowns(text)
	r.formatLinks(text)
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
	if len(r.Hubs) > 0 {
		total := r.sumHubUsage()
		printLine(text, "hubs", "%.2f ms CPU per catch-up (%.1f s in all), peak RSS %d MiB, %d compactions started",
			1000*total.CPUSeconds/count, total.CPUSeconds, total.ResidentBytes>>20, r.CompactionCount)
	}
	if r.Depots.ResidentBytes > 0 {
		printLine(text, "depots", "%.2f ms CPU per catch-up, RSS %d MiB in all", 1000*r.Depots.CPUSeconds/count, r.Depots.ResidentBytes>>20)
	}
	if r.Tablets.ResidentBytes > 0 {
		printLine(text, "tablets", "%.2f ms CPU per catch-up, mean RSS %.1f MiB, peak RSS p50 %.1f and max %.1f MiB",
			1000*r.Tablets.CPUSeconds/count, float64(r.Tablets.ResidentBytes)/count/(1<<20),
			ComputePercentile(r.TabletPeakBytes, 50)/(1<<20), ComputePercentile(r.TabletPeakBytes, 100)/(1<<20))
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

// sumHubUsage returns the total processor time and the highest peak memory.
func (r *Report) sumHubUsage() (total Usage) {
	for _, hub := range r.Hubs {
		total = Usage{total.CPUSeconds + hub.CPUSeconds, max(total.ResidentBytes, hub.ResidentBytes)}
	}
	return total
}

func (r *Report) formatLinks(text io.Writer) {
	getMean := func(getValue func(CatchUp) int64) float64 { return computeMean(r.CatchUps, getValue) }
	if ipBytes := getMean(func(c CatchUp) int64 { return c.Link.Down.IPBytes + c.Link.Up.IPBytes }); ipBytes > 0 {
		printLine(text, "packets", "%.0f down, %.0f up, %.1f KB with headers and retransmissions, %.1f KB of UDP payload, %.2f flows, %.2f breaks per catch-up",
			getMean(func(c CatchUp) int64 { return c.Link.Down.PacketCount }), getMean(func(c CatchUp) int64 { return c.Link.Up.PacketCount }), ipBytes/1e3,
			getMean(func(c CatchUp) int64 { return c.Link.Down.UDPBytes + c.Link.Up.UDPBytes })/1e3,
			getMean(func(c CatchUp) int64 { return int64(c.Link.FlowCount) }), getMean(func(c CatchUp) int64 { return int64(c.Link.BreakCount) }))
	}
	var delays []float64
	for _, catchUp := range r.CatchUps {
		if catchUp.FirstPacketSeconds > 0 {
			delays = append(delays, catchUp.FirstPacketSeconds)
		}
	}
	if len(delays) > 0 {
		printLine(text, "first packet", "%s", formatPercentiles(delays))
	}
}

func computeMean(catchUps []CatchUp, getValue func(CatchUp) int64) float64 {
	var sum int64
	for _, catchUp := range catchUps {
		sum += getValue(catchUp)
	}
	return float64(sum) / float64(len(catchUps))
}

// computeMeanKilobytes returns the payload of the tablets' links, which includes TLS. Outside a packet
// network, it returns the tablets' own counts, which do not.
func computeMeanKilobytes(catchUps []CatchUp) (down, up float64) {
	return computeMean(catchUps, func(c CatchUp) int64 { return cmp.Or(c.Link.Down.CountPayloadBytes(), c.BytesReceived) }) / 1e3,
		computeMean(catchUps, func(c CatchUp) int64 { return cmp.Or(c.Link.Up.CountPayloadBytes(), c.BytesSent) }) / 1e3
}

func formatMeanTraffic(catchUps []CatchUp) string {
	down, up := computeMeanKilobytes(catchUps)
	text := fmt.Sprintf("%.1f KB (%.1f down, %.1f up)", down+up, down, up)
	for _, count := range []struct {
		name     string
		getValue func(CatchUp) int64
	}{
		{"pulled", func(c CatchUp) int64 { return c.PulledCount }},
		{"pushed", func(c CatchUp) int64 { return c.PushedCount }},
		{"requests", func(c CatchUp) int64 { return int64(c.RequestCount) }},
	} {
		if mean := computeMean(catchUps, count.getValue); mean > 0 {
			text += fmt.Sprintf(", %.0f %s", mean, count.name)
		}
	}
	return text
}

// SummaryHeader names the tab-separated columns of Report.FormatSummary.
const SummaryHeader = "p50 s\tp90 s\tp99 s\tcheckpoint KB\troaming KB\tnew KB\thub CPU ms\tbare p50 s\tbare p99 s"

// FormatSummary returns one row of a table that compares runs. A value that was not measured is a hyphen.
func (r *Report) FormatSummary() string {
	var cells []string
	addCell := func(format string, value float64) {
		cells = append(cells, strings.Replace(fmt.Sprintf(format, value), "NaN", "-", 1))
	}
	for _, percent := range []float64{50, 90, 99} {
		addCell("%.3f", ComputePercentile(r.ListLatencies(), percent))
	}
	for _, class := range []Class{ClassCheckpoint, ClassRoaming, ClassNew} {
		down, up := computeMeanKilobytes(r.selectClasses(class))
		addCell("%.1f", down+up)
	}
	addCell("%.1f", 1000*r.sumHubUsage().CPUSeconds/float64(len(r.CatchUps)))
	for _, percent := range []float64{50, 99} {
		addCell("%.3f", ComputePercentile(listLatencies(r.BareTransfers), percent))
	}
	return strings.Join(cells, "\t")
}

func formatPercentiles(seconds []float64) string {
	getMilliseconds := func(percent float64) float64 { return 1000 * ComputePercentile(seconds, percent) }
	return fmt.Sprintf("n=%d p50 %.1f p90 %.1f p99 %.1f max %.1f ms", len(seconds), getMilliseconds(50), getMilliseconds(90), getMilliseconds(99), getMilliseconds(100))
}

func printLine(text io.Writer, label, format string, arguments ...any) {
	_, _ = fmt.Fprintf(text, "%-19s %s\n", label, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}
