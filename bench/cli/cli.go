//go:build linux

// Package cli times the coppice command on small and large inputs, and measures the
// memory and idle CPU time of a tablet process.
//
//	go run ./bench cli -documents 100000
package cli

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/workload"
)

const (
	database          = "orders"
	crewDocumentCount = 3000
	smallRunCount     = 21
)

type benchmark struct {
	harness.Workspace
	documentCount int
	hub, tablet   *cluster.Node
	// unconfigured serves as a tablet, with the default role and no link.
	unconfigured *cluster.Node
}

// Command runs the benchmark.
var Command = harness.Command{Name: "cli", Description: "time the coppice command, and measure the memory of a tablet", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	var b benchmark
	flags.IntVar(&b.documentCount, "documents", 100_000, "documents in the large input; 0 measures only the tablet")
	return b.Declare(flags, b.runAll)
}

func (b *benchmark) runAll(ctx context.Context) (err error) {
	c, err := cluster.New(cluster.Options{Binary: b.Binary, Directory: b.Directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 1, TabletCount: 1, RevsLimit: 100})
	if err != nil {
		return err
	}
	b.hub, b.tablet = fleet.Hubs[0], fleet.Tablets[0]
	if b.unconfigured, err = c.AddNode("unconfigured", config.Default().Role); err != nil {
		return err
	}
	if err := b.hub.Start(ctx); err != nil {
		return err
	}
	if err := b.measureTablet(ctx); err != nil || b.documentCount == 0 {
		return err
	}
	return b.measureCommands()
}

func (b *benchmark) writeInput(name string, documentCount int) (path string, err error) {
	path = filepath.Join(b.Directory, name)
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	output := bufio.NewWriter(file)
	for index := range uint64(documentCount) {
		body := workload.AppendBody(nil, 1, index, 1, []string{"crew-1"})
		fmt.Fprintf(output, "{\"_id\":%q,%s\n", workload.FormatDocumentID(1, index), body[1:])
	}
	return path, errors.Join(output.Flush(), file.Close())
}

// timeCommand prints the median duration and the peak memory of runCount runs against the hub.
// The kernel counts this process's own memory as the floor of that peak.
func (b *benchmark) timeCommand(name string, runCount int, arguments ...string) error {
	var durations []time.Duration
	var peakKiB int64
	for range runCount {
		command := exec.Command(b.Binary, arguments...)
		command.Env, command.Stderr = append(os.Environ(), "COPPICE_CONFIG="+b.hub.ConfigPath()), os.Stderr
		start := time.Now()
		if err := command.Run(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		durations = append(durations, time.Since(start))
		peakKiB = max(peakKiB, command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)
	}
	slices.Sort(durations)
	fmt.Printf("%-34s %8.3f s %6d MiB\n", name, durations[runCount/2].Seconds(), peakKiB>>10)
	return nil
}

func (b *benchmark) measureCommands() error {
	input, err := b.writeInput("large.jsonl", b.documentCount)
	if err != nil {
		return err
	}
	id, history, backup := workload.FormatDocumentID(1, 0), filepath.Join(b.Directory, "history.jsonl"), filepath.Join(b.Directory, "backup")
	restored := filepath.Join(b.Directory, "restored")
	for _, step := range []struct {
		name      string
		runCount  int
		arguments []string
	}{
		{"version", smallRunCount, []string{"version"}},
		{"get", smallRunCount, []string{"get", database, id}},
		{"status", smallRunCount, []string{"status"}},
		{"create", 1, []string{"create", "large"}},
		{"import", 1, []string{"import", "large", input}},
		{"export", 1, []string{"export", "large"}},
		{"export --history", 1, []string{"export", "large", history, "--history"}},
		{"create", 1, []string{"create", "copy"}},
		{"import of history", 1, []string{"import", "copy", history}},
		{"backup of both", 1, []string{"backup", backup}},
		{"restore", 1, []string{"restore", backup, "--data", restored}},
		{"check", 1, []string{"check", "--data", restored}},
		{"compact", 1, []string{"compact", "large"}},
	} {
		if err := b.timeCommand(step.name, step.runCount, step.arguments...); err != nil {
			return err
		}
	}
	return nil
}
