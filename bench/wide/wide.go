// Package wide measures documents with thousands of branches over HTTP, on two Coppice processes
// and optionally on a running CouchDB, and verifies every leaf and body.
//
//	go run ./bench wide -branches 2000,20000 -couchdb http://admin:secret@127.0.0.1:5984
package wide

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
)

type settings struct {
	harness.Workspace
	branchCounts, shapes, origins string
	serverCores, couchDB          string
	skipsCoppice                  bool
	sampleCount                   int
	stepTimeout                   time.Duration
}

// A system is a server that holds the wide document, and a server that replicates it.
type system struct {
	name           string
	source, target server
	isCouchDB      bool
	// restartSource is nil if this process does not control the server.
	restartSource func(context.Context) error
}

type server struct {
	*client.Client
	adminURL string
}

// Command runs the benchmark.
var Command = harness.Command{Name: "wide", Description: "time documents with thousands of branches", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	var s settings
	flags.StringVar(&s.branchCounts, "branches", "2000", "comma-separated branch counts")
	flags.StringVar(&s.shapes, "shapes", "siblings,recent,trunk,disjoint", "comma-separated shapes")
	flags.StringVar(&s.origins, "origins", "injected", "injected (new_edits=false), edited (by one replica per branch; Coppice only), or both")
	flags.StringVar(&s.serverCores, "server-cores", "", "taskset CPU list for the Coppice processes")
	flags.StringVar(&s.couchDB, "couchdb", "", "URL of a running CouchDB, with admin credentials")
	flags.BoolVar(&s.skipsCoppice, "skip-coppice", false, "measure only CouchDB")
	flags.IntVar(&s.sampleCount, "samples", 101, "requests per median")
	flags.DurationVar(&s.stepTimeout, "step-timeout", 5*time.Minute, "time limit of each step; adding branches stops early at it")
	return s.Declare(flags, func(ctx context.Context) error { return runBenchmark(ctx, s) })
}

func runBenchmark(ctx context.Context, s settings) error {
	if s.sampleCount < 1 {
		return fmt.Errorf("-samples is %d, expected at least 1", s.sampleCount)
	}
	for countText := range strings.SplitSeq(s.branchCounts, ",") {
		branchCount, err := strconv.Atoi(countText)
		if err != nil || branchCount < 2 {
			return fmt.Errorf("-branches has %q, expected an integer of at least 2", countText)
		}
		for shapeName := range strings.SplitSeq(s.shapes, ",") {
			shapeIndex := slices.IndexFunc(shapes, func(s shape) bool { return s.name == shapeName })
			if shapeIndex < 0 {
				return fmt.Errorf("-shapes has the unknown shape %q", shapeName)
			}
			for origin := range strings.SplitSeq(s.origins, ",") {
				if origin != "injected" && origin != "edited" {
					return fmt.Errorf("-origins has %q, expected injected or edited", origin)
				}
				r := run{settings: s, shape: shapes[shapeIndex], branchCount: branchCount, isEdited: origin == "edited"}
				if err := errors.Join(r.measureCoppice(ctx), r.measureCouchDB(ctx)); err != nil {
					return fmt.Errorf("%d %s %s branches: %w", branchCount, origin, shapeName, err)
				}
			}
		}
	}
	return nil
}

// measureCoppice measures two new processes.
func (r run) measureCoppice(ctx context.Context) (err error) {
	if r.skipsCoppice {
		return nil
	}
	directory, err := os.MkdirTemp(r.Directory, "nodes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	nodes, err := cluster.New(cluster.Options{Binary: r.Binary, Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	r.system = system{name: "Coppice", restartSource: func(ctx context.Context) error { return nodes.Nodes()[0].Restart(ctx) }}
	for index, target := range []*server{&r.source, &r.target} {
		node, err := nodes.AddNode(fmt.Sprint("hub-", index), "hub")
		if err != nil {
			return err
		}
		if r.serverCores != "" {
			node.CommandPrefix = []string{"taskset", "-c", r.serverCores}
		}
		if err := node.Start(ctx); err != nil {
			return err
		}
		*target = server{node.Client(), node.AdminURL()}
	}
	return r.measureAll(ctx)
}

func (r run) measureCouchDB(ctx context.Context) error {
	if r.couchDB == "" || r.isEdited {
		return nil
	}
	couchDB, err := client.New(client.Options{URL: r.couchDB})
	if err != nil {
		return err
	}
	restoreJitter, err := harness.DisableStartupJitter(ctx, couchDB)
	if err != nil {
		return err
	}
	s := server{couchDB, strings.TrimRight(r.couchDB, "/")}
	r.system = system{name: "CouchDB", isCouchDB: true, source: s, target: s}
	return errors.Join(r.measureAll(ctx), restoreJitter())
}
