//go:build linux

// Package connections measures interactive writes on one hub while thousands of tablets connect at
// once. The tablets are emulated in one child process, so that a single machine reaches the
// connection rate of the full fleet. Unlike storm, it does not verify what the tablets receive.
package connections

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
	"github.com/portmere/coppice/test/workload"
)

type settings struct {
	harness.Workspace
	hubCores, tabletCores, profileDirectory string
	tabletCount, documentCount              int
	arrivalDuration                         time.Duration
	writesPerSecond                         float64
}

const crewCount = 40

// Command runs the benchmark.
var Command = harness.Command{Name: "connections", Description: "time writes on a hub while thousands of tablets connect", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	s := new(settings)
	flags.StringVar(&s.hubCores, "hub-cores", "0-7", "core list of the hub")
	flags.StringVar(&s.tabletCores, "tablet-cores", "8-27", "core list of the tablets; run this command on other cores")
	flags.IntVar(&s.tabletCount, "tablets", 4000, "tablets")
	flags.DurationVar(&s.arrivalDuration, "duration", time.Second, "time in which all tablets connect")
	flags.IntVar(&s.documentCount, "documents", 500, "mean documents that a tablet pulls")
	flags.Float64Var(&s.writesPerSecond, "writes", 200, "interactive writes per second")
	flags.StringVar(&s.profileDirectory, "profile", "", "save the hub's CPU profile of the arrivals in this `directory`")
	isTabletProcess := flags.Bool("tablet-process", false, "run the tablets that standard input describes")
	runBenchmark := s.Declare(flags, s.runBenchmark)
	return func(ctx context.Context) error {
		if *isTabletProcess {
			return s.runTablets(ctx)
		}
		return runBenchmark(ctx)
	}
}

func (s *settings) runBenchmark(ctx context.Context) (err error) {
	fleet := workload.Fleet{Seed: 1, HubCount: 1, CrewCount: crewCount, MeanDocumentCount: s.documentCount}
	if err := errors.Join(fleet.Validate(), harness.CreateSecrets(s.Directory, nil)); err != nil {
		return err
	}
	secrets, err := harness.LoadSecrets(s.Directory)
	if err != nil {
		return err
	}
	nodes, err := cluster.New(cluster.Options{Binary: s.Binary, Directory: s.Directory, AdminPassword: secrets.Password})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	hub, err := nodes.AddNode(harness.FormatHubName(0), "hub")
	if err != nil {
		return err
	}
	hub.CommandPrefix = []string{"taskset", "-c", s.hubCores}
	if err := errors.Join(harness.ConfigureHub(hub, 0, make([]harness.Process, 1), secrets), hub.Start(ctx)); err != nil {
		return err
	}
	manifest := harness.Manifest{Hubs: []harness.Process{{URL: hub.URL(), ProcessID: hub.PID()}}}
	for crew := range crewCount {
		manifest.Crews = append(manifest.Crews, crew)
	}
	deployment, err := manifest.Connect(fleet, secrets)
	if err != nil {
		return err
	}
	plan := tabletPlan{HubURL: hub.URL(), TLS: secrets.TLS}
	if err := errors.Join(deployment.LoadDocuments(ctx), s.issueCredentials(ctx, deployment.Hubs[0], &plan)); err != nil {
		return err
	}
	return s.measureBurst(ctx, deployment, hub.Client(), plan)
}

func (s *settings) issueCredentials(ctx context.Context, hub *harness.Node, plan *tabletPlan) error {
	credentials := make([]auth.Credential, s.tabletCount)
	for index := range credentials {
		grant := auth.Grant{Read: listChannels(index), Write: []string{pushChannel}}
		credentials[index] = auth.Credential{Name: harness.FormatTabletName(index), Grants: auth.Grants{harness.DatabaseName: grant}}
	}
	return hub.Call(ctx, http.MethodPost, "/_credentials", map[string]any{"credentials": credentials}, plan)
}

func (s *settings) measureBurst(ctx context.Context, deployment *harness.Deployment, probe *client.Client, plan tabletPlan) error {
	hub := deployment.Hubs[0]
	writer, writerError := harness.NewInteractiveWriter(ctx, deployment.Fleet, hub, 0, func(int) bool { return true })
	executable, executableError := os.Executable()
	encodedPlan, encodingError := json.Marshal(plan)
	if err := errors.Join(writerError, executableError, encodingError); err != nil {
		return err
	}
	tablets := exec.CommandContext(ctx, "taskset", "-c", s.tabletCores, executable, "connections", "-tablet-process", "-duration", s.arrivalDuration.String())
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
	if s.profileDirectory != "" {
		tasks.Go(func() error { return hub.SaveCPUProfile(ctx, s.arrivalDuration, s.profileDirectory) })
	}
	writes := writer.Run(ctx, s.writesPerSecond, finished)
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
		elapsed.Seconds(), 1000*(usage.CPUSeconds-initialUsage.CPUSeconds)/float64(s.tabletCount),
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
