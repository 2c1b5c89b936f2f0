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
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	maxHistoryLength = 50
	startSequence    = "0"
)

var errCheckpointChanged = errors.New("the remote checkpoint changed during the session: the database was restored or recreated, or the same replication runs twice")

// cursor is a point in the source's feed.
type cursor struct {
	Sequence string `json:"recorded_seq"`
	// SecondSequence belongs to the second reader of a remote feed; see puller.readPage.
	SecondSequence string `json:"second_seq"`
}

func newCursor(sequence string) cursor { return cursor{sequence, sequence} }

// position is the latest checkpoint of one session. Counter orders the checkpoints of a session,
// because CouchDB's sequences cannot be compared.
type position struct {
	SessionID   string `json:"session_id"`
	Counter     uint64 `json:"counter"`
	Cursor      cursor `json:"cursor"`
	HasFailures bool   `json:"has_failures,omitzero"`
}

// localCheckpoint is the _local document of a replication in the local database.
type localCheckpoint struct {
	// IncarnationID is that of the local database. A checkpoint of another one may be ahead of the data.
	IncarnationID uint64 `json:"incarnation_id,string"`
	// History has one position per session, newest first.
	History []position `json:"history"`
	// Failures belongs to History[0].
	Failures []Failure `json:"failures,omitempty"`
}

// remoteCheckpoint is one of the two _local documents of a replication in the remote database.
type remoteCheckpoint struct {
	Revision string `json:"_rev,omitempty"`
	// Nonce is unique to one write.
	Nonce   string     `json:"nonce"`
	History []position `json:"history"`
	// SessionID and LastSequence give the document the shape of a stock replication log, which a Coppice
	// database hides once it has lost changes.
	SessionID    string `json:"session_id"`
	LastSequence int    `json:"last_seq"`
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
//
// The remote database can be rolled back between any two requests, and a _local write has no
// precondition. So the session writes two remote documents alternately, and after each write
// verifies the other one. A write that follows a rollback thus reaches only one of them, and a
// position counts only if both, and the local document, have reached it.
type checkpointer struct {
	*replication
	// incarnationID is that of the local database at the start of the session.
	incarnationID uint64
	sessionID     string
	counter       uint64
	// previous is the shared history at the start of the session.
	previous []position

	// mutex serializes the requests for the remote documents, and guards the fields below.
	mutex   sync.Mutex
	history []position
	// stored is what the remote documents held when last read or written.
	stored      [2]remoteCheckpoint
	latestIndex int
	// writeError ends all writes of the session.
	writeError error
	// disabled is set once a source has refused a checkpoint.
	disabled bool
}

// loadCheckpoints starts a session. It returns the cursor to resume from and the revisions to retry.
func (r *replication) loadCheckpoints(ctx context.Context) (c *checkpointer, start cursor, failures []Failure, err error) {
	var local localCheckpoint
	body, _, err := r.Local.GetLocal(r.checkpointID)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, start, nil, err
	}
	incarnationID := r.Local.Database().IncarnationID()
	if json.Unmarshal(body, &local) != nil || local.IncarnationID != incarnationID {
		local = localCheckpoint{} // absent, invalid or overwritten by a client: starting over is always safe
	}
	c = &checkpointer{replication: r, incarnationID: incarnationID, sessionID: rand.Text(), latestIndex: 1}
	if c.stored[0], err = c.readRemoteCheckpoint(ctx, 0); err != nil || c.stored[0].Nonce == "" {
		err = cmp.Or(r.remote.verifyExists(ctx, r.Push && r.CreateTarget), err)
	}
	if err == nil {
		c.stored[1], err = c.readRemoteCheckpoint(ctx, 1)
	}
	if err != nil {
		return nil, start, nil, err
	}
	shared := findSharedHistory(findSharedHistory(local.History, c.stored[0].History), c.stored[1].History)
	// The failures of earlier sessions are no longer listed, and a rollback may have undone their retries.
	c.previous = slices.DeleteFunc(shared, func(p position) bool { return p.HasFailures && p.SessionID != local.History[0].SessionID })
	c.history = c.previous
	if len(c.previous) == 0 {
		return c, newCursor(startSequence), nil, nil
	}
	return c, c.previous[0].Cursor, local.Failures, nil
}

