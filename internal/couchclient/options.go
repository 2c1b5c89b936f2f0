// Package couchclient runs CouchDB's replication protocol between a local database and a
// CouchDB-compatible server, in either direction.
//
// A session reads the source's change feed page by page, copies several pages concurrently, and
// records a checkpoint on both sides for the longest prefix of pages that is durable on the target.
package couchclient

import (
	"errors"
	"log/slog"
	"net/http"

	"github.com/portmere/coppice/internal/store"
)

// ErrInvalidOptions reports a malformed URL or filter.
var ErrInvalidOptions = errors.New("invalid replication options")

// Options describes one replication.
type Options struct {
	// Local is the local database. LocalID identifies it stably, and is part of the checkpoint id.
	Local   *store.Handle
	LocalID string
	// RemoteURL is the URL of the remote database. Its userinfo is sent as Basic authentication.
	RemoteURL string
	// Headers are added to every request.
	Headers http.Header
	// Client defaults to a private client. Redirects are never followed.
	Client *http.Client
	// Locks is shared by the replications of Local that may overlap. It defaults to a private one.
	Locks *SessionLocks
	// Push makes the remote database the target. Otherwise it is the source.
	Push bool
	// Continuous follows the feed, and reconnects after errors, until the context ends.
	Continuous bool
	// CreateTarget creates a missing remote target.
	CreateTarget bool
	// A revision is copied only if it passes every filter that is set. An empty, non-nil DocumentIDs passes none.
	Channels, DocumentIDs []string
	Selector              []byte
	// OnProgress is called after each page and each error, never concurrently.
	OnProgress func(Statistics)
	Logger     *slog.Logger
}

// Statistics counts revisions since Replicate was called.
type Statistics struct {
	DocumentsRead, DocumentsWritten, WriteFailures int64
	// LastSequence is the source sequence up to which every change is copied or listed in Failures.
	LastSequence string
	// PendingCount is the number of changes after LastSequence in a pull, or nil if the source has not told it.
	PendingCount *int64
	// Failures lists up to 1,000 revisions that were refused. Every later session retries them.
	Failures []Failure
	// LastError is the error that ended the previous session, until the next one makes progress.
	LastError string
}

// Failure names a revision that the target refused or that the source could not supply.
type Failure struct {
	ID       string `json:"id"`
	Revision string `json:"rev"`
	Reason   string `json:"reason"`
	// isDiskFull tells that the local disk refused the revision. It is not stored: every session retries first.
	isDiskFull bool
}
