package harness

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// breakdownInterval selects the tablets that are polled. The others show what the polling costs.
	breakdownInterval = 4
	// A tablet is polled after minPollInterval, or after 1/pollResolution of the elapsed time if that is longer.
	minPollInterval = 4 * time.Millisecond
	pollResolution  = 20
)

// Breakdown divides the time of one catch-up.
type Breakdown struct {
	// The phases end so long after the request: the server's Hello has arrived, the first documents are merged,
	// and each direction is durable. A phase that no poll saw ends with the catch-up.
	HandshakeSeconds float64 `json:"handshake_s"`
	FirstPageSeconds float64 `json:"first_page_s"`
	PullSeconds      float64 `json:"pull_s"`
	PushSeconds      float64 `json:"push_s"`
	// CPUSeconds and RunQueueSeconds are sums over the tablet's threads, and include the polls.
	CPUSeconds      float64 `json:"cpu_s"`
	RunQueueSeconds float64 `json:"run_queue_s"`
}

// measureBreakdown polls the tablet's status while catchUp runs.
func (t *CoppiceTablet) measureBreakdown(ctx context.Context, catchUp func()) (b Breakdown) {
	initialCPU, initialRunQueue := readThreadTimes(t.ProcessID)
	start := time.Now()
	pollContext, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	polling.Go(func() { t.pollPhases(pollContext, start, &b) })
	catchUp()
	total := time.Since(start).Seconds()
	cancel()
	polling.Wait()
	for _, seconds := range []*float64{&b.HandshakeSeconds, &b.FirstPageSeconds, &b.PullSeconds, &b.PushSeconds} {
		*seconds = min(total, cmp.Or(*seconds, total))
	}
	cpu, runQueue := readThreadTimes(t.ProcessID)
	b.CPUSeconds, b.RunQueueSeconds = (cpu - initialCPU).Seconds(), (runQueue - initialRunQueue).Seconds()
	return b
}

func (t *CoppiceTablet) pollPhases(ctx context.Context, start time.Time, b *Breakdown) {
	type direction struct {
		Done      int64 `json:"done"`
		IsSettled bool  `json:"settled"`
	}
	for Sleep(ctx, max(minPollInterval, time.Since(start)/pollResolution)) == nil {
		var status struct {
			IsConnected bool `json:"connected"`
			Progress    struct {
				Pull direction `json:"pull"`
				Push direction `json:"push"`
			} `json:"progress"`
		}
		// The catch-up reports a failed tablet. Until the Hello, the progress is that of the previous session.
		if t.Call(ctx, http.MethodGet, "/"+DatabaseName+"/_sync_status", nil, &status) != nil || !status.IsConnected {
			continue
		}
		for seconds, hasEnded := range map[*float64]bool{
			&b.HandshakeSeconds: true, &b.FirstPageSeconds: status.Progress.Pull.Done > 0,
			&b.PullSeconds: status.Progress.Pull.IsSettled, &b.PushSeconds: status.Progress.Push.IsSettled,
		} {
			if hasEnded && *seconds == 0 {
				*seconds = time.Since(start).Seconds()
			}
		}
	}
}

// readThreadTimes returns how long the threads of a process have run, and waited for a processor. It needs Linux.
func readThreadTimes(processID int) (cpu, runQueue time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread may have exited.
		var threadCPU, threadRunQueue time.Duration
		if _, err := fmt.Sscan(string(content), &threadCPU, &threadRunQueue); err == nil {
			cpu, runQueue = cpu+threadCPU, runQueue+threadRunQueue
		}
	}
	return cpu, runQueue
}

func (r *Report) formatBreakdowns(text io.Writer) {
	for index, label := range []string{"handshake", "first page", "pull durable", "push durable", "tablet CPU", "tablet run queue"} {
		var values []float64
		for _, catchUp := range r.selectClasses() {
			if b := catchUp.Breakdown; b != (Breakdown{}) {
				values = append(values, []float64{b.HandshakeSeconds, b.FirstPageSeconds, b.PullSeconds, b.PushSeconds, b.CPUSeconds, b.RunQueueSeconds}[index])
			}
		}
		if len(values) > 0 {
			printLine(text, label, "%s", formatPercentiles(values))
		}
	}
}
