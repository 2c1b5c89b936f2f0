package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"time"
)

// clockTicksPerSecond is USER_HZ, which Linux fixes at 100 in /proc.
const clockTicksPerSecond = 100

// Usage is the processor time and resident memory of one or more processes.
type Usage struct {
	CPUSeconds    float64 `json:"cpu_s"`
	ResidentBytes int64   `json:"resident_bytes"`
}

// ReadUsage returns the sum over the processes that still exist. It needs Linux.
func ReadUsage(processIDs ...int) (total Usage) {
	for _, processID := range processIDs {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		if err != nil {
			continue
		}
		// Field numbers are those of proc(5). The first field after the command name is number 3.
		fields := bytes.Fields(status[bytes.LastIndexByte(status, ')')+1:])
		parseField := func(number int) int64 {
			value, _ := strconv.ParseInt(string(fields[number-3]), 10, 64)
			return value
		}
		total.CPUSeconds += float64(parseField(14)+parseField(15)) / clockTicksPerSecond
		total.ResidentBytes += parseField(24) * int64(os.Getpagesize())
	}
	return total
}

// readPeakResidentBytes returns VmHWM, the peak since its start, of each process that still exists.
func readPeakResidentBytes(processIDs []int) (peaks []float64) {
	for _, processID := range processIDs {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // an ended process has no field
		_, field, _ := bytes.Cut(status, []byte("VmHWM:"))
		var kibibytes float64
		if _, err := fmt.Sscan(string(field), &kibibytes); err == nil {
			peaks = append(peaks, kibibytes*1024)
		}
	}
	return peaks
}

// MonitorUsage samples a process until ctx ends. It returns the processor time used meanwhile and
// the peak resident memory, and includes a process that exits before then.
func MonitorUsage(ctx context.Context, processID int) Usage {
	initial := ReadUsage(processID)
	peak := initial
	for isLast := false; !isLast; {
		isLast = Sleep(ctx, 50*time.Millisecond) != nil
		current := ReadUsage(processID)
		peak = Usage{max(peak.CPUSeconds, current.CPUSeconds), max(peak.ResidentBytes, current.ResidentBytes)}
	}
	return Usage{peak.CPUSeconds - initial.CPUSeconds, peak.ResidentBytes}
}
