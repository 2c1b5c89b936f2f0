package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/internal/store/layout"
)

// errBackupOutdated fails a backup during which a database was found to lack changes that it once had.
var errBackupOutdated = fmt.Errorf("%w: a database was found to be old or incomplete during the backup", ErrUnavailable)

// BackupOptions configure WriteBackup.
type BackupOptions struct {
	// HoldName, unless empty, makes the backup name the objects of attachments and not read them.
	// Before the backup is complete, a hold with that name keeps them from deletion.
	HoldName string
	// CheckComplete, unless nil, precedes the first byte. After it, a new IncarnationID fails the backup with errBackupOutdated.
	CheckComplete func() error
}

// Backup is WriteBackup without options.
func (s *Store) Backup(ctx context.Context, destination io.Writer) error {
	return s.WriteBackup(ctx, destination, BackupOptions{})
}

// BackupReferences is WriteBackup with a HoldName.
func (s *Store) BackupReferences(ctx context.Context, destination io.Writer, holdName string) error {
	return s.WriteBackup(ctx, destination, BackupOptions{HoldName: holdName})
}

// WriteBackup writes one consistent, durable snapshot of all databases and their blobs to destination.
// The store stays online. A document or blob that fails verification fails the backup, which
// then raises the alarm for every damaged document and starts its repair. Once that alarm is acknowledged,
// a backup lists a lost attachment as missing content instead. Until then, its restore raises the alarm too.
func (s *Store) WriteBackup(ctx context.Context, destination io.Writer, options BackupOptions) error {
	if options.HoldName != "" && s.bucket == nil {
		return ErrNoObjectStorage
	} else if err := s.bucket.CheckAvailable(); options.HoldName != "" && err != nil {
		return err
	}
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return err
	}
	writeOptions := backup.Options{HoldName: options.HoldName, Bucket: s.bucket, Logger: s.options.Logger}
	if options.CheckComplete != nil {
		writeOptions.CheckCurrent = g.newIncarnationCheck()
		if err := options.CheckComplete(); err != nil {
			return err
		}
	}
	if alarm := s.getAlarmState(); alarm.MayHaveLostData {
		writeOptions.Loss = alarm.String()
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
		sink.CloseWithError(s.writeBackup(ctx, g.engine, sink, writeOptions))
	}()
	_, err = io.Copy(destination, source)
	source.CloseWithError(err)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err) // A wait that ctx has ended does not name the cause.
	}
	cancel()
	<-finished
	// The rebuild that replaces a failed engine waits for every reader.
	if g.engine.Failure.Err() == nil && (errors.Is(err, ErrCorruption) || blob.IsLost(err)) {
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

// newIncarnationCheck returns a function that fails once a database of g has another IncarnationID than now.
func (g *catalogSnapshot) newIncarnationCheck() func() error {
	incarnationIDs := make(map[*Database]uint64, len(g.databases))
	for _, d := range g.databases {
		incarnationIDs[d] = d.IncarnationID()
	}
	return func() error {
		for d, id := range incarnationIDs {
			if d.IncarnationID() != id {
				return fmt.Errorf("%w: %q", errBackupOutdated, d.name)
			}
		}
		return nil
	}
}

func (s *Store) writeBackup(ctx context.Context, e *engine, sink io.Writer, options backup.Options) error {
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
		return backup.Write(ctx, sink, source, options)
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
