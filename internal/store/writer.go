package store

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/revtree"
)

// maxWriterOverrides bounds the memory of writerIDs. Beyond it, the database's id is replaced.
const maxWriterOverrides = 1 << 14

// writerIDs holds the ids that tag local edits. They are never stored, and must be read under the document's lock.
type writerIDs struct {
	generateID func() uint64
	current    atomic.Uint64
	// overrides has an id of its own for each document that has lost a counter of the previous one.
	overrides    map[string]revtree.WriterID
	hasOverrides atomic.Bool
	mutex        sync.RWMutex
}

func (w *writerIDs) getWriter(id string) revtree.WriterID {
	if w.hasOverrides.Load() {
		w.mutex.RLock()
		defer w.mutex.RUnlock()
		if writer, found := w.overrides[id]; found {
			return writer
		}
	}
	return revtree.WriterID(w.current.Load())
}

// replaceWriter draws a new id for every document.
func (w *writerIDs) replaceWriter() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.current.Store(w.generateID())
	w.overrides = nil
	w.hasOverrides.Store(false)
}

// retireWriter precedes the deletion of the state of id, whose version vector is versionVector. An id that has
// edited the state must never edit that document again: its next counter would repeat or cover a deleted one.
func (w *writerIDs) retireWriter(id string, versionVector revtree.VersionVector) {
	if versionVector.Counter(w.getWriter(id)) > 0 && !w.addOverride(id, revtree.WriterID(w.generateID())) {
		w.replaceWriter()
	}
}

func (w *writerIDs) addOverride(id string, writer revtree.WriterID) (isAdded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.overrides) >= maxWriterOverrides {
		return false
	}
	if w.overrides == nil {
		w.overrides = make(map[string]revtree.WriterID)
	}
	w.overrides[strings.Clone(id)] = writer
	w.hasOverrides.Store(true)
	return true
}
