package faults_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/cluster/clustertest"
	"github.com/portmere/coppice/test/faults"
	"github.com/portmere/coppice/test/faults/history"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults and the load")
	duration        = flag.Duration("duration", 25*time.Second, "minimum time under load and faults")
	thinkTime       = flag.Duration("think-time", 20*time.Millisecond, "mean interval between the steps of one client")
	outputDirectory = flag.String("output-directory", "", "receives the record and the nodes' logs")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromisesUnderFaults(t *testing.T) {
	directory := t.TempDir() // removed after the nodes are killed
	fleet := clustertest.New(t)
	runCLI := func(input string, arguments ...string) error {
		command := clustertest.NewCommand(t, arguments...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("coppice %s: %w\n%s", strings.Join(arguments, " "), err, output)
		}
		return nil
	}
	record, err := faults.RunLocal(t.Context(), faults.Options{
		Cluster: fleet, RunCLI: runCLI, Directory: directory, Seed: *seed, Duration: *duration, ThinkTime: *thinkTime,
	})
	if record == nil {
		t.Fatal(err)
	}
	if err != nil {
		t.Errorf("seed %d: %v", *seed, err)
	}
	report := history.Check(record)
	t.Logf("seed %d:\n%v", *seed, report)
	if len(report.Violations) > 0 {
		t.Errorf("seed %d: %d violations", *seed, len(report.Violations))
	}
	for _, name := range []string{
		history.CountAcknowledgedWrites, history.CountRefusedStaleWrites, history.CountConflictReads,
		history.CountPrunedReads, history.CountAttachments, history.CountDrops,
	} {
		if report.Counts[name] == 0 {
			t.Errorf("the run had no %s", name)
		}
	}
	if t.Failed() {
		for _, fault := range record.Faults {
			t.Logf("%v: %s", fault.Time, fault.Description)
		}
	}
	if *outputDirectory != "" {
		if err := saveOutput(record, fleet); err != nil {
			t.Error(err)
		}
	}
}

func saveOutput(record *history.Record, fleet *cluster.Cluster) error {
	if err := os.MkdirAll(*outputDirectory, 0o700); err != nil {
		return err
	}
	for _, n := range fleet.Nodes() {
		log, err := os.ReadFile(n.LogPath())
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(*outputDirectory, n.Name+".log"), log, 0o600); err != nil {
			return err
		}
	}
	return record.WriteFile(filepath.Join(*outputDirectory, "record.json.gz"))
}