func (r *replication) formatCheckpointPath(index int) string {
	return "/_local/" + r.checkpointID + "-" + strconv.Itoa(index)
}

// readRemoteCheckpoint returns the zero value if the document is absent, or a source denies it.
func (c *checkpointer) readRemoteCheckpoint(ctx context.Context, index int) (stored remoteCheckpoint, err error) {
	err = c.remote.exchangeJSON(ctx, request{method: http.MethodGet, path: c.formatCheckpointPath(index)}, nil, &stored)
	if remote.GetStatusCode(err) == http.StatusNotFound || c.disableIfDenied(err) {
		err = nil
	}
	return stored, err
}

// disableIfDenied reports whether err is a source's denial of a checkpoint. The session then writes none,
// because a local checkpoint alone could not reveal a rollback of the source.
func (c *checkpointer) disableIfDenied(err error) bool {
	if c.Push || !isDenial(err) {
		return false
	}
	if !c.disabled {
		c.Logger.Warn("the source refuses checkpoints, so every session reads its whole feed", "error", err)
	}
	c.disabled = true
	return true
}

func (c *checkpointer) isDisabled() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.disabled
}

// verifyRemote fails if the remote database was rolled back to before the latest write.
func (c *checkpointer) verifyRemote(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.verifyRemoteLocked(ctx)
}

func (c *checkpointer) verifyRemoteLocked(ctx context.Context) error {
	actual, err := c.readRemoteCheckpoint(ctx, c.latestIndex)
	if err == nil && actual.Nonce != c.stored[c.latestIndex].Nonce {
		return errCheckpointChanged
	}
	return err
}

// writeBarrier makes every later rollback to before this call detectable. In a push, it fails without a quorum.
// A rollback that stays
// between two barriers is not, so a direction must confirm each response after the next barrier.
func (c *checkpointer) writeBarrier(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeBarrierLocked(ctx)
}

func (c *checkpointer) writeBarrierLocked(ctx context.Context) error {
	if c.writeError == nil && !c.disabled {
		c.writeError = c.writeNextCheckpoint(ctx)
	}
	return c.writeError
}

func (c *checkpointer) writeNextCheckpoint(ctx context.Context) error {
	index := 1 - c.latestIndex
	next := remoteCheckpoint{Revision: c.stored[index].Revision, Nonce: rand.Text(), History: c.history, SessionID: c.sessionID}
	var response struct {
		Revision string `json:"rev"`
	}
	err := c.remote.exchangeJSON(ctx, request{method: http.MethodPut, path: c.formatCheckpointPath(index), needsQuorum: c.Push}, next, &response)
	if c.disableIfDenied(err) {
		return c.verifyRemoteLocked(ctx)
	}
	if err == nil {
		err = c.verifyRemoteLocked(ctx)
	}
	if err == nil {
		next.Revision = response.Revision
		c.stored[index], c.latestIndex = next, index
	}
	return err
}

// saveCheckpoints records that every change up to through is durable on the target, except failures.
func (c *checkpointer) saveCheckpoints(ctx context.Context, through cursor, failures []Failure) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counter++
	c.history = append([]position{{c.sessionID, c.counter, through, len(failures) > 0}}, c.previous...)
	c.history = c.history[:min(len(c.history), maxHistoryLength)]
	for range c.stored {
		if err := c.writeBarrierLocked(ctx); err != nil || c.disabled {
			return err
		}
	}
	body, err := json.Marshal(localCheckpoint{IncarnationID: c.incarnationID, History: c.history, Failures: failures})
	if err != nil {
		return err
	}
	return c.Local.PutLocal(c.checkpointID, body, c.counter)
}
