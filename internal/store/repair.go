package store

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// damagedDirectoryName keeps the engine that the latest rebuild replaced, until AcknowledgeDamage.
const damagedDirectoryName = "documents.damaged"

// errDamagedTable marks a failure after which the engine can still serve its intact blocks.
// With a damaged log or manifest it would show an older state as the current one.
var errDamagedTable = errors.New("a table is damaged")

func isNotExist(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// inspectFiles calls use while the engine's directory is locked. It reads the tables only if
// includesTables is set or a rebuild is needed anyway.
func (s *Store) inspectFiles(includesTables bool, use func(*integrity.Inspection) error) (err error) {
	// Programs of disk format 1 take only this lock.
	lockPath := s.joinPath(engineDirectoryName, kv.LockFileName)
	if _, statError := s.options.FS.Stat(lockPath); !isNotExist(statError) {
		lock, lockError := s.options.FS.Lock(lockPath)
		if lockError != nil {
			return kv.ClassifyError(kv.ClassifyLockError(lockError))
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
	}
	_, hasCatalogCopy, err := s.readCatalogCopy()
	if err != nil {
		return err
	}
	options := s.tuning.BuildPebbleOptions(s.options.Logger)
	options.EnsureDefaults()
	inspection, err := integrity.Directory{
		FS: s.options.FS, Path: s.joinPath(engineDirectoryName), Options: options, IsValid: isValidPair, MustExist: hasCatalogCopy,
	}.Inspect()
	if err == nil && (includesTables || inspection.NeedsSalvage()) {
		err = inspection.InspectTables(s.closing.Err)
	}
	switch {
	case errors.Is(err, integrity.ErrUnknownFormat):
		return fmt.Errorf("%w: %w", ErrUnsupportedFormat, err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w; if this persists, 'coppice repair' keeps what is readable", kv.ClassifyError(err))
	case err != nil:
		return kv.ClassifyError(err)
	}
	return use(inspection)
}

// isValidPair verifies what can be verified of a key and its value without any other key.
func isValidPair(key, value []byte) bool {
	if len(key) < layout.KeyPrefixLength {
		return false
	}
	var err error
	switch kind := layout.DecodeKind(key); {
	case layout.DecodeKeyspace(key) == layout.Catalog:
	case kind == layout.KindRecord:
		_, err = layout.DecodeRecord(value)
	case kind == layout.KindPointer:
		_, err = layout.DecodePointer(value)
	case kind == layout.KindSettings:
		_, err = decodeSettings(value)
	case kind == layout.KindCounters:
		_, err = layout.DecodeCounters(value)
	}
	return err == nil
}

func listDamageEvents(inspection *integrity.Inspection) (events []DamageEvent) {
	for _, problem := range inspection.Problems {
		events = append(events, DamageEvent{Problem: engineDirectoryName + "/" + problem.File + " " + problem.Description, IsLossless: problem.IsCorrectable()})
	}
	return events
}

// repairFiles runs before Pebble opens the engine's directory. It raises the alarm first, so that a
// crash during a repair cannot hide the damage.
func (s *Store) repairFiles() error {
	needsInstallation := false
	err := s.inspectFiles(s.needsRepair.Load(), func(inspection *integrity.Inspection) error {
		// No power loss precedes a reopen, so its watermark is current and a torn write was never acknowledged.
		s.hasTornTail = s.hasTornTail || inspection.HasTornTail && s.current.Load() == nil
		if len(inspection.Problems) == 0 {
			return nil
		}
		s.ballast.release()
		s.RecordDamage(listDamageEvents(inspection)...)
		s.metrics.CorruptionCount.Add(uint64(len(inspection.Problems)))
		err := kv.ClassifyError(inspection.Correct())
		if needsInstallation = inspection.NeedsSalvage(); err == nil && needsInstallation {
			err = s.buildReplacement(func(e *engine, loader *kv.Loader) error { return e.rebuildFrom(inspection, loader) })
		}
		switch {
		case err != nil && inspection.HasProblemsOutsideTables():
			return fmt.Errorf("%w: repair failed: %w", ErrCorruption, err)
		case err != nil:
			return fmt.Errorf("%w: %w, and its repair failed: %w", ErrCorruption, errDamagedTable, err)
		case !needsInstallation:
			s.metrics.repairCount.Add(1)
			s.options.Logger.Warn("damaged storage files were rebuilt in place, and nothing was lost")
		}
		return nil
	})
	if err == nil && needsInstallation {
		err = s.installRebuiltEngine()
	}
	if err == nil {
		s.needsRepair.Store(false)
	}
	return err
}

func (s *Store) installRebuiltEngine() error {
	if err := errors.Join(
		s.options.FS.MkdirAll(s.joinPath(engineDirectoryName), kv.DirectoryMode),
		s.options.FS.RemoveAll(s.joinPath(damagedDirectoryName)),
	); err != nil {
		return kv.ClassifyError(err)
	}
	if err := s.renameDirectory(engineDirectoryName, damagedDirectoryName); err != nil {
		return err
	}
	s.metrics.repairCount.Add(1)
	s.options.Logger.Warn("storage was rebuilt from its readable records", "damaged_copy", s.joinPath(damagedDirectoryName))
	return s.finishRepair()
}

// finishRepair installs a complete replacement, also after a crash between the two renames.
func (s *Store) finishRepair() error {
	_, engineError := s.options.FS.Stat(s.joinPath(engineDirectoryName))
	_, damagedError := s.options.FS.Stat(s.joinPath(damagedDirectoryName))
	_, replacementError := s.options.FS.Stat(s.joinPath(replacementDirectoryName))
	switch {
	case !isNotExist(engineError) || isNotExist(damagedError) || isNotExist(replacementError):
		return nil
	case damagedError != nil || replacementError != nil:
		return kv.ClassifyError(errors.Join(damagedError, replacementError))
	default:
		return s.renameDirectory(replacementDirectoryName, engineDirectoryName)
	}
}
