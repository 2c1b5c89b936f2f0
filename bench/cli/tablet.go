//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/procfs"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/workload"
)

const idleDuration = 10 * time.Second

func (b *benchmark) measureTablet(ctx context.Context) error {
	input, err := b.writeInput("crew.jsonl", crewDocumentCount)
	if err == nil {
		err = b.timeCommand("import of 3,000", 1, "import", database, input)
	}
	if err != nil {
		return err
	}
	for _, phase := range []string{"first sync", "restart"} {
		start := time.Now()
		if err := b.tablet.Start(ctx); err != nil {
			return err
		}
		fmt.Printf("tablet, %s: ready after %.3f s\n", phase, time.Since(start).Seconds())
		for index := range uint64(crewDocumentCount) {
			if err := b.tablet.Client().DoJSON(ctx, http.MethodGet, "/"+database+"/"+workload.FormatDocumentID(1, index), nil, nil); err != nil {
				return err
			}
		}
		if err := printResourceUse(b.tablet); err != nil {
			return err
		}
		if err := b.tablet.Stop(ctx); err != nil {
			return err
		}
	}
	return nil
}

// printResourceUse reports n's memory now and after an idle interval, and its CPU time in a second one.
func printResourceUse(n *cluster.Node) error {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		return err
	}
	var previousSeconds float64
	for index, moment := range []string{"after reading every document", "idle", "idle"} {
		time.Sleep(time.Duration(min(index, 1)) * idleDuration)
		status, err := process.NewStatus()
		if err != nil {
			return err
		}
		stat, err := process.Stat()
		if err != nil {
			return err
		}
		const mebibyte = 1 << 20
		fmt.Printf("  %-28s RSS %.1f MiB (anonymous %.1f, peak %.1f), CPU +%.2f s\n", moment,
			float64(status.VmRSS)/mebibyte, float64(status.RssAnon)/mebibyte, float64(status.VmHWM)/mebibyte, stat.CPUTime()-previousSeconds)
		previousSeconds = stat.CPUTime()
	}
	return nil
}
