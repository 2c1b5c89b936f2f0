package node

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"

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
	ReplicationRequest
	DirectoryID int64 `json:"marker_time"`
}

// addContinuousReplication stores request and starts it, unless the same request is running.
func (n *Node) addContinuousReplication(ctx context.Context, request ReplicationRequest) error {
	// A request that is wrong fails now. A server that is merely unreachable is retried.
	ctx, cancel := context.WithTimeout(ctx, validationTimeout)
	defer cancel()
	if _, _, err := n.resolveEndpoints(ctx, request); err != nil && isPermanent(err) {
		return err
	}
	defer n.lockConfiguration()()
	// An empty filter differs from none.
	encoded, err := json.Marshal(storedReplication{request, n.directoryID}, json.FormatNilSliceAsNull(true), json.FormatNilMapAsNull(true))
	if err != nil {
		return fmt.Errorf("%w: the replication request is not valid UTF-8", ErrInvalidRequest)
	}
	id := request.ID()
	n.mutex.Lock()
	running := n.replications[id]
	n.mutex.Unlock()
	if running != nil && !running.isSuspended && reflect.DeepEqual(running.request, request) {
		return nil
	}
	if err := n.storeReplication(id, encoded); err != nil {
		return err
	}
	if running != nil {
		running.stop(errReplaced)
	}
	n.startContinuousReplication(request)
	return nil
}

// storeReplication deletes the request if encoded is nil. It requires configurationMutex.
func (n *Node) storeReplication(id string, encoded []byte) error {
	database, err := n.openOrCreateDatabase(replicationsDatabase)
	if err != nil {
		return err
	}
	return database.PutMetadata(store.MetadataEntry{Key: replicationPrefix + id, Value: encoded})
}

func (n *Node) resumeReplications() error {
	database, err := n.store.Database(replicationsDatabase)
	if errors.Is(err, store.ErrDatabaseNotFound) || n.options.ManualOnly {
		return nil
	} else if err != nil {
		return err
	}
	defer n.lockConfiguration()()
	return database.ScanMetadata(replicationPrefix, func(key string, value []byte) error {
		var stored storedReplication
		// The decoder's error may quote a credential.
		if json.Unmarshal(value, &stored) != nil {
			n.logger.Error("a stored replication is unreadable and was not started", "key", key)
		} else if stored.DirectoryID != n.directoryID {
			n.addSuspendedReplication(stored.ReplicationRequest, errSuspended)
		} else {
			n.startContinuousReplication(stored.ReplicationRequest)
		}
		return nil
	})
}

// addSuspendedReplication lists request among the tasks, with cause as its error. It requires configurationMutex.
func (n *Node) addSuspendedReplication(request ReplicationRequest, cause error) {
	n.logger.Warn("continuous replication was not resumed", "source", request.Source.redact(), "target", request.Target.redact(), "error", cause)
	ctx, r, unregister := n.registerReplication(n.lifetime, request)
	r.isSuspended = true
	r.update(func(task *Task) { task.recordFailure(cause.Error()) })
	context.AfterFunc(ctx, unregister)
}

func (n *Node) startContinuousReplication(request ReplicationRequest) {
	ctx, r, unregister := n.registerReplication(n.lifetime, request)
	logger := n.logger.With("source", request.Source.redact(), "target", request.Target.redact())
	logger.Info("continuous replication started")
	n.tasks.Go(func() {
		defer unregister()
		err := n.runWheneverOnline(ctx, func(ctx context.Context) error { return n.runContinuousReplication(ctx, r) }, func() {})
		// A caller that cancels the replication holds configurationMutex until it has ended.
		select {
		case <-ctx.Done():
		case n.configurationMutex <- struct{}{}:
			if ctx.Err() == nil && isPermanent(err) {
				logger.Warn("continuous replication ended", "error", errors.Join(err, n.storeReplication(request.ID(), nil)))
			}
			unregister()
			<-n.configurationMutex
		}
	})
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
		r.update(func(task *Task) { task.recordFailure(fmt.Sprint(err)) })
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
