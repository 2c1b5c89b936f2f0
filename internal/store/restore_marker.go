package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
)

// restoreMarkerFileName exists from the start of a Restore until one has succeeded. Without it, a
// directory whose restore was interrupted would open as a new store, which claims to be complete.
const restoreMarkerFileName = "restore-unfinished"

// hasUnfinishedRestore takes the entries of a data directory. Up to format 3, only the replacement marks one.
func hasUnfinishedRestore(names []string) bool {
	return slices.Contains(names, restoreMarkerFileName) || slices.Contains(names, replacementDirectoryName) && !slices.ContainsFunc(names, isStoreEntry)
}

func isStoreEntry(name string) bool {
	return name == engineDirectoryName || name == damagedDirectoryName || name == catalogFileName
}

func (s *Store) listEntries() ([]string, error) {
	names, err := s.options.FS.List(s.options.Directory)
	if isNotExist(err) {
		return nil, nil
	}
	return names, kv.ClassifyError(err)
}

func (s *Store) checkRestoreFinished() error {
	names, err := s.listEntries()
	if hasUnfinishedRestore(names) {
		return fmt.Errorf("%w: a restore into it has not finished; repeat it, or empty the directory to start without data", ErrInvalidArgument)
	}
	return err
}

// beginRestore requires the lock of the directory. It removes the remains of an unfinished restore, and refuses any other store.
func (s *Store) beginRestore() error {
	names, err := s.listEntries()
	if err != nil {
		return err
	}
	if !hasUnfinishedRestore(names) && (slices.Contains(names, engineDirectoryName) || slices.Contains(names, damagedDirectoryName) || slices.Contains(names, blobDirectoryName)) {
		return fmt.Errorf("%w: %s already holds a store; restore into an empty directory", ErrInvalidArgument, s.options.Directory)
	}
	err = s.getDataDirectory().ReplaceFile(restoreMarkerFileName, []byte("A restore into this directory has not finished. Repeat it.\n"))
	for _, name := range []string{engineDirectoryName, blobDirectoryName, catalogFileName} {
		if err == nil {
			err = s.options.FS.RemoveAll(s.joinPath(name))
		}
	}
	return kv.ClassifyError(err)
}

func (s *Store) finishRestore() error {
	if err := s.options.FS.Remove(s.joinPath(restoreMarkerFileName)); err != nil {
		return kv.ClassifyError(err)
	}
	return kv.ClassifyError(integrity.SyncDirectory(s.options.FS, s.options.Directory))
}
