package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store/layout"
)

// A confirmed backup is the second copy that the only hub needs before any node deletes something.
// A backup that was merely streamed does not count, because its receiver may have failed to store it.

const (
	// backupRecordKey holds the backupRecord of the latest confirmed backup.
	backupRecordKey = "backup/confirmed"
	// unbackedRemovalKey holds backupState.removalSequence as of the first removal after a backup.
	unbackedRemovalKey = "backup/removal"

	maxUnconfirmedBackupCount = 16
)

// A backupRecord tells that a backup holds every change up to Sequence. It is void in another incarnation.
type backupRecord struct {
	IncarnationID uint64 `json:"incarnation_id"`
	Sequence      uint64 `json:"sequence"`
}

// backupState is the part of a Database that concerns its backups.
type backupState struct {
	record atomic.Pointer[backupRecord]
	// removalSequence is that of a change which has taken a document from a subscriber.
	removalSequence atomic.Uint64
	hubEpochs       hubEpochs
}

type unconfirmedBackup struct {
	id        string
	startTime time.Time
	records   map[string]backupRecord // by database name
}

type unconfirmedBackups struct {
	mutex sync.Mutex
	// list is ordered by age, oldest first.
	list []unconfirmedBackup
}

// BeginBackup precedes Backup or BackupReferences, and returns the id for ConfirmBackup.
func (s *Store) BeginBackup() (id string) {
	backup := unconfirmedBackup{fmt.Sprintf("%016x", s.generateID()), time.Now(), map[string]backupRecord{}}
	for _, d := range s.getOpenDatabases() {
		backup.records[d.name] = backupRecord{d.IncarnationID(), d.DurableSequence()}
	}
	b := &s.unconfirmedBackups
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.list = append(b.list[max(0, len(b.list)+1-maxUnconfirmedBackupCount):], backup)
	return backup.id
}

// ConfirmBackup records that the backup with id is complete and durable. It returns ErrNotFound after a restart.
func (s *Store) ConfirmBackup(id string) (err error) {
	s.unconfirmedBackups.mutex.Lock()
	list := s.unconfirmedBackups.list
	s.unconfirmedBackups.mutex.Unlock()
	index := slices.IndexFunc(list, func(backup unconfirmedBackup) bool { return backup.id == id })
	if index < 0 {
		return fmt.Errorf("%w: backup %.40q is none of the latest %d since the node started", ErrNotFound, id, maxUnconfirmedBackupCount)
	}
	for _, d := range s.getOpenDatabases() {
		if record := list[index].records[d.name]; record.IncarnationID == d.IncarnationID() && record.Sequence > d.GetBackupSequence() {
			// The drops that it permits need no space on this disk.
			d.backups.record.Store(&record)
			d.AnnounceReplicaLoss()
			err = errors.Join(err, d.PutMetadata(EncodeMetadata(backupRecordKey, record), EncodeMetadata(unbackedRemovalKey, d.backups.removalSequence.Load())))
		}
	}
	if s.bucket != nil {
		err = errors.Join(err, s.bucket.RecordBackup(list[index].startTime))
	}
	return err
}

// loadBackupState takes an undecodable value for an absent one, which only delays drops.
func (d *Database) loadBackupState() error {
	var record backupRecord
	var removalSequence uint64
	hubEpochIDs := map[string]uint64{}
	for key, target := range map[string]any{backupRecordKey: &record, unbackedRemovalKey: &removalSequence, hubEpochsKey: &hubEpochIDs} {
		value, err := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, key))
		if err != nil {
			return err
		}
		_ = json.Unmarshal(value, target)
	}
	d.backups.record.Store(&record)
	d.backups.removalSequence.Store(removalSequence)
	d.backups.hubEpochs.initialize(hubEpochIDs)
	return nil
}

// GetBackupSequence returns the sequence up to which a confirmed backup holds the database, or 0.
func (d *Database) GetBackupSequence() uint64 {
	if record := d.backups.record.Load(); record != nil && record.IncarnationID == d.IncarnationID() {
		return record.Sequence
	}
	return 0
}

// HasUnbackedRemoval reports whether a document has left a channel since the latest confirmed backup.
func (d *Database) HasUnbackedRemoval() bool {
	return d.backups.removalSequence.Load() > d.GetBackupSequence()
}

// NoteRemoval records on a hub that the state at sequence takes a document from a subscriber.
func (d *Database) NoteRemoval(sequence uint64) {
	if !d.isHub() || sequence <= d.backups.removalSequence.Load() {
		return
	}
	if d.backups.removalSequence.Swap(sequence) <= d.GetBackupSequence() {
		_ = d.PutMetadataLazily(EncodeMetadata(unbackedRemovalKey, sequence)) // It only affects the status.
	}
}

// noteReassignments follows the commit of t.
func (t *transaction) noteReassignments() {
	for index := range t.changes {
		if c := &t.changes[index]; c.isModified && c.previous.Exists() && !bytes.Equal(c.previous.Channels, c.next.Channels) {
			t.database.NoteRemoval(c.next.Sequence)
		}
	}
}
