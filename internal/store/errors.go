package store

import (
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// Errors returned by the store. They may be wrapped; test with errors.Is.
var (
	// ErrNotFound reports a document that is absent, dropped or outside the read grants.
	ErrNotFound = errors.New("document not found")
	// ErrConflict reports a write whose parent is not a current leaf.
	ErrConflict = revtree.ErrConflict
	// ErrUnseenDeletion is the ErrConflict of a resolution whose author has not seen a deletion.
	ErrUnseenDeletion = fmt.Errorf("%w: the document has a delete conflict", ErrConflict)
	// ErrForbidden reports an operation outside the grants of the Handle.
	ErrForbidden = errors.New("forbidden")
	// ErrDiscardedUpstream reports a document that this node holds and its upstream has discarded.
	ErrDiscardedUpstream = errors.New("the upstream has discarded this document, which its own upstream refused")
	// ErrDatabaseNotFound reports a database that does not exist or was deleted.
	ErrDatabaseNotFound = errors.New("database does not exist")
	// ErrDatabaseExists reports a database name that is already in use.
	ErrDatabaseExists = errors.New("database already exists")
	// ErrIllegalDatabaseName reports a name that breaks CouchDB's naming rules.
	ErrIllegalDatabaseName = errors.New("illegal database name")
	// ErrInvalidArgument reports a malformed id, channel, path or setting.
	ErrInvalidArgument = kv.ErrInvalidArgument
	// ErrClosed reports use of a closed Store.
	ErrClosed = kv.ErrClosed
	// ErrDiskFull reports a write refused for lack of disk space.
	ErrDiskFull = kv.ErrDiskFull
	// ErrUnavailable reports an I/O failure. A write that returns it may or may not have been stored.
	// The store reopens in the background; retry with a new Database from Store.Database.
	ErrUnavailable = kv.ErrUnavailable
	// ErrStalled is the ErrUnavailable of a disk that has not answered for StallTimeout.
	ErrStalled = kv.ErrStalled
	// ErrCorruption reports stored data that fails a checksum or cannot be decoded.
	ErrCorruption = kv.ErrCorruption
	// ErrInUse reports a data directory that is already open.
	ErrInUse = kv.ErrInUse
	// ErrLimitExceeded reports input beyond a documented limit.
	ErrLimitExceeded = revtree.ErrLimitExceeded
	// ErrMissingAttachment reports an attachment stub or digest with no stored content.
	ErrMissingAttachment = errors.New("attachment is missing")
	// ErrUnsupportedFormat reports a data directory or backup with an unknown format version.
	ErrUnsupportedFormat = kv.ErrUnsupportedFormat
)

// StallTimeout is how long a file operation may take before the store fails with ErrStalled.
const StallTimeout = kv.StallTimeout
