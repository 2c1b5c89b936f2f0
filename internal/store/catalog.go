package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// loadCatalogSnapshot opens the engine and its databases. Unless readOnlyCause is set, it
// initializes or migrates the directory and starts an epoch in every database.
func (s *Store) loadCatalogSnapshot(readOnlyCause error) (*catalogSnapshot, error) {
	e, err := s.openEngine(engineDirectoryName, readOnlyCause)
	if err != nil {
		return nil, err
	}
	g, err := s.loadCatalog(e)
	if err == nil && readOnlyCause == nil {
		err = s.startEpochs(g)
	}
	if err != nil {
		_ = e.Close(err) // err is the cause of any error here
		return nil, err
	}
	if readOnlyCause == nil && s.options.Profile != ProfileTablet && !s.skipsMaintenance {
		s.collectors.Go(e.runBallastAdjustments)
	}
	// A check must change nothing, and the blob index of a damaged store may lack references.
	if readOnlyCause == nil || errors.Is(readOnlyCause, ErrDiskFull) && !errors.Is(readOnlyCause, ErrCorruption) {
		for _, name := range slices.Sorted(maps.Keys(g.databases)) {
			if d := g.databases[name]; s.skipsMaintenance {
				d.blobs.ledger.database.Store(d)
				continue
			}
			g.databases[name].collector.start()
			g.databases[name].indexes.RequestPass()
			go g.databases[name].maintainOlderFormats()
		}
	}
	return g, nil
}

func (s *Store) loadCatalog(e *engine) (*catalogSnapshot, error) {
	if err := e.checkFormat(); err != nil {
		return nil, err
	}
	uuid, err := e.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindUUID))
	if err != nil {
		return nil, err
	}
	g := &catalogSnapshot{engine: e, uuid: string(uuid), databases: make(map[string]*Database)}
	return g, e.scanCatalog(func(name string, space layout.Keyspace) (err error) {
		if g.databases[name], err = s.loadDatabase(e, name, space); err != nil {
			return fmt.Errorf("load database %q: %w", name, err)
		}
		return nil
	})
}

func (e *engine) scanCatalog(visit func(name string, space layout.Keyspace) error) error {
	return e.Scan(kv.NewPrefixRange(layout.Catalog.AppendPrefix(nil, layout.KindDatabaseName)), func(key, value []byte) error {
		space, err := layout.ParseKeyspace(value)
		if err != nil {
			return err
		}
		return visit(string(key[layout.KeyPrefixLength:]), space)
	})
}

func (s *Store) startEpochs(g *catalogSnapshot) error {
	if err := g.engine.refreshCatalogCopy(); err != nil {
		return err
	}
	if err := g.migrate(); err != nil {
		return err
	}
	batch := g.engine.NewBatch()
	if g.uuid == "" {
		g.uuid = s.generateUUID()
		batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindUUID), []byte(g.uuid))
	}
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		g.databases[name].startEpoch(batch)
	}
	if err := g.engine.commitCatalog(batch); err != nil {
		return err
	}
	s.hasTornTail = false
	s.removeOrphanedBlobs(g)
	return nil
}

func (e *engine) commitCatalog(batch kv.Batch) error {
	defer batch.Close()
	commitIndex, err := e.Apply(kv.Commit{Batch: batch})
	if err != nil {
		return err
	}
	return e.WaitForCommitIndex(commitIndex)
}

// removeOrphanedBlobs removes the blobs of deleted databases. The next open retries after an error.
func (s *Store) removeOrphanedBlobs(g *catalogSnapshot) {
	if s.hasOrphanedBlobs.Store(true); s.snapshotCount.Load() > 0 {
		return
	}
	s.hasOrphanedBlobs.Store(false)
	names, _ := s.options.FS.List(s.joinPath(blobDirectoryName)) // absent until the first attachment
	inUse := make(map[layout.Keyspace]bool, len(g.databases))
	for _, d := range g.databases {
		inUse[d.space] = true
	}
	for _, name := range names {
		if space, err := layout.ParseKeyspace([]byte(name)); err == nil && !inUse[space] {
			if err := s.removeBlobs(space); err != nil {
				s.options.Logger.Warn("removing the blobs of a deleted database failed", "error", err.Error())
			}
		}
	}
	maps.DeleteFunc(s.blobStores, func(space layout.Keyspace, _ *blobStore) bool { return !inUse[space] })
}

// Database returns the database called name. The result stays usable until its Closed channel is
// closed, which also happens after an I/O failure: long-lived callers must then call Database again.
func (s *Store) Database(name string) (*Database, error) {
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return nil, err
	}
	return g.findDatabase(name)
}

func (g *catalogSnapshot) findDatabase(name string) (*Database, error) {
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

// updateCatalog runs update on a copy of the current catalog snapshot, and installs the copy on success.
func (s *Store) updateCatalog(update func(*catalogSnapshot) error) error {
	return s.updateCatalogAndCopy(func(g *catalogSnapshot) error {
		g.engine.cachedCatalogCopy = nil
		return update(g)
	}, (*engine).encodeCatalogCopy)
}

// updateCatalogAndCopy is updateCatalog with the function that encodes the catalogCopy after update.
func (s *Store) updateCatalogAndCopy(update func(*catalogSnapshot) error, encodeCopy func(*engine) ([]byte, error)) error {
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
	_ = next.engine.saveCatalogCopy(encodeCopy(next.engine)) // the update is durable, and the next engine writes the copy
	return nil
}

// CreateDatabase durably creates an empty database.
func (s *Store) CreateDatabase(name string) (*Database, error) {
	var d *Database
	err := s.updateCatalogAndCopy(func(g *catalogSnapshot) error {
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
		batch := g.engine.NewBatch()
		batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindLastKeyspace), []byte(space.String()))
		batch.Set(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, name), []byte(space.String()))
		d.startEpoch(batch)
		if err := g.engine.commitCatalog(batch); err != nil {
			return err
		}
		d.collector.start()
		return nil
	}, func(e *engine) ([]byte, error) { return e.encodeCatalogCopyAfterCreation(d) })
	if err != nil {
		return nil, err
	}
	return d, nil
}

func (e *engine) findUnusedKeyspace() (layout.Keyspace, error) {
	value, err := e.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindLastKeyspace))
	if err != nil || value == nil {
		return layout.Catalog + 1, err
	}
	last, err := layout.ParseKeyspace(value)
	if last == math.MaxUint32 {
		return 0, fmt.Errorf("%w: %d databases were created in this directory", ErrLimitExceeded, last)
	}
	return last + 1, err
}

// DeleteDatabase durably deletes a database with its blobs. It may use the reserved disk space.
func (s *Store) DeleteDatabase(name string) error {
	return s.updateCatalog(func(g *catalogSnapshot) error {
		d, err := g.findDatabase(name)
		if err != nil {
			return err
		}
		if g.engine.ReadOnlyCause != nil {
			return g.engine.ReadOnlyCause
		}
		// Commits check closed under the commit lock, so none can follow the range deletion.
		d.closed.Set(fmt.Errorf("%w: %q", ErrDatabaseNotFound, name))
		batch := g.engine.NewBatch()
		batch.Delete(layout.Catalog.AppendKey(nil, layout.KindDatabaseName, name))
		batch.DeleteRange(d.space.GetBounds())
		if err := g.engine.commitCatalog(batch); err != nil {
			return err
		}
		g.engine.ReclaimRange(d.space.GetBounds())
		delete(g.databases, name)
		s.removeOrphanedBlobs(g)
		return nil
	})
}
