package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
)

var errCancelled = errors.New("replication was cancelled")

// Endpoint is one side of an ad hoc replication.
type Endpoint struct {
	// URL is the URL of a database, or the name of a local one.
	URL     string      `json:"url"`
	Headers http.Header `json:"headers"`
}

func (e Endpoint) isRemote() bool { return strings.Contains(e.URL, "://") }

func (e Endpoint) redact() string {
	if e.isRemote() {
		return strings.TrimSuffix(remote.RedactURL(e.URL), "/")
	}
	return e.URL
}

// ReplicationRequest describes an ad hoc replication, which never drops a document.
type ReplicationRequest struct {
	Source       Endpoint `json:"source"`
	Target       Endpoint `json:"target"`
	Continuous   bool     `json:"continuous"`
	CreateTarget bool     `json:"create_target"`
	// Channels, DocumentIDs and Selector filter the source; nil selects everything.
	Channels    []string `json:"channels"`
	DocumentIDs []string `json:"doc_ids"`
	Selector    []byte   `json:"selector"`
}

// needsDocumentFilter rules out the native protocol, which filters by channel only.
func (r ReplicationRequest) needsDocumentFilter() bool {
	return r.DocumentIDs != nil || r.Selector != nil
}

// ID identifies the replication by its endpoints and filters. Credentials do not affect it.
func (r ReplicationRequest) ID() string {
	channels, err := NormalizeChannels(r.Channels)
	if err != nil {
		channels = r.Channels // no running replication has them
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %#v %q", r.Source.redact(), r.Target.redact(),
		channels, r.DocumentIDs, r.Selector))
	return hex.EncodeToString(sum[:16])
}

// ReplicationResult describes a finished one-shot replication or a started continuous one.
type ReplicationResult struct {
	ID               string               `json:"replication_id"`
	DocumentsRead    int64                `json:"docs_read"`
	DocumentsWritten int64                `json:"docs_written"`
	WriteFailures    int64                `json:"doc_write_failures"`
	SetAside         []replicate.SetAside `json:"set_aside,omitempty"`
	// Warnings names what was accepted but has no effect.
	Warnings []string `json:"warnings,omitempty"`
}

// replication is a running ad hoc replication.
type replication struct {
	request ReplicationRequest
	cancel  context.CancelCauseFunc
	done    chan struct{}
	// isSuspended is guarded by Node.configurationMutex.
	isSuspended bool

	mutex sync.Mutex
	task  Task
}

func (r *replication) update(change func(*Task)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.task)
	r.task.UpdatedOn = time.Now().Unix()
}

func (r *replication) getTask() Task {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.task
}

func (r *replication) stop(cause error) {
	r.cancel(cause)
	<-r.done
}

// Replicate runs a one-shot replication until the data is durable on the target, or starts a
// continuous one, which reconnects by itself and resumes after a restart until it is cancelled.
func (n *Node) Replicate(ctx context.Context, request ReplicationRequest) (ReplicationResult, error) {
	if request.Channels != nil && len(request.Channels) == 0 {
		return ReplicationResult{}, fmt.Errorf("%w: channels must list at least one channel", ErrInvalidRequest)
	}
	var err error
	if request.Channels, err = NormalizeChannels(request.Channels); err != nil {
		return ReplicationResult{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := n.beginTask(); err != nil {
		return ReplicationResult{}, err
	}
	defer n.tasks.Done()
	if request.Continuous {
		return ReplicationResult{ID: request.ID()}, n.addContinuousReplication(ctx, request)
	}
	ctx, r, unregister := n.registerReplication(ctx, request)
	defer unregister()
	err = n.runOnline(ctx, func(ctx context.Context) error { return n.runReplication(ctx, r) })
	return r.getTask().ReplicationResult, err
}

// registerReplication lists request among the tasks until unregister, which is idempotent.
func (n *Node) registerReplication(ctx context.Context, request ReplicationRequest) (_ context.Context, r *replication, unregister func()) {
	key := request.ID()
	r = &replication{request: request, done: make(chan struct{}), task: Task{
		ReplicationResult: ReplicationResult{ID: key},
		Type:              "replication", Source: request.Source.redact(), Target: request.Target.redact(),
		Continuous: request.Continuous, StartedOn: time.Now().Unix(),
	}}
	if !request.Continuous {
		key = fmt.Sprintf("%s %p", key, r)
	}
	ctx, r.cancel = bindContext(ctx, n.lifetime)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replications[key] = r
	return ctx, r, sync.OnceFunc(func() {
		r.cancel(nil)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.replications, key)
		close(r.done)
	})
}

// CancelReplication returns once the replications with the given ID have stopped for good.
func (n *Node) CancelReplication(id string) error {
	defer n.lockConfiguration()()
	n.mutex.Lock()
	running := slices.Collect(maps.Values(n.replications))
	n.mutex.Unlock()
	if running = slices.DeleteFunc(running, func(r *replication) bool { return r.getTask().ID != id }); len(running) == 0 {
		return fmt.Errorf("%w: %q", ErrReplicationNotFound, id)
	}
	for _, r := range running {
		if r.request.Continuous {
			if err := n.storeReplication(id, nil); err != nil {
				return err
			}
		}
		r.stop(errCancelled)
	}
	return nil
}
