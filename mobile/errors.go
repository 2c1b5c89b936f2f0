package mobile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/portmere/coppice"
)

// The results of GetErrorCode. Most stand for the error of package coppice with the same name.
const (
	CodeNotFound      = "not_found"
	CodeConflict      = "conflict"
	CodeInvalid       = "invalid"
	CodeNotReady      = "not_ready"
	CodeNoLink        = "no_link"
	CodeOffline       = "offline"
	CodeIncomplete    = "incomplete"
	CodeNotReplicated = "not_replicated"
	CodeNotDownloaded = "not_downloaded"
	CodeRevoked       = "revoked"
	CodeExpired       = "expired"
	CodeUnauthorized  = "unauthorized"
	CodeDiskFull      = "disk_full"
	CodeUnavailable   = "unavailable"
	CodeCorruption    = "corruption"
	CodeInUse         = "in_use"
	CodeClosed        = "closed"
	CodeCancelled     = "cancelled"
	// CodeFile is a failure to open or create a file that the caller has named.
	CodeFile = "file"
	// CodeOther is any other failure, such as a server that cannot be reached.
	CodeOther = "other"
)

// errorCodes lists an error before those that it wraps.
var errorCodes = []struct {
	cause error
	code  string
}{
	{context.Canceled, CodeCancelled}, {coppice.ErrClosed, CodeClosed}, {coppice.ErrInUse, CodeInUse},
	{coppice.ErrRevoked, CodeRevoked}, {coppice.ErrExpired, CodeExpired}, {coppice.ErrUnauthorized, CodeUnauthorized},
	{coppice.ErrDiskFull, CodeDiskFull}, {coppice.ErrCorruption, CodeCorruption}, {coppice.ErrUnavailable, CodeUnavailable},
	{coppice.ErrNotReplicated, CodeNotReplicated}, {coppice.ErrIncomplete, CodeIncomplete}, {coppice.ErrNotDownloaded, CodeNotDownloaded},
	{coppice.ErrNotReady, CodeNotReady}, {coppice.ErrNoLink, CodeNoLink}, {coppice.ErrOffline, CodeOffline},
	{coppice.ErrNotFound, CodeNotFound}, {coppice.ErrConflict, CodeConflict}, {coppice.ErrInvalid, CodeInvalid},
}

// GetErrorCode returns the kind of an error or exception that this package has raised, or "" for nil.
func GetErrorCode(err error) string {
	if err == nil {
		return ""
	}
	for _, mapping := range errorCodes {
		if errors.Is(err, mapping.cause) {
			return mapping.code
		}
	}
	if errors.As(err, new(*fs.PathError)) {
		return CodeFile
	}
	return CodeOther
}

// getItem returns an error, because a panic would end the app.
func getItem[T any](items []T, index int) (item T, err error) {
	if index < 0 || index >= len(items) {
		return item, fmt.Errorf("%w: index %d in a list of %d items", coppice.ErrInvalid, index, len(items))
	}
	return items[index], nil
}

func newNilError(parameter string) error {
	return fmt.Errorf("%w: %s is nil", coppice.ErrInvalid, parameter)
}
