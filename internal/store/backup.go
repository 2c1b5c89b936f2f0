package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/internal/store/layout"
)

// Backup writes one consistent, durable snapshot of all databases and their blobs to destination.
// The store stays online. A document or blob that fails verification fails the backup, which
// then raises the alarm for every damaged document and starts its repair. Once that alarm is acknowledged,
// a backup lists a lost attachment as missing content instead.
func (s *Store) Backup(ctx context.Context, destination io.Writer) error {
	return s.streamBackup(ctx, destination, "")
}

// BackupReferences is Backup, except that it names the objects of attachments and does not read them.
// Before the backup is complete, a hold called holdName keeps them from deletion.
func (s *Store) BackupReferences(ctx context.Context, destination io.Writer, holdName string) error {
	if s.bucket == nil {
		return ErrNoObjectStorage
	}
	if err := s.bucket.CheckAvailable(); err != nil {
		return err
	}
	return s.streamBackup(ctx, destination, holdName)
}

func (s *Store) streamBackup(ctx context.Context, destination io.Writer, holdName string) error {
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return err
	}
	ctx, cancel := g.engine.Closing.BindContext(ctx)
	defer cancel()
	for _, d := range g.databases {
		d.forgetRepairedLosses()
	}
	if err := backup.WriteHeader(destination); err != nil {
		return err
	}
	// The snapshot feeds a pipe, so that closing the store never waits for a blocked destination.
	source, sink := io.Pipe()
	defer context.AfterFunc(ctx, func() { sink.CloseWithError(context.Cause(ctx)) })()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		sink.CloseWithError(s.writeBackup(ctx, g.engine, sink, holdName))
	}()
	_, err = io.Copy(destination, source)
	source.CloseWithError(err)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err) // A wait that ctx has ended does not name the cause.
	}
	cancel()
	<-finished
	if errors.Is(err, ErrCorruption) || blob.IsLost(err) {
		damagedIDs := make(map[*Database][]string)
		_, scrubError := s.checkInvariants(func(d *Database, id string) {
			d.rereadDocument(id)
			damagedIDs[d] = append(damagedIDs[d], id)
		})
		for _, d := range g.databases {
			d.recordReportedLosses(damagedIDs[d])
		}
		return errors.Join(err, scrubError)
	}
	return err
}

func (s *Store) writeBackup(ctx context.Context, e *engine, sink io.Writer, holdName string) error {
	// Holding blobCollection shared keeps every blob of the snapshot on disk.
	if err := s.blobCollection.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.blobCollection.Release(1)
	return s.readSnapshot(e, func(snapshot *reader, databases []*Database) error {
		source := backupSnapshot{layoutReader: layoutReader{snapshot}, databases: make(map[layout.Keyspace]*Database)}
		for _, d := range databases {
			source.spaces, source.databases[d.space] = append(source.spaces, d.space), d
		}
		return backup.Write(ctx, sink, source, backup.Options{HoldName: holdName, Bucket: s.bucket, Logger: s.options.Logger})
	})
}

// VerifyBackup reads source to its end, and fails unless it is a whole backup with the right checksum.
func VerifyBackup(source io.Reader) error { return backup.Verify(source) }

// A backupSnapshot implements backup.Snapshot.
type backupSnapshot struct {
	layoutReader
	spaces    []layout.Keyspace
	databases map[layout.Keyspace]*Database
}

func (s backupSnapshot) ListKeyspaces() []layout.Keyspace { return s.spaces }

func (s backupSnapshot) SelectDatabase(space layout.Keyspace) backup.Database {
	if d := s.databases[space]; d != nil {
		return backupDatabase{layoutReader{s.forDatabase(d)}}
	}
	return nil
}

// A backupDatabase implements backup.Database.
type backupDatabase struct{ layoutReader }

func (r backupDatabase) GetName() string       { return r.database.name }
func (r backupDatabase) GetBlobs() *blob.Store { return r.database.blobs.Store }

func (r backupDatabase) BuildPlainRecord(value []byte) ([]byte, error) {
	return r.buildPlainRecord(value)
}

func (r backupDatabase) VisitAttachments(ctx context.Context, visit func(*revtree.Attachment)) error {
	return r.visitAttachments(ctx, visit)
}

func (r backupDatabase) ListLostReferences(sha [32]byte) ([]string, error) {
	if d := r.database; d.engine.store.Damage() != nil || d.blobIndex.phase.Load() < phaseReferences || !d.blobs.IsAbsent(sha) {
		return nil, nil
	}
	return r.listReferences(sha, math.MaxInt)
}
