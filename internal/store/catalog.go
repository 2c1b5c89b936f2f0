package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

func (k keyspace) String() string { return strconv.FormatUint(uint64(k), 10) }

func parseKeyspace(value []byte) (keyspace, error) {
	number, err := strconv.ParseUint(string(value), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%w: database number: %w", ErrCorruption, err)
	}
	return keyspace(number), nil
}

// loadGeneration opens the engine and its databases. Unless readOnlyCause is set, it
// initializes or migrates the directory and starts an epoch in every database.
func (s *Store) loadGeneration(readOnlyCause error) (*generation, error) {
	e, err := s.openEngine(engineDirectoryName, readOnlyCause)
	if err != nil {
		return nil, err
	}
	g, err := s.loadCatalog(e)
	if err == nil && readOnlyCause == nil {
		err = s.startEpochs(g)
	}
	if err != nil {
		_ = e.close(err) // err is the cause of any error here
		return nil, err
	}
	// A check must change nothing, and the blob index of a damaged store may lack references.
	if readOnlyCause == nil || errors.Is(readOnlyCause, ErrDiskFull) && !errors.Is(readOnlyCause, ErrCorruption) {
		for _, name := range slices.Sorted(maps.Keys(g.databases)) {
			g.databases[name].collector.start()
			go g.databases[name].verifyCodebooks()
		}
	}
	return g, nil
}

func (s *Store) loadCatalog(e *engine) (*generation, error) {
	if err := e.checkFormat(); err != nil {
		return nil, err
	}
	uuid, err := e.getValue(catalog.appendPrefix(nil, kindUUID))
	if err != nil {
		return nil, err
	}
	g := &generation{engine: e, uuid: string(uuid), databases: make(map[string]*Database)}
	return g, e.scanCatalog(func(name string, space keyspace) (err error) {
		if g.databases[name], err = s.loadDatabase(e, name, space); err != nil {
			return fmt.Errorf("load database %q: %w", name, err)
		}
		return nil
	})
}

func (e *engine) scanCatalog(visit func(name string, space keyspace) error) error {
	return scanRange(e.db, newPrefixRange(catalog.appendPrefix(nil, kindDatabaseName)), func(key, value []byte) error {
		space, err := parseKeyspace(value)
		if err != nil {
			return err
		}
		return visit(string(key[keyPrefixLength:]), space)
	})
}

func (s *Store) startEpochs(g *generation) error {
	if err := g.engine.refreshCatalogCopy(); err != nil {
		return err
	}
	if err := g.migrate(listMigrationSteps()); err != nil {
		return err
	}
	batch := newWriteBatch(g.engine)
	if g.uuid == "" {
		g.uuid = s.drawUUID()
		batch.set(catalog.appendPrefix(nil, kindUUID), []byte(g.uuid))
	}
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		g.databases[name].startEpoch(batch)
	}
	if err := g.engine.commitCatalog(batch); err != nil {
		return err
	}
	s.hasTornTail = false
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		// After ErrDiskFull, the next open tries again.
		if err := g.databases[name].reindexStaleWinners(); err != nil && !errors.Is(err, ErrDiskFull) {
			return err
		}
	}
	s.removeOrphanedBlobs(g)
	return nil
}

func (e *engine) commitCatalog(batch writeBatch) error {
	defer batch.close()
	e.pipeline.applyMutex.Lock()
	ticket, err := e.pipeline.apply(batch.Batch, publication{})
	e.pipeline.applyMutex.Unlock()
	if err != nil {
		return err
	}
	return e.pipeline.waitForTicket(ticket)
}

// removeOrphanedBlobs removes the blobs of deleted databases. The next open retries after an error.
func (s *Store) removeOrphanedBlobs(g *generation) {
	names, _ := s.options.FS.List(s.joinPath(blobDirectoryName)) // absent until the first attachment
	inUse := make(map[keyspace]bool, len(g.databases))
	for _, d := range g.databases {
		inUse[d.space] = true
	}
	for _, name := range names {
		if space, err := parseKeyspace([]byte(name)); err == nil && !inUse[space] {
			if err := s.options.FS.RemoveAll(s.joinPath(blobDirectoryName, name)); err != nil {
				s.options.Logger.Warn("removing the blobs of a deleted database failed", "error", err.Error())
			}
		}
	}
}

