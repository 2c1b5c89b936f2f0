package adhoc

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	// The requests of continuous replications are the metadata of replicationsDatabase under replicationPrefix.
	replicationsDatabase = "_replications"
	replicationPrefix    = "replication/"

	// validationTimeout bounds how long a silent server delays the start of a continuous replication.
	validationTimeout = 3 * time.Second
)

var (
	errReplaced  = errors.New("the replication was requested again with other settings")
	errSuspended = errors.New("the replication is suspended because the data directory was restored or copied; repeat its request or cancel it")
)

// storedReplication resumes only in the data directory that has DirectoryID. A copy may
// predate a cancellation, or be a test system that must not write to the original's target.
type storedReplication struct {
	Request
	DirectoryID int64 `json:"marker_time"`
	// Nonce names the cancellation marker. A request that replaces a running one keeps it. It is empty up to 0.3.0.
	Nonce string `json:"nonce"`
	// IsSuspended is set by SuspendResumed.
	IsSuspended bool `json:"is_suspended,omitzero"`
}

func (s storedReplication) encode() ([]byte, error) {
	// An empty filter differs from none.
	return json.Marshal(s, json.FormatNilSliceAsNull(true), json.FormatNilMapAsNull(true))
}

// addContinuousReplication stores request and starts it, unless the same request is running.
func (m *Manager) addContinuousReplication(ctx context.Context, request Request) error {
	// A request that is wrong fails now. A server that is merely unreachable is retried.
	ctx, cancel := context.WithTimeout(ctx, validationTimeout)
	defer cancel()
	if _, _, err := m.resolveEndpoints(ctx, request); err != nil && isPermanent(err) {
		return err
	}
	defer m.lockConfiguration()()
	id, stored := request.ID(), storedReplication{Request: request, DirectoryID: m.options.DirectoryID, Nonce: rand.Text()}
	m.mutex.Lock()
	running := m.replications[id]
	m.mutex.Unlock()
	isRunning := running != nil && !running.isSuspended.Load()
	if isRunning && running.isVerified.Load() {
		if reflect.DeepEqual(running.request, request) {
			return nil
		}
		stored.Nonce = cmp.Or(running.nonce, stored.Nonce)
	}
	encoded, err := stored.encode()
	if err != nil {
		return fmt.Errorf("%w: the replication request is not valid UTF-8", ErrInvalidRequest)
	}
	// A credential selects the documents, so only a new password or token of the same one replaces it.
	if isRunning && running.request.listCredentialNames() != request.listCredentialNames() {
		return ErrOtherCredential
	}
	if err := m.storeReplication(id, encoded); err != nil {
		return err
	}
	if running != nil {
		running.stop(errReplaced)
	}
	m.startContinuousReplication(stored, false)
	return nil
}

// storeReplication deletes the request if encoded is nil, and writes others atomically with it. It requires configurationMutex.
func (m *Manager) storeReplication(id string, encoded []byte, others ...store.MetadataEntry) error {
	for _, key := range m.storedKeys[id] {
		if key != replicationPrefix+id {
			others = append(others, store.MetadataEntry{Key: key})
		}
	}
	return m.putMetadata(append(others, store.MetadataEntry{Key: replicationPrefix + id, Value: encoded})...)
}

func (m *Manager) putMetadata(entries ...store.MetadataEntry) error {
	database, err := m.options.Store.OpenOrCreateDatabase(replicationsDatabase)
	if err != nil {
		return err
	}
	return database.PutMetadata(entries...)
}

