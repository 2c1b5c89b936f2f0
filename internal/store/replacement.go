package store

import (
	"errors"
	"time"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
)

// replacementDirectoryName holds an engine that Restore or a repair is still building.
const replacementDirectoryName = "documents.new"

// A keyLoader fills a new engine with batches of bounded size.
type keyLoader struct {
	*engine
	batch kv.Batch
	// backupTime is that of the backup that is being restored. It is zero for formats 1 to 3.
	backupTime time.Time
}

func (l *keyLoader) flushIfFull() error {
	if l.batch.Len() < l.store.tuning.maxBatchBytes {
		return nil
	}
	return l.flush()
}

func (l *keyLoader) flush() error {
	defer func() {
		l.batch.Close()
		l.batch = l.NewBatch()
	}()
	_, err := l.Apply(kv.Commit{Batch: l.batch})
	return err
}

// buildReplacement creates a durable engine in replacementDirectoryName, or leaves nothing there.
func (s *Store) buildReplacement(fill func(*keyLoader) error) error {
	path := s.joinPath(replacementDirectoryName)
	if err := s.options.FS.RemoveAll(path); err != nil {
		return kv.ClassifyError(err)
	}
	e, err := s.openEngine(replacementDirectoryName, nil)
	if err == nil {
		loader := &keyLoader{engine: e, batch: e.NewBatch()}
		if err = fill(loader); err == nil {
			err = loader.flush()
		}
		if err == nil {
			err = e.checkFormat()
		}
		loader.batch.Close()
		err = errors.Join(err, e.Close(ErrClosed), e.Failure.Err())
	}
	if err != nil {
		return errors.Join(err, s.options.FS.RemoveAll(path))
	}
	return nil
}

// renameDirectory durably renames an entry of the data directory.
func (s *Store) renameDirectory(oldName, newName string) error {
	if err := s.options.FS.Rename(s.joinPath(oldName), s.joinPath(newName)); err != nil {
		return kv.ClassifyError(err)
	}
	return kv.ClassifyError(integrity.SyncDirectory(s.options.FS, s.options.Directory))
}
