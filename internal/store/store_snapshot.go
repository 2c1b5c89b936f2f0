package store

import (
	"maps"
	"slices"
)

// readSnapshot runs use on a durable snapshot of e and the databases in it, sorted by name.
func (s *Store) readSnapshot(e *engine, use func(snapshot *reader, databases []*Database) error) error {
	s.snapshotCount.Add(1)
	defer s.releaseSnapshot()
	if err := e.Acquire(); err != nil {
		return err
	}
	snapshot := new(reader)
	defer e.closeReader(snapshot)
	// Replacing the engine holds the semaphore while it waits for this reference.
	select {
	case s.catalogSemaphore <- struct{}{}:
	case <-e.Closing.Done():
		return e.Closing.Err()
	}
	g := s.current.Load()
	var err error
	snapshot.pointers, err = e.NewPointIterator()
	<-s.catalogSemaphore
	if err != nil {
		return err
	}
	if err := e.WaitForAll(); err != nil {
		return err
	}
	var databases []*Database
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		databases = append(databases, g.databases[name])
	}
	return use(snapshot, databases)
}

// releaseSnapshot removes the blobs of the databases that were deleted while snapshots were read.
func (s *Store) releaseSnapshot() {
	if s.snapshotCount.Add(-1) == 0 && s.hasOrphanedBlobs.Load() {
		_ = s.updateCatalog(func(g *catalogSnapshot) error { // After an error, the next open removes them.
			s.removeOrphanedBlobs(g)
			return nil
		})
	}
}

// forDatabase points a reader of a whole snapshot at d.
func (r *reader) forDatabase(d *Database) *reader {
	r.database = d
	return r
}
