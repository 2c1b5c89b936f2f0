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

// validationTimeout bounds how long a silent server delays the start of a continuous replication.
const validationTimeout = 3 * time.Second

var errCancelled = errors.New("replication was cancelled")

// Endpoint is one side of an ad hoc replication.
type Endpoint struct {
	// URL is the URL of a database, or the name of a local one.
	URL     string
	Headers http.Header
}

func (e Endpoint) isRemote() bool { return strings.Contains(e.URL, "://") }

func (e Endpoint) redact() string {
	if e.isRemote() {
		return strings.TrimSuffix(remote.RedactURL(e.URL), "/")
	}
	return e.URL
}

// ReplicationRequest describes an ad hoc replication. It is not stored, and never drops a document.
type ReplicationRequest struct {
	Source, Target           Endpoint
	Continuous, CreateTarget bool
	// Channels, DocumentIDs and Selector filter the source; nil selects everything.
	Channels, DocumentIDs []string
	Selector              []byte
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

// Task describes a running replication or link, without credentials.
type Task struct {
	ReplicationResult `json:",embed"`
	// Type is "replication" for an ad hoc replication and "sync" for a link.
	Type           string `json:"type"`
	Source         string `json:"source"`
	Target         string `json:"target"`
	Continuous     bool   `json:"continuous"`
	ChangesPending int64  `json:"changes_pending"`
	StartedOn      int64  `json:"started_on,omitzero"`
	UpdatedOn      int64  `json:"updated_on,omitzero"`
	Error          string `json:"error,omitempty"`
}

// replication is a running ad hoc replication.
type replication struct {
	request ReplicationRequest
	cancel  context.CancelCauseFunc
	done    chan struct{}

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

// Replicate runs a one-shot replication until the data is durable on the target, or starts a
// continuous one, which outlives ctx and reconnects by itself.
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
	r := &replication{request: request, done: make(chan struct{}), task: Task{
		ReplicationResult: ReplicationResult{ID: request.ID()},
		Type:              "replication", Source: request.Source.redact(), Target: request.Target.redact(),
		Continuous: request.Continuous, StartedOn: time.Now().Unix(),
	}}
	if !request.Continuous {
		ctx, r.cancel = bindContext(ctx, n.lifetime)
		defer n.registerReplication(fmt.Sprintf("%s %p", r.task.ID, r), r)()
		err := n.runOnline(ctx, func(ctx context.Context) error { return n.runReplication(ctx, r) })
		return r.getTask().ReplicationResult, err
	}

	// A request that is wrong fails now. A server that is merely unreachable is retried.
	validationContext, cancel := context.WithTimeout(ctx, validationTimeout)
	defer cancel()
	if _, _, err := n.resolveEndpoints(validationContext, request); err != nil && isPermanent(err) {
		return ReplicationResult{}, err
	}
	result := r.task.ReplicationResult
	ctx, r.cancel = context.WithCancelCause(n.lifetime)
	if unregister := n.registerReplication(result.ID, r); unregister != nil {
		n.tasks.Go(func() {
			defer unregister()
			err := n.runWheneverOnline(ctx, func(ctx context.Context) error { return n.runContinuousReplication(ctx, r) }, func() {})
			n.logger.Info("replication ended", "source", request.Source.redact(), "target", request.Target.redact(), "cause", err)
		})
	}
	return result, nil
}

// registerReplication returns nil if an identical replication is already running.
func (n *Node) registerReplication(key string, r *replication) (unregister func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.replications[key] != nil {
		r.cancel(nil)
		return nil
	}
	n.replications[key] = r
	return func() {
		r.cancel(nil)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.replications, key)
		close(r.done)
	}
}

// runContinuousReplication repeats the steps that precede a session, such as finding out what
// kind of server an endpoint is. A deleted local database ends the replication.
func (n *Node) runContinuousReplication(ctx context.Context, r *replication) error {
	for {
		err := n.runReplication(ctx, r)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if isPermanent(err) && !replicate.IsRefusal(err) {
			return err
		}
		r.update(func(task *Task) { task.Error = fmt.Sprint(err) })
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// CancelReplication returns once the replications with the given ID have stopped.
func (n *Node) CancelReplication(id string) error {
	n.mutex.Lock()
	running := slices.Collect(maps.Values(n.replications))
	n.mutex.Unlock()
	err := fmt.Errorf("%w: %q", ErrReplicationNotFound, id)
	for _, r := range running {
		if r.getTask().ID == id {
			r.cancel(errCancelled)
			<-r.done
			err = nil
		}
	}
	return err
}

// Tasks lists the running replications, and the links that are continuous or syncing now.
func (n *Node) Tasks() []Task {
	n.mutex.Lock()
	replications, links := slices.Collect(maps.Values(n.replications)), slices.Collect(maps.Values(n.links))
	n.mutex.Unlock()
	var tasks []Task
	for _, r := range replications {
		tasks = append(tasks, r.getTask())
	}
	for _, l := range links {
		l.mutex.Lock()
		for _, group := range l.groups {
			if l.settings.Database != authDatabase && (!l.isManual() || group.connected) {
				task := Task{Type: "sync", Source: group.server, Target: l.settings.Database, Continuous: !l.isManual(), Error: group.lastError}
				task.recordDirection(group.progress.Pull)
				tasks = append(tasks, task)
			}
		}
		l.mutex.Unlock()
	}
	slices.SortFunc(tasks, func(a, b Task) int { return strings.Compare(a.Target+a.Source, b.Target+b.Source) })
	return tasks
}

func (t *Task) recordDirection(direction replicate.Direction) {
	t.DocumentsRead, t.ChangesPending = direction.Done, direction.Total-direction.Done
	t.WriteFailures, t.SetAside = int64(direction.SetAsideCount), direction.SetAside
	t.DocumentsWritten = direction.Changed
}
