package wide

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/proxy"
)

// A run measures one system with one shape and branch count.
type run struct {
	settings
	system
	shape       shape
	branchCount int
	isEdited    bool

	// database holds the wide document on the source. The other names start with it.
	database       string
	bodyCount      *atomic.Uint64
	liveBodies     map[string][]byte // by revision
	tombstoneCount int
	// nextBranch is the index of the next injected branch.
	nextBranch int
	// replicationSource is the URL of database through proxy. It is empty if the first replication timed out.
	replicationSource string
	proxy             *proxy.Proxy
}

func (r *run) printRow(step, format string, arguments ...any) {
	origin := "injected"
	if r.isEdited {
		origin = "edited"
	}
	fmt.Printf("%-7s %-8s %-8s %6d  %-16s %s\n", r.name, r.shape.name, origin, r.branchCount, step, fmt.Sprintf(format, arguments...))
}

func (r *run) measureAll(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.database = "wide-" + strings.ToLower(rand.Text()[:8])
	r.bodyCount, r.liveBodies = new(atomic.Uint64), make(map[string][]byte)
	if r.proxy, err = proxy.StartWithProfile(ctx, strings.TrimPrefix(r.source.URL(), "http://"), proxy.Profile{}); err != nil {
		return err
	}
	for name, s := range map[string]server{r.database: r.source, r.database + "-ordinary": r.source, r.database + "-copy": r.target} {
		if err := s.createDatabase(ctx, name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.deleteDatabase(context.WithoutCancel(ctx), name)) }()
	}
	for _, step := range []func(context.Context) error{
		r.measureAdding, r.measureReplication, r.measureIncrementalSync, r.measureEdit, r.measureNewBranch,
		r.measureRead, r.measureEditInterference, r.measureMergeInterference, r.measureRestart, r.measureResolution,
	} {
		if err := step(ctx); errors.Is(err, errAbandoned) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return r.verifyLeaves(ctx, r.source, r.database)
}

// injectBranch returns the duration of the request alone.
func (r *run) injectBranch(ctx context.Context, database, id string, index int) (time.Duration, error) {
	body := r.generateBody()
	request, revision := r.shape.buildInjection(id, index, body)
	if id == wideID {
		r.liveBodies[revision] = body
	}
	start := time.Now()
	_, err := r.source.postBulk(ctx, database, request)
	return time.Since(start), err
}

// editLeaf replaces *revision by a child.
func (r *run) editLeaf(ctx context.Context, database, id string, revision *string) (time.Duration, error) {
	body := r.generateBody()
	start := time.Now()
	child, err := r.source.PutDocument(ctx, database, id, *revision, body)
	elapsed := time.Since(start)
	if id == wideID {
		delete(r.liveBodies, *revision)
		r.liveBodies[child] = body
	}
	*revision = child
	return elapsed, err
}

func (r *run) listLiveRevisions() []string { return slices.Sorted(maps.Keys(r.liveBodies)) }

func (r *run) measureAdding(ctx context.Context) error {
	var total time.Duration
	if r.isEdited {
		start := time.Now()
		if err := r.editBranches(ctx); err != nil {
			return err
		}
		total, r.nextBranch = time.Since(start), r.branchCount
	}
	for ; r.nextBranch < r.branchCount && total < r.stepTimeout; r.nextBranch++ {
		elapsed, err := r.injectBranch(ctx, r.database, wideID, r.nextBranch)
		total += elapsed
		if err != nil {
			return err
		}
	}
	r.branchCount = r.nextBranch
	r.printRow("add all", "%.3f s", total.Seconds())
	return nil
}

// replicateOnce returns the duration and the bytes in both directions.
func (r *run) replicateOnce(ctx context.Context) (time.Duration, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, r.stepTimeout)
	defer cancel()
	target := r.database + "-copy"
	if r.isCouchDB {
		target = r.target.adminURL + "/" + target // CouchDB has no local endpoints
	}
	start, previousBytes := time.Now(), r.proxy.ByteCount.Load()
	err := r.target.replicateDatabase(ctx, r.replicationSource, target)
	return time.Since(start), r.proxy.ByteCount.Load() - previousBytes, err
}

func (r *run) measureReplication(ctx context.Context) error {
	source, err := url.Parse(r.source.adminURL)
	if err != nil {
		return err
	}
	source.Host, source.Path = r.proxy.Address, "/"+r.database
	r.replicationSource = source.String()
	elapsed, byteCount, err := r.replicateOnce(ctx)
	if err != nil && r.isCouchDB && ctx.Err() == nil {
		r.replicationSource = ""
		r.printRow("replicate", "failed after %.1f s: %.100s", elapsed.Seconds(), err)
		return nil
	} else if err != nil {
		return err
	}
	r.printRow("replicate", "%.3f s, %.1f MB", elapsed.Seconds(), float64(byteCount)/1e6)
	return r.verifyLeaves(ctx, r.target, r.database+"-copy")
}

