package queries

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// MaxIndexCount limits the indexes that a database stores. Queries on further ones read every document.
const MaxIndexCount = 64

// Indexes holds the JSON indexes of a database. Every commit keeps the entries of its documents
// exact in each stored index, with an Update, and the builder adds those of the other documents.
type Indexes struct {
	database Database
	space    layout.Keyspace
	// lock is a read-write lock for stored: a transaction takes one unit, and the builder takes all.
	lock   *semaphore.Weighted
	stored []storedIndex
	// requestCount is not 0 while the goroutine of the builder runs.
	requestCount atomic.Int64
}

// LoadIndexes reads the state of the stored indexes. It starts no build.
func LoadIndexes(database Database) (*Indexes, error) {
	x := &Indexes{database: database, lock: semaphore.NewWeighted(math.MaxInt32)}
	return x, database.Read(func(r Reader) (err error) {
		x.space = r.GetKeyspace()
		x.stored, _, err = readStoredIndexes(r)
		return err
	})
}

// LockShared keeps the stored indexes as they are until unlock.
func (x *Indexes) LockShared() (unlock func()) { return x.acquire(1) }

// Lock also excludes the holders of LockShared.
func (x *Indexes) Lock() (unlock func()) { return x.acquire(math.MaxInt32) }

func (x *Indexes) acquire(weight int64) (unlock func()) {
	_ = x.lock.Acquire(context.Background(), weight) // fails only with its context
	return func() { x.lock.Release(weight) }
}

// An Update replaces the entries of the documents of one transaction, which holds Indexes.LockShared.
type Update struct {
	Indexes *Indexes
	Reader  Reader
	Batch   kv.Batch
	// HasObsoleteEntries tells the caller to request a build after the commit.
	HasObsoleteEntries bool

	previousJSON, nextJSON, key []byte
}

// A Change is a modification of one document.
type Change struct {
	ID             string
	Previous, Next *layout.Header
	PreviousWinner *revtree.Leaf
	NextState      *revtree.State
	// LoadError is set if the previous state is unreadable.
	LoadError error
}

// AddChange adds the entries that differ to the batch. It needs the bodies of the next state.
func (u *Update) AddChange(c Change) error {
	x := u.Indexes
	if len(x.stored) == 0 {
		return nil
	}
	previousError := c.LoadError
	if u.previousJSON = u.previousJSON[:0]; previousError == nil && c.Previous.Exists() {
		u.previousJSON, previousError = appendWinnerJSON(u.Reader, u.previousJSON, c.ID, c.Previous, c.PreviousWinner)
	}
	if errors.Is(previousError, kv.ErrCorruption) {
		// The old entries are unknown. A query verifies each entry, so they only take space until the rebuild.
		MarkObsolete(u.Batch, x.space)
		u.HasObsoleteEntries, u.previousJSON = true, nil
	} else if previousError != nil {
		return previousError
	}
	var err error
	if u.nextJSON, err = appendWinnerJSON(u.Reader, u.nextJSON[:0], c.ID, c.Next, c.NextState.Winner()); err != nil {
		return u.Reader.NoteReadError(c.ID, err)
	}
	for _, stored := range x.stored {
		previous, next := stored.FindValues(u.previousJSON), stored.FindValues(u.nextJSON)
		if stored.isComplete() && previous.Equal(next) && slices.Equal(c.Previous.Channels, c.Next.Channels) {
			continue
		}
		if previous != nil {
			u.key = appendIndexKey(u.key[:0], x.space, stored.Definition, previous, c.ID)
			u.Batch.Delete(u.key)
		}
		if next != nil {
			u.key = appendIndexKey(u.key[:0], x.space, stored.Definition, next, c.ID)
			u.Batch.Set(u.key, appendIndexValue(nil, c.ID, c.Next))
		}
	}
	return nil
}