// Resume starts the stored continuous replications.
func (m *Manager) Resume() error {
	database, err := m.options.Store.Database(replicationsDatabase)
	if errors.Is(err, store.ErrDatabaseNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer m.lockConfiguration()()
	if err := m.resumePendingMarkers(database); err != nil {
		return err
	}
	m.storedKeys = map[string][]string{}
	return database.ScanMetadata(replicationPrefix, func(key string, value []byte) error {
		var stored storedReplication
		// The decoder's error may quote a credential.
		if json.Unmarshal(value, &stored) != nil {
			m.options.Logger.Error("a stored replication is unreadable and was not started", "key", key)
			return nil
		}
		id := stored.ID()
		if m.storedKeys[id] = append(m.storedKeys[id], key); len(m.storedKeys[id]) > 1 {
			m.options.Logger.Warn("a stored replication repeats another and was not started", "key", key, "id", id)
		} else if stored.DirectoryID != m.options.DirectoryID || stored.IsSuspended {
			m.addSuspendedReplication(stored.Request, errSuspended)
		} else if m.isDiskOld {
			m.suspendReplication(stored.Request)
		} else {
			// Every copy of a request without a nonce derives the same one, also a snapshot that precedes the upgrade.
			stored.Nonce = cmp.Or(stored.Nonce, fmt.Sprintf("%s-%x", strings.TrimPrefix(key, replicationPrefix), stored.DirectoryID))
			m.startContinuousReplication(stored, true)
		}
		return nil
	})
}

// SuspendResumed suspends what Resume has started, because the disk has turned out to be old and may predate a cancellation.
func (m *Manager) SuspendResumed() {
	defer m.lockConfiguration()()
	m.isDiskOld = true
	m.mutex.Lock()
	running := slices.Collect(maps.Values(m.replications))
	m.mutex.Unlock()
	for _, r := range running {
		if r.isResumed {
			r.stop(errSuspended)
			m.suspendReplication(r.request)
		}
	}
}

// suspendReplication is addSuspendedReplication that outlasts a restart.
func (m *Manager) suspendReplication(request Request) {
	m.addSuspendedReplication(request, errSuspended)
	encoded, err := storedReplication{Request: request, IsSuspended: true}.encode()
	if err == nil {
		err = m.storeReplication(request.ID(), encoded)
	}
	if err != nil {
		m.options.Logger.Error("cannot store the suspension, so the replication resumes at the next start", "id", request.ID(), "error", err)
	}
}

// addSuspendedReplication lists request among the tasks, with cause as its error. It requires configurationMutex.
func (m *Manager) addSuspendedReplication(request Request, cause error) {
	m.options.Logger.Warn("continuous replication was not resumed", "source", request.Source.redact(), "target", request.Target.redact(), "error", cause)
	ctx, r, unregister := m.registerReplication(m.options.Supervisor.Lifetime(), request)
	r.isSuspended.Store(true)
	r.update(func(task *tasks.Task) { task.RecordFailure(cause.Error()) })
	context.AfterFunc(ctx, unregister)
}

func (m *Manager) startContinuousReplication(stored storedReplication, isResumed bool) {
	request := stored.Request
	ctx, r, unregister := m.registerReplication(m.options.Supervisor.Lifetime(), request)
	r.nonce, r.isResumed = stored.Nonce, isResumed
	r.isVerified.Store(!isResumed || len(r.listMarkedEndpoints()) == 0)
	logger := m.options.Logger.With("source", request.Source.redact(), "target", request.Target.redact())
	logger.Info("continuous replication started")
	m.options.Supervisor.Go(func() { m.removeForeignMarkers(ctx, r) })
	m.options.Supervisor.Go(func() {
		defer unregister()
		err := m.options.Supervisor.RunWheneverOnline(ctx, func(ctx context.Context) error { return m.runContinuousReplication(ctx, r) }, func() {})
		// A caller that cancels the replication holds configurationMutex until it has ended.
		select {
		case <-ctx.Done():
		case m.configurationMutex <- struct{}{}:
			if ctx.Err() == nil && isPermanent(err) {
				logger.Warn("continuous replication ended", "error", errors.Join(err, m.storeReplication(request.ID(), nil)))
			}
			unregister()
			<-m.configurationMutex
		}
	})
}

// runContinuousReplication repeats the steps that precede a session, such as finding out what
// kind of server an endpoint is. It waits for a missing database, local or remote, to be created again.
func (m *Manager) runContinuousReplication(ctx context.Context, r *replication) error {
	for {
		var err error
		if !r.isVerified.Load() {
			err = m.checkCancellation(ctx, r)
		}
		if errors.Is(err, errCancelledEarlier) {
			r.isSuspended.Store(true)
			r.update(func(task *tasks.Task) { task.RecordFailure(err.Error()) })
			<-ctx.Done()
		} else if err == nil {
			r.isVerified.Store(true)
			err = m.runReplication(ctx, r)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if isPermanent(err) && !replicate.IsRefusal(err) && !errors.Is(err, store.ErrDatabaseNotFound) {
			return err
		}
		r.update(func(task *tasks.Task) { task.RecordFailure(fmt.Sprint(err)) })
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
