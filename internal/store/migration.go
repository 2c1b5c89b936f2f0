package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A format version identifies the key layout, the value encodings and the files. See docs/storage.md.
const (
	oldestFormatVersion = 1
	formatVersion       = 2
)

// A migrationStep converts one database to formatVersion, before the Store is used. It reads d and
// writes through l, calling l.flushIfFull as it goes.
//
// A step must be idempotent and accept keys of both versions: every step runs again after a crash
// during the migration, and after a repair that lost layout.KindMigratedVersion. A read-only engine (Check,
// a full disk) does not migrate, so readers must accept the old keys too; see engine.isMigrated.
type migrationStep func(d *Database, l *keyLoader) error

// listMigrationSteps returns the steps in the order in which they run.
func listMigrationSteps() []migrationStep {
	return []migrationStep{listStaleWinners}
}

// checkFormat accepts an engine that has a supported format version or no keys at all.
func (e *engine) checkFormat() error {
	value, err := e.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindVersion))
	if err != nil {
		return err
	}
	if value == nil {
		return e.Scan(kv.Range{}, func(_, _ []byte) error {
			return fmt.Errorf("%w: directory has data but no format version", ErrUnsupportedFormat)
		})
	}
	if version, err := strconv.Atoi(string(value)); err != nil || version < oldestFormatVersion || version > formatVersion {
		return fmt.Errorf("%w: directory has version %q, expected %d to %d", ErrUnsupportedFormat, value, oldestFormatVersion, formatVersion)
	}
	return nil
}

// isMigrated reports whether every migration step has finished. It is false only for a read-only engine.
func (e *engine) isMigrated() (bool, error) {
	value, err := e.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	return string(value) == strconv.Itoa(formatVersion), err
}

// migrate converts g to formatVersion. A crash keeps a prefix of its commits: the first raises the
// version, so that older programs refuse a partly converted directory, and the last records the end.
func (g *generation) migrate(steps []migrationStep) error {
	if isMigrated, err := g.engine.isMigrated(); err != nil || isMigrated {
		return err
	}
	l := &keyLoader{engine: g.engine, batch: g.engine.NewBatch()}
	defer func() { l.batch.Close() }()
	version := []byte(strconv.Itoa(formatVersion))
	l.batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), version)
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		for _, step := range steps {
			if err := errors.Join(l.flush(), step(g.databases[name], l)); err != nil {
				return fmt.Errorf("migrate database %q to format version %d: %w", name, formatVersion, err)
			}
		}
	}
	l.batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion), version)
	return l.flush()
}
