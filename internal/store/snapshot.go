package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// SnapshotTimeout bounds how long a retained Document or a response keeps compaction from freeing overwritten keys.
const SnapshotTimeout = 30 * time.Minute

// Retain returns a copy of d that outlives the callback, holds no lock and is unaffected by later
// writes. Its attachments stay on disk until release, which is idempotent. After SnapshotTimeout,
// LoadLeaf returns ErrConflict for a leaf of a wide document that has been superseded.
func (d *Document) Retain() (retained *Document, release func(), err error) {
	retained = &Document{ID: d.ID, Sequence: d.Sequence, State: d.State, database: d.database}
	closeSnapshot := func() {}
	if d.reader != nil {
		// The callback holds the document's lock, so the snapshot has every body of the state.
		ctx, cancel := context.WithTimeout(context.Background(), SnapshotTimeout)
		if retained.snapshot, err = d.database.openBodySnapshot(ctx); err != nil {
			cancel()
			return nil, nil, err
		}
		closeSnapshot = cancel
		retained.State = d.State.Clone()
	}
	unpin := d.PinAttachments(retained.State.Leaves()...)
	return retained, func() {
		closeSnapshot()
		unpin()
	}, nil
}

// PinAttachments keeps a compaction from freeing the blobs of leaves until unpin, which is idempotent.
func (d *Document) PinAttachments(leaves ...*revtree.Leaf) (unpin func()) {
	releases := make(map[[32]byte]func())
	for _, leaf := range leaves {
		for _, attachment := range leaf.Attachments {
			if releases[attachment.SHA256] != nil {
				continue
			}
			if _, release, isPresent := d.database.blobs.Pin(attachment.SHA256); isPresent {
				releases[attachment.SHA256] = release
			}
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// A bodySnapshot reads the bodies of a retained wide document, or the pages of a query.
type bodySnapshot struct {
	database *Database
	mutex    sync.Mutex
	// source is nil once the snapshot is closed.
	source *kv.Snapshot
}

// openBodySnapshot returns a snapshot that closes with ctx or with d.
func (d *Database) openBodySnapshot(ctx context.Context) (*bodySnapshot, error) {
	if err := d.acquire(); err != nil {
		return nil, err
	}
	s := &bodySnapshot{database: d, source: d.engine.NewSnapshot()}
	go func() {
		defer d.engine.Release()
		select {
		case <-ctx.Done():
		case <-d.closed.Done():
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.source.Close()
		s.source = nil
	}()
	return s, nil
}

// loadBody reads from the snapshot or, once that is closed, from the current document.
func (s *bodySnapshot) loadBody(id string, leaf *revtree.Leaf) (body []byte, err error) {
	d := s.database
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.source == nil {
		return d.loadCurrentBody(id, leaf.ID)
	}
	err = d.read(func(r *reader) (err error) {
		if r.pointers, err = s.source.NewIterator(); err != nil {
			return err
		}
		body, err = r.loadBody(id, leaf)
		return d.noteReadError(id, err)
	})
	return body, err
}

func (d *Database) loadCurrentBody(id string, revision revtree.RevisionID) (body []byte, err error) {
	err = d.WithAccess(Access{ReadAll: true}).ReadBodies(id, []revtree.RevisionID{revision}, func(_ revtree.RevisionID, current []byte) bool {
		body = current
		return false
	})
	if err == nil && body == nil {
		err = fmt.Errorf("%w: revision %s was superseded, and its snapshot timed out after %v", ErrConflict, revision, SnapshotTimeout)
	}
	return body, err
}