func (r *run) measureIncrementalSync(ctx context.Context) error {
	if r.replicationSource == "" {
		return nil
	}
	revision := r.listLiveRevisions()[0]
	var durations []time.Duration
	var maxExtraBytes int64
	for range min(r.sampleCount, 11) {
		if _, err := r.editLeaf(ctx, r.database, wideID, &revision); err != nil {
			return err
		}
		elapsed, byteCount, err := r.replicateOnce(ctx)
		if err != nil {
			return err
		}
		durations, maxExtraBytes = append(durations, elapsed), max(maxExtraBytes, byteCount-int64(len(r.liveBodies[revision])))
	}
	r.printRow("sync one edit", "%.2f ms, at most the body + %d B", harness.ComputeMilliseconds(durations, 50), maxExtraBytes)
	return r.verifyLeaves(ctx, r.target, r.database+"-copy")
}

// compareRequests alternates a request on the wide document with the same one on an ordinary document.
func (r *run) compareRequests(step string, requestWide, requestOrdinary func(sample int) (time.Duration, error)) error {
	var wide, ordinary []time.Duration
	for start := time.Now(); len(wide) < r.sampleCount && (len(wide) == 0 || time.Since(start) < r.stepTimeout); {
		wideElapsed, wideError := requestWide(len(wide))
		ordinaryElapsed, ordinaryError := requestOrdinary(len(wide))
		if err := errors.Join(wideError, ordinaryError); err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
		wide, ordinary = append(wide, wideElapsed), append(ordinary, ordinaryElapsed)
	}
	wideMedian, ordinaryMedian := harness.ComputeMilliseconds(wide, 50), harness.ComputeMilliseconds(ordinary, 50)
	r.printRow(step, "%.3f ms, ordinary %.3f ms, ratio %.2f; slowest %.1f ms", wideMedian, ordinaryMedian, wideMedian/ordinaryMedian, harness.ComputeMilliseconds(wide, 100))
	return nil
}

func (r *run) measureEdit(ctx context.Context) error {
	revisions := r.listLiveRevisions()
	var ordinaryRevision string
	return r.compareRequests("one edit", func(sample int) (time.Duration, error) {
		return r.editLeaf(ctx, r.database, wideID, &revisions[sample*len(revisions)/r.sampleCount])
	}, func(int) (time.Duration, error) {
		return r.editLeaf(ctx, r.database+"-ordinary", "edited", &ordinaryRevision)
	})
}

func (r *run) measureNewBranch(ctx context.Context) error {
	return r.compareRequests("one more branch", func(int) (time.Duration, error) {
		r.nextBranch++
		return r.injectBranch(ctx, r.database, wideID, r.nextBranch-1)
	}, func(sample int) (time.Duration, error) {
		id := fmt.Sprint("branched-", sample)
		if _, err := r.injectBranch(ctx, r.database+"-ordinary", id, 0); err != nil {
			return 0, err
		}
		return r.injectBranch(ctx, r.database+"-ordinary", id, 1)
	})
}

func (r *run) measureRead(ctx context.Context) error {
	timeGet := func(path string) func(int) (time.Duration, error) {
		return func(int) (time.Duration, error) {
			start := time.Now()
			err := r.source.DoJSON(ctx, http.MethodGet, path, nil, nil)
			return time.Since(start), err
		}
	}
	wide, ordinary := client.JoinPath(r.database, wideID), client.JoinPath(r.database+"-ordinary", "edited")
	return errors.Join(
		r.compareRequests("read winner", timeGet(wide), timeGet(ordinary)),
		r.compareRequests("read conflicts", timeGet(wide+"?conflicts=true"), timeGet(ordinary+"?conflicts=true")))
}

func (r *run) measureRestart(ctx context.Context) error {
	if r.restartSource == nil {
		return nil
	}
	r.source.CloseIdleConnections()
	if err := r.restartSource(ctx); err != nil {
		return err
	}
	// The first request of a process also verifies the password.
	if _, err := r.source.GetWinner(ctx, r.database+"-ordinary", "edited"); err != nil {
		return err
	}
	elapsed, err := r.editLeaf(ctx, r.database, wideID, &r.listLiveRevisions()[0])
	r.printRow("edit after kill", "%.1f ms", elapsed.Seconds()*1000)
	return err
}

func (r *run) measureResolution(ctx context.Context) error {
	revisions, body := r.listLiveRevisions(), r.generateBody()
	var result client.WriteResult
	var documents []any
	for _, revision := range revisions[1:] {
		documents = append(documents, map[string]any{"_id": wideID, "_rev": revision, "_deleted": true})
	}
	start := time.Now()
	if !r.isCouchDB {
		request := fmt.Appendf(nil, `{"leaves":["%s"],"keep":%q,"doc":%s}`, strings.Join(revisions, `","`), revisions[0], body)
		if err := r.source.DoJSON(ctx, http.MethodPost, client.JoinPath(r.database, "_resolve", wideID), request, &result); err != nil {
			return err
		}
	} else {
		result.Revision, body = revisions[0], r.liveBodies[revisions[0]]
		timeoutContext, cancel := context.WithTimeout(ctx, r.stepTimeout)
		defer cancel()
		if _, err := r.source.postBulk(timeoutContext, r.database, map[string]any{"docs": documents}); err != nil {
			r.printRow("resolve all", "failed after %.1f s: %.100s", time.Since(start).Seconds(), err)
			return errAbandoned
		}
	}
	r.printRow("resolve all", "%.3f s", time.Since(start).Seconds())
	r.liveBodies, r.tombstoneCount = map[string][]byte{result.Revision: body}, len(revisions)-1
	return nil
}

// errAbandoned ends a CouchDB run whose document is in an unknown state.
var errAbandoned = errors.New("a request failed or timed out")
