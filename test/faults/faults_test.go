package faults

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/faults/history"
	"github.com/portmere/coppice/test/proxy"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults and the load")
	duration        = flag.Duration("duration", 25*time.Second, "minimum time under load and faults")
	thinkTime       = flag.Duration("think-time", 20*time.Millisecond, "mean interval between the steps of one client")
	outputDirectory = flag.String("output-directory", "", "receives the record and the nodes' logs")
	previousBinary  = flag.String("previous-binary", "", "executable of an earlier release")
	isSharded       = flag.Bool("sharded", false, "run TestPromisesUnderFaults on a sharded fleet")
	previousNodes   = flag.String("previous-nodes", "", "comma-separated names of the nodes that run -previous-binary")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newOptions(t *testing.T) Options {
	directory := t.TempDir() // removed after the nodes are killed
	runCLI := func(input string, arguments ...string) error {
		command := clustertest.NewCommand(t, arguments...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("coppice %s: %w\n%s", strings.Join(arguments, " "), err, output)
		}
		return nil
	}
	return Options{
		Cluster: clustertest.New(t), RunCLI: runCLI, Directory: directory, Seed: *seed, Duration: *duration, ThinkTime: *thinkTime,
		PreviousBinary: *previousBinary, PreviousNodes: strings.Split(*previousNodes, ","),
	}
}

func TestPromisesUnderFaults(t *testing.T) {
	t.Parallel()
	options := newOptions(t)
	options.IsSharded = *isSharded
	record, err := RunLocal(t.Context(), options)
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
		for _, operation := range record.Operations {
			if operation.Document == report.Violations[0].Document && operation.Revision != "" && len(operation.Edits) > 0 {
				edit := operation.Edits[0]
				t.Logf("%v: %s %s wrote %.10s on %.10s in %v", operation.Start, operation.Node, operation.Credential, operation.Revision, edit.Parent, edit.ListChannels())
			}
		}
	}
	requiredCounts := []string{
		history.CountAcknowledgedWrites, history.CountRefusedStaleWrites, history.CountConflictReads,
		history.CountPrunedReads, history.CountAttachments, history.CountDrops,
	}
	requiredCounts = append(requiredCounts, history.CountFormerHolderReads, history.CountHeldReassignments)
	if *previousBinary == "" { // An earlier release confirms no quorum.
		requiredCounts = append(requiredCounts, history.CountReplicatedWrites)
	}
	for _, name := range requiredCounts {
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
		if err := saveOutput(record, options.Cluster); err != nil {
			t.Error(err)
		}
	}
}

// In each case, a server moves a document and loses its disk before any other server or the former holder has the move.
func TestEditAfterLostReassignmentConverges(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		formerCrewIndex int
		// route lists the nodes that receive the move, from the server that makes it to the tablet that edits.
		route []string
		// needsRelease is set if no server has the move afterwards.
		needsRelease bool
	}{
		"hub, through a depot": {2, []string{"hub-1", "depot-1", "tablet-1"}, false},
		"hub, directly":        {2, []string{"hub-1", "tablet-1"}, true},
		"depot":                {1, []string{"depot-1", "tablet-1"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*recoveryTimeout)
			defer cancel()
			f := newInjector(newOptions(t))
			requireNoError(t, f.startFleet(ctx))
			findAdmin := func(name string) *caller { return f.load.admins[slices.Index(NodeNames, name)] }
			id, revision := formatDocumentID(0), ""
			writeEdit := func(name string, crewIndex int) {
				e := &editor{caller: findAdmin(name), name: name}
				if revision = e.writeEdits(ctx, id, []history.Edit{e.buildEdit(revision, listCrewChannels(crewIndex))}, nil); revision == "" {
					t.Fatalf("%s refused the write", name)
				}
			}
			writeEdit(test.route[0], test.formerCrewIndex)
			requireNoError(t, f.load.SyncFleet(ctx))
			f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool {
				index := slices.Index(test.route, p.ClientName)
				return index < 1 || p.ServerName != test.route[index-1]
			})
			writeEdit(test.route[0], 0)
			for _, name := range test.route[1:] {
				requireNoError(t, findAdmin(name).runSync(ctx))
			}
			writeEdit("tablet-1", 0)
			f.setLinks(proxy.Reset, func(*proxy.Proxy) bool { return true })
			requireNoError(t, f.replaceDisk(ctx, f.nodes[slices.Index(NodeNames, test.route[0])], diskImage{}, true))
			requireNoError(t, f.load.WaitForConvergence(ctx))
			if report := history.Check(f.load.GetRecord()); len(report.Violations) > 0 {
				t.Error(report)
			}
			if count := f.load.releaseCount.Load(); count > 0 && !test.needsRelease {
				t.Errorf("%d records needed a release, expected none", count)
			}
		})
	}
}

func TestTabletLeavesAForeignDepotWhenItsOwnServersReturn(t *testing.T) {
	t.Parallel()
	f := newInjector(newOptions(t))
	requireNoError(t, f.startFleet(t.Context()))
	tablet, foreignDepot := &editor{caller: f.load.admins[9], name: "tablet"}, f.load.admins[2]
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool {
		return p.ClientName == tablet.node.Name && p.ServerName != foreignDepot.node.Name
	})
	// Edits that arrive one after another show that the tablet has settled on the foreign depot.
	for index := range 5 {
		id := formatDocumentID(index)
		tablet.writeEdits(t.Context(), id, []history.Edit{tablet.buildEdit("", listCrewChannels(2))}, nil)
		clustertest.WaitUntil(t, func() error { _, err := f.nodes[0].Client().GetWinner(t.Context(), database, id); return err })
		sleep(t.Context(), 200*time.Millisecond)
	}
	requireNoError(t, f.repairFleet(t.Context(), nil))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	requireNoError(t, f.load.WaitForConvergence(ctx))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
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
