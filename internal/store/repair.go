package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/portmere/coppice/internal/integrity"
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
	lockPath := s.joinPath(engineDirectoryName, lockFileName)
	if _, statError := s.options.FS.Stat(lockPath); !isNotExist(statError) {
		lock, lockError := s.options.FS.Lock(lockPath)
		if lockError != nil {
			return classifyError(classifyLockError(lockError))
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
	}
	_, hasCatalogCopy, err := s.readCatalogCopy()
	if err != nil {
		return err
	}
	options := s.tuning.buildPebbleOptions(s.options.Logger)
	options.EnsureDefaults()
	inspection, err := integrity.Directory{
		FS: s.options.FS, Path: s.joinPath(engineDirectoryName), Options: options, IsValid: isValidPair, MustExist: hasCatalogCopy,
	}.Inspect()
	if err == nil && (includesTables || inspection.NeedsSalvage()) {
		err = inspection.InspectTables(s.closing.get)
	}
	switch {
	case errors.Is(err, integrity.ErrUnknownFormat):
		return fmt.Errorf("%w: %w", ErrUnsupportedFormat, err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w; if this persists, 'coppice repair' keeps what is readable", classifyError(err))
	case err != nil:
		return classifyError(err)
	}
	return use(inspection)
}

// isValidPair verifies what can be verified of a key and its value without any other key.
func isValidPair(key, value []byte) bool {
	if len(key) < keyPrefixLength {
		return false
	}
	var err error
	switch kind := key[keyPrefixLength-1]; {
	case decodeKeyspace(key) == catalog:
	case kind == kindRecord:
		_, err = decodeRecord(value)
	case kind == kindPointer:
		_, err = decodePointer(value)
	case kind == kindSettings:
		_, err = decodeSettings(value)
	case kind == kindCounters:
		_, err = decodeCounters(value)
	}
	return err == nil
}

func listDamageEvents(inspection *integrity.Inspection) (events []DamageEvent) {
	for _, problem := range inspection.Problems {
		events = append(events, DamageEvent{Problem: engineDirectoryName + "/" + problem.File + " " + problem.Description, IsLossless: problem.IsCorrectable()})
	}
	return events
}

// checkTableSizes finds a missing or truncated table without reading any.
func (e *engine) checkTableSizes(directoryName string) error {
	levels, err := e.db.SSTables()
	if isNotExist(err) {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	for _, table := range slices.Concat(levels...) {
		path := e.store.joinPath(directoryName, table.BackingSSTNum.String()+".sst")
		if info, err := e.store.options.FS.Stat(path); err != nil {
			return err
		} else if uint64(info.Size()) != table.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorruption, path, info.Size(), table.Size)
		}
	}
	return err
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
		s.metrics.corruptionCount.Add(uint64(len(inspection.Problems)))
		err := classifyError(inspection.Correct())
		if needsInstallation = inspection.NeedsSalvage(); err == nil && needsInstallation {
			err = s.buildReplacement(func(l *keyLoader) error { return rebuildEngine(l, inspection) })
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
		s.options.FS.MkdirAll(s.joinPath(engineDirectoryName), directoryMode),
		s.options.FS.RemoveAll(s.joinPath(damagedDirectoryName)),
	); err != nil {
		return classifyError(err)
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
		return classifyError(errors.Join(damagedError, replacementError))
	default:
		return s.renameDirectory(replacementDirectoryName, engineDirectoryName)
	}
}
