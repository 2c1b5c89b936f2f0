//go:build linux

package cli

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/procfs"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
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
	if err := measureNode(ctx, b.tablet, nil); err != nil {
		return err
	}
	return measureNode(ctx, b.unconfigured, map[string]any{
		"source": b.hub.AdminURL() + "/" + database, "target": database, "create_target": true, "channels": []string{"crew-1"},
	})
}

// measureNode fills n by its link, or by the _replicate request replication if that is not nil.
func measureNode(ctx context.Context, n *cluster.Node, replication map[string]any) error {
	for _, phase := range []string{"first sync", "restart"} {
		start := time.Now()
		err := n.Start(ctx)
		if err == nil && replication != nil {
			err = n.Client().DoJSON(ctx, http.MethodPost, "/_replicate", replication, nil)
		}
		if err != nil {
			return err
		}
		fmt.Printf("%s, %s: ready after %.3f s\n", n.Name, phase, time.Since(start).Seconds())
		for index := range uint64(crewDocumentCount) {
			if err := n.Client().DoJSON(ctx, http.MethodGet, "/"+database+"/"+workload.FormatDocumentID(1, index), nil, nil); err != nil {
				return err
			}
		}
		if err := printResourceUse(n); err != nil {
			return err
		}
		if err := n.Stop(ctx); err != nil {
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