// Database returns the database called name. The result stays usable until its Closed channel is
// closed, which also happens after an I/O failure: long-lived callers must then call Database again.
func (s *Store) Database(name string) (*Database, error) {
	g, err := s.getGeneration()
	if err != nil {
		return nil, err
	}
	return g.findDatabase(name)
}

func (g *generation) findDatabase(name string) (*Database, error) {
	if d := g.databases[name]; d != nil {
		return d, nil
	}
	if err := ValidateDatabaseName(name); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %q", ErrDatabaseNotFound, name)
}

// DatabaseNames returns all names in order, those of system databases included.
func (s *Store) DatabaseNames() []string {
	return slices.Sorted(maps.Keys(s.current.Load().databases))
}

// updateCatalog runs update on a copy of the current generation, and installs the copy on success.
func (s *Store) updateCatalog(update func(*generation) error) error {
	s.catalogSemaphore <- struct{}{}
	defer func() { <-s.catalogSemaphore }()
	next := *s.current.Load()
	if next.err != nil {
		return next.err
	}
	next.databases = maps.Clone(next.databases)
	if err := update(&next); err != nil {
		return err
	}
	s.current.Store(&next)
	_ = next.engine.saveCatalogCopy() // the update is durable, and the next engine writes the copy
	return nil
}

// CreateDatabase durably creates an empty database.
func (s *Store) CreateDatabase(name string) (*Database, error) {
	var d *Database
	err := s.updateCatalog(func(g *generation) error {
		if _, err := g.findDatabase(name); err == nil {
			return fmt.Errorf("%w: %q", ErrDatabaseExists, name)
		} else if !errors.Is(err, ErrDatabaseNotFound) {
			return err
		}
		if err := g.engine.checkWritable(); err != nil {
			return err
		}
		space, err := g.engine.findUnusedKeyspace()
		if err != nil {
			return err
		}
		if d, err = s.loadDatabase(g.engine, name, space); err != nil {
			return err
		}
		g.databases[name] = d
		batch := newWriteBatch(g.engine)
		batch.set(catalog.appendPrefix(nil, kindLastKeyspace), []byte(space.String()))
		batch.set(catalog.appendKey(nil, kindDatabaseName, name), []byte(space.String()))
		d.startEpoch(batch)
		if err := g.engine.commitCatalog(batch); err != nil {
			return err
		}
		d.collector.start()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return d, nil
}

func (e *engine) findUnusedKeyspace() (keyspace, error) {
	value, err := e.getValue(catalog.appendPrefix(nil, kindLastKeyspace))
	if err != nil || value == nil {
		return catalog + 1, err
	}
	last, err := parseKeyspace(value)
	if last == math.MaxUint32 {
		return 0, fmt.Errorf("%w: %d databases were created in this directory", ErrLimitExceeded, last)
	}
	return last + 1, err
}

// DeleteDatabase durably deletes a database with its blobs. It may use the reserved disk space.
func (s *Store) DeleteDatabase(name string) error {
	return s.updateCatalog(func(g *generation) error {
		d, err := g.findDatabase(name)
		if err != nil {
			return err
		}
		if g.engine.readOnlyCause != nil {
			return g.engine.readOnlyCause
		}
		// Commits check closed under applyMutex, so none can follow the range deletion.
		d.closed.set(fmt.Errorf("%w: %q", ErrDatabaseNotFound, name))
		batch := newWriteBatch(g.engine)
		batch.delete(catalog.appendKey(nil, kindDatabaseName, name))
		batch.deleteRange(d.space.getBounds())
		if err := g.engine.commitCatalog(batch); err != nil {
			return err
		}
		g.engine.reclaimKeyspace(d.space)
		delete(g.databases, name)
		delete(s.blobStores, d.space)
		s.removeOrphanedBlobs(g)
		return nil
	})
}

// writeBatch is a pebble.Batch without error results: only an indexed batch can fail to add a key.
type writeBatch struct{ *pebble.Batch }

func newWriteBatch(e *engine) writeBatch { return writeBatch{e.db.NewBatch()} }

func (b writeBatch) set(key, value []byte)           { _ = b.Set(key, value, nil) }
func (b writeBatch) delete(key []byte)               { _ = b.Delete(key, nil) }
func (b writeBatch) deleteRange(lower, upper []byte) { _ = b.DeleteRange(lower, upper, nil) }
func (b writeBatch) close()                          { _ = b.Close() }

// singleDelete deletes a key that was set exactly once. The tombstone vanishes together with the value.
func (b writeBatch) singleDelete(key []byte) { _ = b.SingleDelete(key, nil) }
