package store

import (
	"crypto/rand"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Profile selects the memory and concurrency budget of a Store.
type Profile int

// The profiles, from largest to smallest.
const (
	ProfileServer Profile = iota
	ProfileDepot
	ProfileTablet
)

// Options configures Open, Restore and Check. Only Directory is required.
type Options struct {
	Directory string
	Profile   Profile
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Random supplies writer ids, epoch ids and the UUID. It defaults to crypto/rand.
	// It must never repeat its output, including across restarts.
	Random io.Reader
	// Logger receives all log output, Pebble's included. Nil discards it.
	Logger *slog.Logger
	// CacheBytes is the block cache size. Zero selects the profile's default.
	CacheBytes int64
	// FingerprintBytes is the per-database budget for fingerprints of pruned revision ids.
	// Zero selects the profile's default, and a negative value disables fingerprints.
	FingerprintBytes int64
	// CodebookSampleCount is the number of documents from which an audience's bodies are stored
	// compressed. Zero selects the profile's default.
	CodebookSampleCount int
	// ObserveFsync, if set, receives the duration of each group commit.
	ObserveFsync func(time.Duration)
}

func (o Options) withDefaults() Options {
	if o.FS == nil || o.FS == vfs.Default {
		o.FS = privateFS{vfs.Default}
	}
	if o.Random == nil {
		o.Random = rand.Reader
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return o
}
