//go:build unix

// Package scaling lets a benchmark show that an operation has no quadratic cost.
package scaling

import (
	"runtime"
	"syscall"
	"testing"
	"time"
)

// maxRatio leaves room for sorting and cache misses. A quadratic cost has a ratio of 100.
const maxRatio = 20

// MeasureRatio reports the processor time of an operation at size and at ten times size, and their ratio.
// It fails b above maxRatio. prepare returns the operation, and is not measured.
func MeasureRatio(b *testing.B, size int, prepare func(size int) (operation func())) {
	var smallTime, largeTime time.Duration
	for b.Loop() {
		smallTime += measureProcessorTime(b, prepare(size))
		largeTime += measureProcessorTime(b, prepare(10*size))
	}
	ratio := float64(largeTime) / float64(smallTime)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(smallTime.Seconds()*1000/float64(b.N), "small-cpu-ms")
	b.ReportMetric(largeTime.Seconds()*1000/float64(b.N), "large-cpu-ms")
	b.ReportMetric(ratio, "ratio")
	if ratio > maxRatio {
		b.Errorf("size %d took %.1f times the processor time of size %d, expected at most %d", 10*size, ratio, size, maxRatio)
	}
}

func measureProcessorTime(b *testing.B, operation func()) time.Duration {
	runtime.GC()
	startTime := readProcessorTime(b)
	operation()
	return readProcessorTime(b) - startTime
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatalf("read the processor time: %v", err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
