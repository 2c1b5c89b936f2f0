package coppice

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// Options configure [Open]. The zero value is valid.
type Options struct {
	// Name identifies the device to servers when its credential does not.
	Name string
	// RevsLimit is the number of revision ids kept per leaf. Zero keeps the stored
	// setting, which starts at 1,000. Sync is exact with any limit.
	RevsLimit int
	// CacheBytes is the size of the block cache. Zero selects a small one for a tablet.
	CacheBytes int64
	// TLS configures connections to servers, for example with a private certificate authority.
	TLS *tls.Config
	// Logger receives diagnostics. Nil discards them.
	Logger *slog.Logger
}

// DB is one open database. It is safe for concurrent use.
type DB struct {
	name string
	node *node.Node
}

// Open opens the named database in directory, creating both if necessary, and resumes its
// stored link. The name is also the database's name on the servers. Only one DB or
// server at a time can have a directory open.
func Open(directory, name string, options Options) (*DB, error) {
	if directory == "" {
		return nil, fmt.Errorf("%w: directory is empty", ErrInvalid)
	}
	if options.CacheBytes < 0 {
		return nil, fmt.Errorf("%w: CacheBytes is %d, expected 0 or more", ErrInvalid, options.CacheBytes)
	}
	if err := store.ValidateUserDatabaseName(name); err != nil {
		return nil, wrapInvalid(err)
	}
	description, _ := store.DescribeDirectory(store.Options{Directory: directory}) // Opening it reports or repairs any problem.
	if err := node.CheckRole(description, node.RoleTablet); err != nil {
		return nil, fmt.Errorf("%w: directory %s: %w", ErrInvalid, directory, err)
	}
	if node.GetStoredRole(description) == "" && node.WasServer(description) {
		return nil, fmt.Errorf("%w: directory %s: an earlier version has served it as a hub or depot; only 'coppice serve --role tablet' makes it a tablet's", ErrInvalid, directory)
	}
	n, err := node.Open(node.Options{
		Store: store.Options{Directory: directory, CacheBytes: options.CacheBytes},
		Name:  options.Name, Role: node.RoleTablet, TLS: options.TLS, Logger: options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open directory %s: %w", directory, err)
	}
	err = n.Store().RetryAfterReopen(func() error { _, err := n.EnsureDatabase(name, options.RevsLimit); return err })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open database %q: %w", name, err), n.Close())
	}
	return &DB{name: name, node: n}, nil
}

// Close ends syncing and releases the directory.
func (db *DB) Close() error { return db.node.Close() }

// Compact reclaims disk space, including that of unreferenced attachments.
// Reads and writes continue meanwhile.
func (db *DB) Compact(ctx context.Context) error {
	database, err := db.node.Store().Database(db.name)
	if err != nil {
		return err
	}
	return database.Compact(ctx)
}

// getHandle returns a handle for one operation. The store replaces its handles when it
// recovers from an I/O failure, so none is kept.
func (db *DB) getHandle() (*store.Handle, error) {
	database, err := db.node.Store().Database(db.name)
	if err != nil {
		return nil, err
	}
	return db.node.OpenClientHandle(database, store.FullAccess)
}
