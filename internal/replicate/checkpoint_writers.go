package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A server's side of a session may store its last checkpoint after the client has opened the next session. That write
// must not replace a later checkpoint: the client would offer its changes again, also one that the server has discarded.

// finalCheckpointTimeout bounds the wait for the last checkpoints of cancelled sessions.
const finalCheckpointTimeout = time.Second

var errCheckpointSuperseded = errors.New("a later session has stored its checkpoint")

type checkpointWriterKey struct {
	database    *store.Database
	metadataKey string
}

// checkpointWriter is a session that may store the checkpoint of key.
type checkpointWriter struct {
	key checkpointWriterKey
	ctx context.Context
	// removed is closed after the last write.
	removed chan struct{}
	// isSuperseded forbids further writes.
	isSuperseded atomic.Bool
	// predecessors lists the writers that have exceeded finalCheckpointTimeout. They may write until this one does.
	predecessors []*checkpointWriter
}

// beginWrite precedes each write. w may be nil.
func (w *checkpointWriter) beginWrite() error {
	if w == nil {
		return nil
	}
	if w.isSuperseded.Load() {
		return errCheckpointSuperseded
	}
	for _, predecessor := range w.predecessors {
		predecessor.isSuperseded.Store(true)
	}
	w.predecessors = nil
	return nil
}

// checkpointWriters holds the writers of all sessions that an Engine serves.
type checkpointWriters struct {
	mutex sync.Mutex
	byKey map[checkpointWriterKey][]*checkpointWriter
}

// addWriter returns once each writer of key with a cancelled context is removed, or after the timeout. ctx is that of the session.
// The caller must pass the result to removeWriter, also with an error.
func (w *checkpointWriters) addWriter(ctx context.Context, key checkpointWriterKey) (*checkpointWriter, error) {
	writer := &checkpointWriter{key: key, ctx: ctx, removed: make(chan struct{})}
	w.mutex.Lock()
	cancelled := slices.DeleteFunc(slices.Clone(w.byKey[key]), func(other *checkpointWriter) bool { return other.ctx.Err() == nil })
	w.byKey[key] = append(w.byKey[key], writer)
	w.mutex.Unlock()
	deadline := time.Now().Add(finalCheckpointTimeout)
	for _, other := range cancelled {
		select {
		case <-other.removed:
		case <-ctx.Done():
		case <-time.After(time.Until(deadline)):
			writer.predecessors = append(writer.predecessors, other)
		}
	}
	return writer, context.Cause(ctx)
}

// removeWriter follows the last write of writer, which may be nil.
func (w *checkpointWriters) removeWriter(writer *checkpointWriter) {
	if writer == nil {
		return
	}
	close(writer.removed)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byKey[writer.key] = slices.DeleteFunc(w.byKey[writer.key], func(other *checkpointWriter) bool { return other == writer })
	if len(w.byKey[writer.key]) == 0 {
		delete(w.byKey, writer.key)
	}
}

// registerWriter precedes load. A client needs no writer, because it awaits the end of each session.
func (c *checkpointer) registerWriter(ctx context.Context) (err error) {
	if !c.isClient {
		key := checkpointWriterKey{c.database, formatKey(c.newCheckpoint().prefix, c.peer.GetCurrentEpochID())}
		c.writer, err = c.engine.checkpointWriters.addWriter(ctx, key)
	}
	return err
}
