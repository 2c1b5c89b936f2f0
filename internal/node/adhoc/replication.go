package adhoc

import (
	"cmp"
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
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
)

var errCancelled = errors.New("replication was cancelled")

// Endpoint is one side of an ad hoc replication.
type Endpoint struct {
	// URL is the URL of a database, or the name of a local one.
	URL     string      `json:"url"`
	Headers http.Header `json:"headers"`
}

// isRemote includes a malformed URL, which may hold a password. No database name has either character.
func (e Endpoint) isRemote() bool { return strings.ContainsAny(e.URL, ":@") }

func (e Endpoint) redact() string {
	if e.isRemote() {
		return strings.TrimSuffix(remote.RedactURL(e.URL), "/")
	}
	return e.URL
}

// getCredentialName returns the user or the name in the token, or "" if there is neither.
func (e Endpoint) getCredentialName() string {
	_, header, _ := remote.SplitCredentials(e.URL, e.Headers) // A local database has none.
	if user, _, isBasic := (&http.Request{Header: header}).BasicAuth(); isBasic {
		return user
	}
	_, token, _ := strings.Cut(header.Get("Authorization"), " ")
	return auth.GetName(token)
}

// Request describes an ad hoc replication, which never drops a document.
type Request struct {
	Source       Endpoint `json:"source"`
	Target       Endpoint `json:"target"`
	Continuous   bool     `json:"continuous"`
	CreateTarget bool     `json:"create_target"`
	// Channels, DocumentIDs and Selector filter the source; nil selects everything.
	Channels    []string `json:"channels"`
	DocumentIDs []string `json:"doc_ids"`
	Selector    []byte   `json:"selector"`
}

func (r Request) listCredentialNames() [2]string {
	return [2]string{r.Source.getCredentialName(), r.Target.getCredentialName()}
}

// ID identifies the replication by its endpoints and filters. Credentials, order and JSON formatting do not affect it.
func (r Request) ID() string {
	channels, err := auth.NormalizeChannels(r.Channels)
	if err != nil {
		channels = r.Channels // no running replication has them
	}
	documentIDs, selector := slices.Clone(r.DocumentIDs), jsontext.Value(r.Selector).Clone()
	slices.Sort(documentIDs)
	if selector.Canonicalize(jsontext.CanonicalizeRawInts(false)) != nil {
		selector = r.Selector // It is absent or invalid.
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %#v %q", r.Source.redact(), r.Target.redact(),
		channels, slices.Compact(documentIDs), []byte(selector)))
	return hex.EncodeToString(sum[:16])
}

// replication is a running ad hoc replication.
type replication struct {
	request Request
	cancel  context.CancelCauseFunc
	done    chan struct{}
	// nonce is that of the storedReplication. It is set before a continuous replication starts.
	nonce string
	// isVerified tells that no endpoint has the cancellation marker of nonce.
	isSuspended, isVerified atomic.Bool
	// isQueued tells that a one-shot replication has not started.
	isQueued atomic.Bool
	// isResumed tells that the request was stored before the node started. Manager.configurationMutex guards it.
	isResumed bool

	mutex sync.Mutex
	task  tasks.Task
}

func (r *replication) update(change func(*tasks.Task)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.task)
	r.task.UpdatedOn = time.Now().Unix()
}

func (r *replication) getTask() tasks.Task {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.task
}

func (r *replication) stop(cause error) {
	r.cancel(cause)
	<-r.done
}

// Run runs a one-shot replication until the data is durable on the target, or starts a
// continuous one, which reconnects by itself and resumes after a restart until it is cancelled.
func (m *Manager) Run(ctx context.Context, request Request) (tasks.Result, error) {
	if request.Channels != nil && len(request.Channels) == 0 {
		return tasks.Result{}, fmt.Errorf("%w: channels must list at least one channel", ErrInvalidRequest)
	}
	var err error
	request.Channels, err = auth.NormalizeChannels(request.Channels)
	if err = cmp.Or(err, protocol.CheckChannelCount(request.Channels)); err != nil {
		return tasks.Result{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := m.options.Supervisor.BeginTask(); err != nil {
		return tasks.Result{}, err
	}
	defer m.options.Supervisor.EndTask()
	if request.Continuous {
		return tasks.Result{ID: request.ID()}, m.addContinuousReplication(ctx, request)
	}
	return m.runOneShot(ctx, request)
}

// registerReplication lists request among the tasks until unregister, which is idempotent.
func (m *Manager) registerReplication(ctx context.Context, request Request) (_ context.Context, r *replication, unregister func()) {
	key := request.ID()
	r = &replication{request: request, done: make(chan struct{}), task: tasks.Task{
		Result: tasks.Result{ID: key},
		Type:   "replication", Source: request.Source.redact(), Target: request.Target.redact(),
		Continuous: request.Continuous, StartedOn: time.Now().Unix(),
	}}
	if !request.Continuous {
		key = fmt.Sprintf("%s %p", key, r)
		r.isQueued.Store(true)
	}
	ctx, r.cancel = notify.BindContext(ctx, m.options.Supervisor.Lifetime())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replications[key] = r
	return ctx, r, sync.OnceFunc(func() {
		r.cancel(nil)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.replications, key)
		close(r.done)
	})
}

// Cancel returns once the replications with the given ID have stopped for good.
func (m *Manager) Cancel(id string) (err error) {
	defer m.lockConfiguration()()
	m.mutex.Lock()
	running := slices.Collect(maps.Values(m.replications))
	m.mutex.Unlock()
	if running = slices.DeleteFunc(running, func(r *replication) bool { return r.getTask().ID != id }); len(running) == 0 {
		return fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	for _, r := range running {
		var markers map[string]pendingMarker
		if r.request.Continuous {
			if markers, err = m.storeCancellation(r); err != nil {
				return err
			}
		}
		r.stop(errCancelled)
		for key, marker := range markers {
			if !m.sendMarker(key, marker) && m.options.Supervisor.BeginTask() == nil {
				m.retryMarker(key, marker)
				m.options.Supervisor.EndTask()
			}
		}
	}
	return nil
}
