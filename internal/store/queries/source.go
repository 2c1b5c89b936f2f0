// Package queries runs selector queries and counts on a snapshot, and builds, updates and checks the entries of JSON indexes.
// Package store supplies the snapshots, the grants and the commits, through the interfaces in this file.
package queries

import (
	"context"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Reader reads one snapshot of a database.
type Reader interface {
	layout.Reader
	// ExpandRecord replaces a compressed payload with a plain one, which is valid until its next call.
	ExpandRecord(*layout.Record) error
	// NoteReadError reports err if it is corruption of the document id, and returns it.
	NoteReadError(id string, err error) error
	// Clone returns a reader of the same snapshot for another goroutine, which must Close it.
	Clone() (Reader, error)
	Close()
}

// A Source is a database under the grants of one caller.
type Source interface {
	// CheckOpen fails once the database is closed.
	CheckOpen() error
	// CheckListing fails if a list of documents may be incomplete.
	CheckListing() error
	// CheckCurrent fails if the state of id that was stored at sequence may be out of date.
	CheckCurrent(id string, sequence uint64) error
	CanRead(*layout.Header) bool
	// ListGrantedChannels returns the feed channels that cover every readable document.
	ListGrantedChannels() ([]string, error)
	// CountDocuments ignores the grants.
	CountDocuments() (liveCount, deletedCount uint64)
	// OpenSnapshot returns a snapshot that closes with ctx or with the database.
	OpenSnapshot(ctx context.Context) (Snapshot, error)
	// ReadDurably is Snapshot.Read on a snapshot that lasts for one call.
	ReadDurably(use func(Reader) error) error
}

// A Snapshot serves all pages of a Cursor.
type Snapshot interface {
	// Read runs use, and then waits until the readable changes in the snapshot are durable.
	Read(ctx context.Context, use func(Reader) error) error
}

// CursorOptions describe a Source.
type CursorOptions struct {
	// ReadChannels is nil if every channel is granted.
	ReadChannels layout.ChannelSet
	// MayBeStale is set if Source.CheckCurrent may refuse a stored document.
	MayBeStale bool
	// MaxCandidateBytes bounds the memory of a sweep.
	MaxCandidateBytes int
}

// A Database is what Indexes needs to build entries in the background.
type Database interface {
	Read(use func(Reader) error) error
	// ListIndexes returns the definitions that the stored indexes must follow.
	ListIndexes() ([]index.Named, error)
	// GetAppliedSequence returns a sequence that every later Read includes.
	GetAppliedSequence() uint64
	// CheckWritable fails if the disk has no space for documents.
	CheckWritable() error
	// CommitKeys applies the batch of fill, which runs under the commit lock.
	CommitKeys(commit kv.Commit, fill func(kv.Batch)) error
	LogFailure(message string, err error)
	Closed() <-chan struct{}
}
