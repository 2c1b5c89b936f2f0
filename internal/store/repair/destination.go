// Package repair rebuilds an engine from the readable parts of its damaged files, and a wide document from its readable leaves.
// Package store finds the damage, implements the interfaces in this file, and installs the result. docs/recovery.md has the guarantees.
package repair

import (
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Catalog is the copy of the list of databases that is stored outside the engine. It is zero if that is lost.
type Catalog struct {
	NextKeyspace layout.Keyspace
	Names        map[layout.Keyspace]string
}

func (c *Catalog) isDeleted(space layout.Keyspace) bool {
	_, isListed := c.Names[space]
	return !isListed && space != layout.Catalog && space < c.NextKeyspace
}

// Settings are those that a database had before the rebuild. Name is empty if they are lost.
type Settings struct {
	Name             string
	NeedsRecovery    bool
	DamageScope      *DamageScope
	RecoverySequence *uint64
}

// A Destination is the store around the new engine. It reads what the loader of Rebuild has flushed.
type Destination interface {
	// CheckOpen fails once the store is closing.
	CheckOpen() error
	CheckFormat() error
	// GenerateID returns 64 random bits, never all zero.
	GenerateID() uint64
	ScanCatalog(visit func(name string, space layout.Keyspace) error) error
	FindUnusedKeyspace() (layout.Keyspace, error)
	ReadSettings(space layout.Keyspace) (Settings, error)
	OpenDatabase(name string, space layout.Keyspace) (Database, error)
}

// A Database is one of a Destination. Its writes go to the batch of the loader.
type Database interface {
	GetKeyspace() layout.Keyspace
	// GetLastSequence returns that of the salvaged counters.
	GetLastSequence() uint64
	Read(use func(Reader) error) error
	// ReplaceDocument stores record, whose header is next, and its derived keys in place of those of previous.
	ReplaceDocument(id string, previous, next *layout.Header, record []byte)

	// RetainsAttachments reports whether on-demand nodes may return a lost document without its attachments.
	RetainsAttachments() bool
	// RecordRollback makes RetainsAttachments true for a server, whose record of such nodes may be lost.
	RecordRollback()
	IsBlobAbsent(sha [32]byte) bool
	// ScanReferenceLog visits the references that are copied outside the engine, with the Sequence and the Channels of their state.
	ScanReferenceLog(visit func(sha [32]byte, id string, header layout.Header) error) error

	// RestoreRefetchRequests follows the last ReplaceDocument.
	RestoreRefetchRequests() error
	// RestoreCodebooks and RestoreRedundantMetadata rewrite keys from their copies in files.
	RestoreCodebooks() error
	RestoreRedundantMetadata()
	// BeginRecovery starts an epoch log after lastSequence, deletes the checkpoints and sets NeedsRecovery.
	BeginRecovery(scope *DamageScope, recoverySequence, lastSequence uint64)
}

// A Reader reads one snapshot of a database.
type Reader interface {
	layout.Reader
	// ReadWideBody returns a verified body that is valid until the next record or body is read.
	ReadWideBody(id string, revision revtree.RevisionID) ([]byte, error)
	// MigrateRouting gives state the routing of its record h, if it has none.
	MigrateRouting(id string, state *revtree.State, h *layout.Header)
}
