package harness

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/test/workload"
)

// HubLoadOptions describes what a hub does during a storm besides serving catch-ups.
type HubLoadOptions struct {
	WritesPerSecond float64
	IsCompacting    bool
	// Duration, if not zero, ends the writes and compactions early, but not the measurement.
	Duration time.Duration
}

// HubLoad runs and measures the background work of one hub.
type HubLoad struct {
	hub       *Node
	crewCount int
	options   HubLoadOptions
	writer    *InteractiveWriter
}

// PrepareHubLoad reads what the hub's interactive writer needs.
func (d *Deployment) PrepareHubLoad(ctx context.Context, hubIndex int, options HubLoadOptions) (*HubLoad, error) {
	writer, err := NewInteractiveWriter(ctx, d.Fleet, d.Hubs[hubIndex], hubIndex, func(crew int) bool { return slices.Contains(d.listHubs(crew), d.Hubs[hubIndex]) })
	return &HubLoad{hub: d.Hubs[hubIndex], crewCount: d.Fleet.CrewCount, options: options, writer: writer}, err
}

// Run works until period ends. Writes that are then in progress continue under ctx.
func (l *HubLoad) Run(ctx, period context.Context) (report Report) {
	var tasks sync.WaitGroup
	if l.hub.ProcessID != 0 {
		tasks.Go(func() { report.Hubs = []Usage{MonitorUsage(period, l.hub.ProcessID)} })
	}
	work := period
	if l.options.Duration > 0 {
		var cancel context.CancelFunc
		work, cancel = context.WithTimeout(period, l.options.Duration)
		defer cancel()
	}
	if l.options.WritesPerSecond > 0 {
		tasks.Go(func() { report.Interactive = l.writer.Run(ctx, l.options.WritesPerSecond, work.Done()) })
	}
	if l.options.IsCompacting {
		tasks.Go(func() { report.CompactionCount = runCompaction(work, l.hub, l.crewCount) })
	}
	tasks.Wait()
	return report
}

// Verify checks, after Run, that the hub holds every interactive write that it acknowledged.
func (l *HubLoad) Verify(ctx context.Context) (workload.Findings, error) { return l.writer.Verify(ctx) }

// runCompaction compacts the hub's databases one at a time, starting the next within a second of
// the end of the last, until ctx ends. It returns the number started. A hub that is down is retried.
func runCompaction(ctx context.Context, hub *Node, crewCount int) (startedCount int) {
	for ctx.Err() == nil {
		path := hub.GetDatabasePath(startedCount % crewCount)
		database := struct {
			IsCompacting bool `json:"compact_running"`
		}{}
		if hub.Call(ctx, http.MethodPost, path+"/_compact", struct{}{}, nil) == nil {
			startedCount++
		}
		for Sleep(ctx, time.Second) == nil {
			if err := hub.Call(ctx, http.MethodGet, path, nil, &database); err != nil || !database.IsCompacting {
				break
			}
		}
	}
	return startedCount
}

// SaveCPUProfile profiles a Coppice node for duration, rounded up to seconds, into outputDirectory.
func (n *Node) SaveCPUProfile(ctx context.Context, duration time.Duration, outputDirectory string) error {
	profile, err := n.Send(ctx, http.MethodGet, fmt.Sprintf("/_debug/pprof/profile?seconds=%d", (duration+time.Second-1)/time.Second), nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, n.Name+".pprof"), profile, 0o600)
}
