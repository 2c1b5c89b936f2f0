//go:build linux

// Command connections measures interactive writes on one hub while thousands of tablets connect at
// once. The tablets are emulated in one child process, so that a single machine reaches the
// connection rate of the full fleet. Unlike storm, it does not verify what the tablets receive.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/workload"
)

var (
	binaryPath       = flag.String("binary", "", "coppice executable (default: built from this module)")
	hubCores         = flag.String("hub-cores", "0-7", "core list of the hub")
	tabletCores      = flag.String("tablet-cores", "8-27", "core list of the tablets; run this command on other cores")
	tabletCount      = flag.Int("tablets", 4000, "tablets")
	arrivalDuration  = flag.Duration("duration", time.Second, "time in which all tablets connect")
	documentCount    = flag.Int("documents", 500, "mean documents that a tablet pulls")
	writesPerSecond  = flag.Float64("writes", 200, "interactive writes per second")
	profileDirectory = flag.String("profile", "", "save the hub's CPU profile of the arrivals in this `directory`")
	isTabletProcess  = flag.Bool("tablet-process", false, "run the tablets that standard input describes")
)

const crewCount = 40

func main() {
	flag.Parse()
	if *isTabletProcess {
		harness.RunMain("connections", runTablets)
	} else {
		harness.RunMain("connections", runBenchmark)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "connections-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if *binaryPath == "" {
		if *binaryPath, err = cluster.BuildBinary(ctx, directory); err != nil {
			return err
		}
	}
	if err := harness.CreateSecrets(directory, nil); err != nil {
		return err
	}
	secrets, err := harness.LoadSecrets(directory)
	if err != nil {
		return err
	}
	nodes, err := cluster.New(cluster.Options{Binary: *binaryPath, Directory: directory, AdminPassword: secrets.Password})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	hub, err := nodes.AddNode(harness.FormatHubName(0), "hub")
	if err != nil {
		return err
	}
	hub.CommandPrefix = []string{"taskset", "-c", *hubCores}
	if err := errors.Join(harness.ConfigureHub(hub, 0, make([]harness.Process, 1), secrets), hub.Start(ctx)); err != nil {
		return err
	}
	manifest := harness.Manifest{Hubs: []harness.Process{{URL: hub.URL(), ProcessID: hub.PID()}}}
	for crew := range crewCount {
		manifest.Crews = append(manifest.Crews, crew)
	}
	deployment, err := manifest.Connect(workload.Fleet{Seed: 1, HubCount: 1, CrewCount: crewCount, MeanDocumentCount: *documentCount}, secrets)
	if err != nil {
		return err
	}
	plan := tabletPlan{HubURL: hub.URL(), TLS: secrets.TLS}
	if err := errors.Join(deployment.LoadDocuments(ctx), issueCredentials(ctx, deployment.Hubs[0], &plan)); err != nil {
		return err
	}
	return measureBurst(ctx, deployment, hub.Client(), plan)
}

func issueCredentials(ctx context.Context, hub *harness.Node, plan *tabletPlan) error {
	credentials := make([]auth.Credential, *tabletCount)
	for index := range credentials {
		grant := auth.Grant{Read: listChannels(index), Write: []string{pushChannel}}
		credentials[index] = auth.Credential{Name: harness.FormatTabletName(index), Grants: auth.Grants{harness.DatabaseName: grant}}
	}
	return hub.Call(ctx, http.MethodPost, "/_credentials", map[string]any{"credentials": credentials}, plan)
}

func measureBurst(ctx context.Context, deployment *harness.Deployment, probe *client.Client, plan tabletPlan) error {
	hub := deployment.Hubs[0]
	writer, writerError := harness.NewInteractiveWriter(ctx, deployment.Fleet, hub, 0)
	executable, executableError := os.Executable()
	encodedPlan, encodingError := json.Marshal(plan)
	if err := errors.Join(writerError, executableError, encodingError); err != nil {
		return err
	}
	tablets := exec.CommandContext(ctx, "taskset", "-c", *tabletCores, executable, "-tablet-process", "-duration", arrivalDuration.String())
	tablets.Stdin, tablets.Stderr = bytes.NewReader(encodedPlan), os.Stderr

	var tasks errgroup.Group
	var connectSeconds []float64
	finished, initialUsage, startTime := make(chan struct{}), harness.ReadUsage(hub.ProcessID), time.Now()
	tasks.Go(func() error {
		defer close(finished)
		return tablets.Run()
	})
	tasks.Go(func() (err error) {
		connectSeconds, err = measureNewConnections(ctx, probe, finished)
		return err
	})
	if *profileDirectory != "" {
		tasks.Go(func() error { return hub.SaveCPUProfile(ctx, *arrivalDuration, *profileDirectory) })
	}
	writes := writer.Run(ctx, *writesPerSecond, finished)
	elapsed, usage := time.Since(startTime), harness.ReadUsage(hub.ProcessID)
	if err := tasks.Wait(); err != nil {
		return err
	}
	if writes.FailureCount > 0 {
		return fmt.Errorf("%d interactive writes failed; the first: %s", writes.FailureCount, writes.FirstFailure)
	}
	computeMilliseconds := func(seconds []float64, percentile float64) float64 {
		return 1000 * harness.ComputePercentile(seconds, percentile)
	}
	fmt.Printf("all done %.2f s; hub CPU %.2f ms per tablet; write p50 %.1f, p90 %.1f, p99 %.1f, max %.1f ms; new connection max %.0f ms\n",
		elapsed.Seconds(), 1000*(usage.CPUSeconds-initialUsage.CPUSeconds)/float64(*tabletCount),
		computeMilliseconds(writes.LatencySeconds, 50), computeMilliseconds(writes.LatencySeconds, 90),
		computeMilliseconds(writes.LatencySeconds, 99), computeMilliseconds(writes.LatencySeconds, 100), computeMilliseconds(connectSeconds, 100))
	return nil
}

// measureNewConnections returns the latencies of requests that each open a connection.
func measureNewConnections(ctx context.Context, probe *client.Client, stop <-chan struct{}) (seconds []float64, err error) {
	for {
		select {
		case <-stop:
			return seconds, nil
		case <-time.After(20 * time.Millisecond):
		}
		probe.CloseIdleConnections()
		startTime := time.Now()
		if err := probe.DoJSON(ctx, http.MethodGet, "/_up", nil, nil); err != nil {
			return nil, err
		}
		seconds = append(seconds, time.Since(startTime).Seconds())
	}
}
