package store

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A confirmed backup is the second copy that the only hub needs before it deletes an object.
// A backup that was merely streamed does not count, because its receiver may have failed to store it.

const maxUnconfirmedBackupCount = 16

type unconfirmedBackup struct {
	id        string
	startTime time.Time
}

type unconfirmedBackups struct {
	mutex sync.Mutex
	// list is ordered by age, oldest first.
	list []unconfirmedBackup
}

// BeginBackup precedes Backup or BackupReferences, and returns the id for ConfirmBackup.
func (s *Store) BeginBackup() (id string) {
	backup := unconfirmedBackup{fmt.Sprintf("%016x", s.generateID()), time.Now()}
	b := &s.unconfirmedBackups
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.list = append(b.list[max(0, len(b.list)+1-maxUnconfirmedBackupCount):], backup)
	return backup.id
}

// ConfirmBackup records that the backup with id is complete and durable. It returns ErrNotFound after a restart.
func (s *Store) ConfirmBackup(id string) error {
	s.unconfirmedBackups.mutex.Lock()
	list := s.unconfirmedBackups.list
	s.unconfirmedBackups.mutex.Unlock()
	index := slices.IndexFunc(list, func(backup unconfirmedBackup) bool { return backup.id == id })
	if index < 0 {
		return fmt.Errorf("%w: backup %.40q is none of the latest %d since the node started", ErrNotFound, id, maxUnconfirmedBackupCount)
	}
	if s.bucket == nil {
		return nil
	}
	return s.bucket.RecordBackup(list[index].startTime)
}
