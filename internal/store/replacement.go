package store

import (
	"errors"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
)

// replacementDirectoryName holds an engine that Restore or a repair is still building.
const replacementDirectoryName = "documents.new"

// buildReplacement creates a durable engine in replacementDirectoryName, or leaves nothing there.
func (s *Store) buildReplacement(fill func(*engine, *kv.Loader) error) error {
	path := s.joinPath(replacementDirectoryName)
	if err := s.options.FS.RemoveAll(path); err != nil {
		return kv.ClassifyError(err)
	}
	e, err := s.openEngine(replacementDirectoryName, nil)
	if err == nil {
		loader := e.NewLoader(s.tuning.maxBatchBytes)
		if err = fill(e, loader); err == nil {
			err = loader.Flush()
		}
		if err == nil {
			err = e.checkFormat()
		}
		loader.Batch.Close()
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
