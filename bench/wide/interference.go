package wide

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
)

// probeWrites prints the latency of sequential edits of an ordinary document while load runs.
func (r *run) probeWrites(ctx context.Context, step string, s server, database string, load func() error) error {
	var group errgroup.Group
	var isDone atomic.Bool
	group.Go(func() error {
		defer isDone.Store(true)
		return load()
	})
	var durations []time.Duration
	var revision string
	var err error
	for err == nil && (len(durations) == 0 || !isDone.Load()) {
		body, start := r.generateBody(), time.Now()
		revision, err = s.PutDocument(ctx, database, "probe "+step, revision, body)
		durations = append(durations, time.Since(start))
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	r.printRow(step, "another document's edits: p50 %.2f ms, p99 %.2f ms, slowest %.1f ms", harness.ComputeMilliseconds(durations, 50),
		harness.ComputeMilliseconds(durations, 99), harness.ComputeMilliseconds(durations, 100))
	return nil
}

// measureEditInterference probes while four clients edit without pause: a document each, a branch
// each of one hot document, and a branch each of the wide document.
func (r *run) measureEditInterference(ctx context.Context) error {
	wideRevisions := r.listLiveRevisions()
	clientCount := min(4, len(wideRevisions))
	for _, kind := range []string{"ordinary", "hot", wideID} {
		ids, revisions, bodies := make([]string, clientCount), make([]string, clientCount), make([][]byte, clientCount)
		for index := range clientCount {
			ids[index] = kind
			switch kind {
			case wideID:
				revisions[index] = wideRevisions[index]
			case "ordinary":
				ids[index] = fmt.Sprint(kind, index)
			default:
				var request []byte
				request, revisions[index] = r.shape.buildInjection(kind, index, r.generateBody())
				if _, err := r.source.postBulk(ctx, r.database, request); err != nil {
					return err
				}
			}
		}
		if err := r.probeWrites(ctx, "beside "+kind, r.source, r.database, func() error {
			var group errgroup.Group
			for index, id := range ids {
				group.Go(func() (err error) {
					for start := time.Now(); err == nil && (bodies[index] == nil || time.Since(start) < time.Second); {
						bodies[index] = r.generateBody()
						revisions[index], err = r.source.PutDocument(ctx, r.database, id, revisions[index], bodies[index])
					}
					return err
				})
			}
			return group.Wait()
		}); err != nil {
			return err
		}
		for index, id := range ids {
			if id == wideID {
				delete(r.liveBodies, wideRevisions[index])
				r.liveBodies[revisions[index]] = bodies[index]
			}
		}
	}
	return nil
}

// measureMergeInterference probes a node while it receives the whole wide document, in one commit.
func (r *run) measureMergeInterference(ctx context.Context) error {
	if r.isCouchDB {
		return nil // its replication takes up to minutes
	}
	database := r.database + "-busy"
	if err := r.target.createDatabase(ctx, database); err != nil {
		return err
	}
	if err := r.probeWrites(ctx, "beside merge", r.target, database, func() error {
		return r.target.replicateDatabase(ctx, r.replicationSource, database)
	}); err != nil {
		return err
	}
	return r.verifyLeaves(ctx, r.target, database)
}
