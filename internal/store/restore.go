package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Restore creates a data directory from the output of Backup, and sets NeedsRecovery on each
// database. The directory must hold no store. After an error it holds none either, and Open refuses it.
func Restore(source io.Reader, options Options) (err error) {
	s, err := newStore(options)
	if err != nil {
		return err
	}
	defer s.closeBucket()
	if err := s.createDirectory(options.Directory); err != nil {
		return kv.ClassifyError(err)
	}
	lock, err := kv.LockDirectory(s.options.FS, options.Directory)
	if errors.Is(err, ErrInUse) {
		return fmt.Errorf("%w: %w; restore into an empty directory", ErrInvalidArgument, err)
	} else if err != nil {
		return kv.ClassifyError(err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := s.beginRestore(); err != nil {
		return err
	}
	input, err := backup.NewReader(source)
	if err != nil {
		return err
	}
	defer input.Close()
	if s.bucket != nil {
		if err := s.bucket.SaveIdentity(); err != nil {
			return kv.ClassifyError(err)
		}
	}
	var sealedCatalogCopy []byte
	var origin backup.Origin
	if err := s.buildReplacement(func(e *engine, loader *kv.Loader) (err error) {
		origin, err = input.Restore(restoreDestination{s, loader})
		if err = errors.Join(err, loader.Flush()); err == nil {
			sealedCatalogCopy, err = e.encodeCatalogCopy()
		}
		if err == nil {
			err = s.holdRestoredObjects()
		}
		return err
	}); err != nil {
		return errors.Join(fmt.Errorf("restore backup: %w", err), s.options.FS.RemoveAll(s.joinPath(blobDirectoryName)))
	}
	if err := s.storeDetachment(); err != nil {
		return kv.ClassifyError(err)
	}
	if err := s.renameDirectory(replacementDirectoryName, engineDirectoryName); err != nil {
		return err
	}
	if err := s.getDataDirectory().ReplaceFile(catalogFileName, sealedCatalogCopy); err != nil {
		return kv.ClassifyError(err)
	}
	if !options.RestoresDetached && origin.Format < 6 {
		if err := s.reportOldBackup(origin.Time); err != nil {
			return err
		}
	}
	if origin.Loss != "" {
		s.RecordDamage(DamageEvent{Problem: "the backup was taken after damage, and may lack documents: " + origin.Loss})
	}
	return s.finishRestore()
}

// A restoreDestination is the backup.Destination of Restore.
type restoreDestination struct {
	store  *Store
	loader *kv.Loader
}

func (d restoreDestination) HasBucket() bool { return d.store.bucket != nil }

func (d restoreDestination) OpenBlobs(space layout.Keyspace) (*blob.Store, error) {
	blobs, err := d.store.openBlobs(space)
	if err != nil {
		return nil, err
	}
	return blobs.Store, nil
}

func (d restoreDestination) SetKey(key, value []byte) error {
	if layout.DecodeKind(key) == layout.KindSettings {
		stored, err := decodeSettings(value)
		if err != nil {
			return err
		}
		stored.NeedsRecovery, stored.IncarnationID, stored.DamageScope, stored.RecoverySequence = true, 0, nil, nil
		value = stored.encode()
	}
	if layout.DecodeKind(key) == layout.KindCodebook {
		if err := d.store.ensureCodebookFile(layout.DecodeKeyspace(key), value); err != nil {
			return err
		}
	}
	d.loader.Batch.Set(key, value)
	return d.loader.FlushIfFull()
}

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
