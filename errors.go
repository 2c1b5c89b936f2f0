package coppice

import (
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// Errors that callers can test for with [errors.Is].
var (
	// ErrNotFound reports a document, revision or attachment that is absent or deleted.
	ErrNotFound = store.ErrNotFound
	// ErrConflict reports a write based on a revision that is not current. Read again and retry.
	ErrConflict = store.ErrConflict
	// ErrInvalid reports a malformed name, id, revision, body or link, or one past a size limit.
	ErrInvalid = store.ErrInvalidArgument
	// ErrNotReady reports an answer that could be wrong, because the linked database is new, old or
	// repaired and has not caught up. Creating a document never fails with it. See [DB.WaitUntilReady].
	ErrNotReady = node.ErrNotReady
	// ErrNoLink reports a sync before any [DB.SetLink].
	ErrNoLink = node.ErrNoLink
	// ErrOffline reports a sync while [DB.SetOnline] is false.
	ErrOffline = node.ErrOffline
	// ErrIncomplete reports a sync that left documents or channels outstanding. [DB.Status] names them.
	ErrIncomplete = node.ErrIncomplete
	// ErrNotReplicated reports that two hubs are not known to hold a document. See [DB.WaitUntilReplicated].
	ErrNotReplicated = node.ErrNotReplicated
	// ErrUnauthorized reports a sync whose credential a server has rejected. Local edits are kept for the next one.
	ErrUnauthorized = auth.ErrUnauthorized
	// ErrRevoked and ErrExpired are the cases of [ErrUnauthorized] in which the device must be enrolled again.
	ErrRevoked, ErrExpired = auth.ErrRevoked, auth.ErrExpired
	// ErrNotDownloaded reports an attachment that [Link.OnDemand] has left on the servers, and that
	// cannot be downloaded now. The error also wraps the cause, such as [ErrOffline].
	ErrNotDownloaded = store.ErrNotDownloaded
	// ErrAttachmentsPaused is the cause of [ErrNotDownloaded] after [DB.SetAttachmentsPaused].
	ErrAttachmentsPaused = node.ErrAttachmentsPaused
	// ErrDiskFull reports a write refused for lack of space. Reads still work.
	ErrDiskFull = store.ErrDiskFull
	// ErrUnavailable reports an I/O failure. The write may or may not be stored. The database
	// recovers by itself, so the operation can be retried.
	ErrUnavailable = store.ErrUnavailable
	// ErrCorruption reports stored data that fails its checksum. A sync repairs it from a server.
	ErrCorruption = store.ErrCorruption
	// ErrClosed reports use of a closed [DB].
	ErrClosed = store.ErrClosed
)

func wrapInvalid(cause error) error { return fmt.Errorf("%w: %w", ErrInvalid, cause) }

// wrapDocumentError returns nil if err is nil. Every kind of invalid input becomes ErrInvalid.
func wrapDocumentError(operation, id string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, store.ErrLimitExceeded) || errors.Is(err, blob.ErrTooLarge) ||
		errors.Is(err, edit.ErrValidationFunction) || errors.As(err, new(*document.Error)) {
		err = wrapInvalid(err)
	}
	return fmt.Errorf("%s document %q: %w", operation, id, err)
}
