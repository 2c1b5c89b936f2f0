package kv

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The classes of storage errors. Package store exports and documents them.
var (
	ErrClosed      = errors.New("store is closed")
	ErrDiskFull    = errors.New("disk is full")
	ErrUnavailable = errors.New("storage is unavailable")
	ErrCorruption  = errors.New("stored data is corrupt")
	ErrInUse       = errors.New("the data directory is in use by another process, or already open in this one")

	ErrInvalidArgument   = errors.New("invalid argument")
	ErrUnsupportedFormat = errors.New("unsupported storage format")
	ErrNoObjectStorage   = fmt.Errorf("%w: the configuration has no object_storage section", ErrInvalidArgument)
)

// ClassifyError wraps an error from Pebble or the file system in the matching sentinel.
func ClassifyError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrCorruption), errors.Is(err, ErrDiskFull), errors.Is(err, ErrUnavailable):
		return err
	case pebble.IsCorruptionError(err):
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	case errors.Is(err, ErrSystemDiskFull), errors.Is(err, ErrSystemQuotaExceeded):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	default:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
}
