package couchclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	maxHistoryLength = 50
	startSequence    = "0"
	instancePrefix   = "instance-"
)

var errCheckpointChanged = errors.New("the remote checkpoint changed during the session: the database was restored or recreated, or the same replication runs twice")

// position is the latest checkpoint of one session. Counter orders the checkpoints of a session,
// because CouchDB's sequences cannot be compared.
type position struct {
	SessionID string `json:"session_id"`
	Counter   uint64 `json:"counter"`
	Sequence  string `json:"recorded_seq"`
}

// checkpoint is the _local document of a replication.
type checkpoint struct {
	Revision string `json:"_rev,omitempty"`
	// History has one position per session, newest first.
	History []position `json:"history"`
	// Failures and InstanceID are kept on the local side only.
	InstanceID string    `json:"instance_id,omitempty"`
	Failures   []Failure `json:"failures,omitempty"`
}

// instanceMarker is a _local document that identifies the remote database. It is written only if it
// is absent, so a recreated database has another one even if a checkpoint in flight reaches it.
type instanceMarker struct {
	InstanceID string `json:"instance_id"`
}

// findSharedHistory returns the positions that both sides have reached, newest first. A side that
// was rolled back holds an earlier position of a session, and that one counts.
func findSharedHistory(local, remote []position) []position {
	var shared []position
	for _, candidate := range local {
		index := slices.IndexFunc(remote, func(p position) bool { return p.SessionID == candidate.SessionID })
		if index < 0 {
			continue
		}
		if remote[index].Counter < candidate.Counter {
			candidate = remote[index]
		}
		shared = append(shared, candidate)
	}
	return shared
}

// computeCheckpointID covers everything that determines which revisions are copied.
func computeCheckpointID(options *Options, remoteURL string) (string, error) {
	identity, err := json.Marshal([]any{
		options.LocalID, options.Local.Database().Name(), options.Local.Access(), remoteURL, options.Push,
		slices.Sorted(slices.Values(options.Channels)), slices.Sorted(slices.Values(options.DocumentIDs)), options.DocumentIDs != nil, options.Selector,
	})
	digest := sha256.Sum256(identity)
	return "coppice-" + hex.EncodeToString(digest[:16]), err
}

// checkpointer reads and writes the checkpoints of one session.
type checkpointer struct {
	*replication
	sessionID, instanceID string
	counter               uint64
	// previous is the shared history at the start of the session.
	previous []position
	// remoteHistory is what the remote side held after the last read or write.
	remoteHistory []position
	// disabled is set once the remote side has refused a checkpoint.
	disabled bool
}

// loadCheckpoints starts a session. It returns the sequence to resume from and the revisions to retry.
func (r *replication) loadCheckpoints(ctx context.Context) (c *checkpointer, sequence string, failures []Failure, err error) {
	var local checkpoint
	body, _, err := r.Local.GetLocal(r.checkpointID)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, "", nil, err
	}
	if json.Unmarshal(body, &local) != nil {
		local = checkpoint{} // absent or overwritten by a client: starting over is always safe
	}
	c = &checkpointer{replication: r, sessionID: rand.Text()}
	if err := c.ensureInstanceID(ctx); err != nil {
		return nil, "", nil, err
	}
	remote, err := r.readRemoteCheckpoint(ctx)
	if err != nil {
		return nil, "", nil, err
	}
	if c.remoteHistory = remote.History; local.InstanceID == c.instanceID {
		c.previous = findSharedHistory(local.History, remote.History)
	}
	if len(c.previous) == 0 {
		return c, startSequence, nil, nil
	}
	return c, c.previous[0].Sequence, local.Failures, nil
}

// readRemoteLocal leaves value unchanged if the _local document id is absent.
func (r *replication) readRemoteLocal(ctx context.Context, id string, value any) error {
	err := r.remote.exchangeJSON(ctx, request{method: http.MethodGet, path: "/_local/" + id}, nil, value)
	if remote.GetStatusCode(err) == http.StatusNotFound {
		return nil
	}
	return err
}

// writeRemoteLocal sets c.disabled, and returns nil, if a source refuses the write.
func (c *checkpointer) writeRemoteLocal(ctx context.Context, id string, value any) error {
	err := c.remote.exchangeJSON(ctx, request{method: http.MethodPut, path: "/_local/" + id}, value, &struct{}{})
	if status := remote.GetStatusCode(err); !c.Push && (status == http.StatusUnauthorized || status == http.StatusForbidden) {
		// A local checkpoint alone could not reveal a rollback of the source.
		c.Logger.Warn("the source refuses checkpoints, so every session reads its whole feed", "error", err)
		c.disabled = true
		return nil
	}
	return err
}

func (r *replication) readRemoteCheckpoint(ctx context.Context) (stored checkpoint, err error) {
	err = r.readRemoteLocal(ctx, r.checkpointID, &stored)
	return stored, err
}

func (r *replication) readInstanceID(ctx context.Context) (string, error) {
	var marker instanceMarker
	err := r.readRemoteLocal(ctx, instancePrefix+r.checkpointID, &marker)
	return marker.InstanceID, err
}

// ensureInstanceID also requires the remote database to exist, which a marker proves.
// It must precede every other request of a session.
func (c *checkpointer) ensureInstanceID(ctx context.Context) (err error) {
	if c.instanceID, err = c.readInstanceID(ctx); err == nil && c.instanceID != "" {
		return nil
	}
	if err = cmp.Or(c.remote.verifyExists(ctx, c.Push && c.CreateTarget), err); err != nil {
		return err
	}
	c.instanceID = rand.Text()
	return c.writeRemoteLocal(ctx, instancePrefix+c.checkpointID, instanceMarker{c.instanceID})
}

// verifyRemote detects a rollback that broke no connection. It returns the checkpoint's _rev.
func (c *checkpointer) verifyRemote(ctx context.Context) (revision string, err error) {
	remoteCheckpoint, err := c.readRemoteCheckpoint(ctx)
	if err == nil && !slices.Equal(remoteCheckpoint.History, c.remoteHistory) {
		err = errCheckpointChanged
	}
	return remoteCheckpoint.Revision, err
}

// saveCheckpoints records that every change up to sequence is durable on the target, except failures.
func (c *checkpointer) saveCheckpoints(ctx context.Context, sequence string, failures []Failure) error {
	if c.disabled {
		return nil
	}
	revision, err := c.verifyRemote(ctx)
	if err != nil {
		return err
	}
	c.counter++
	history := append([]position{{c.sessionID, c.counter, sequence}}, c.previous...)
	history = history[:min(len(history), maxHistoryLength)]
	if err := c.writeRemoteLocal(ctx, c.checkpointID, checkpoint{Revision: revision, History: history}); err != nil || c.disabled {
		return err
	}
	if instanceID, err := c.readInstanceID(ctx); err != nil || instanceID != c.instanceID {
		return cmp.Or(err, errCheckpointChanged)
	}
	c.remoteHistory = history
	body, err := json.Marshal(checkpoint{History: history, InstanceID: c.instanceID, Failures: failures})
	if err != nil {
		return err
	}
	return c.Local.PutLocal(c.checkpointID, body, c.counter)
}
