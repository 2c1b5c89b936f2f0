package store

import (
	"bytes"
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
	formatVersion       = 4
)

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

// isMigrated reports whether generation.migrate has run for any version. It is false only for a read-only engine.
func (e *engine) isMigrated() (bool, error) {
	value, err := e.GetValue(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	return value != nil, err
}

// migrate raises the version in one commit, so that older programs refuse the directory. It converts
// nothing: readers accept the keys and values of every format, and writers replace them. A
// conversion that must visit every document is only scheduled here, and runs in the background.
func (g *catalogSnapshot) migrate() error {
	key, version := layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion), []byte(strconv.Itoa(formatVersion))
	migratedVersion, err := g.engine.GetValue(key)
	if err != nil || bytes.Equal(migratedVersion, version) {
		return err
	}
	batch := g.engine.NewBatch()
	batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), version)
	batch.Set(key, version)
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		batch.Set(g.databases[name].buildStaleHeaderPrefix(), nil)
		g.databases[name].addMetadata(batch, []MetadataEntry{buildShortPathEntry("")})
	}
	if err := g.engine.commitCatalog(batch); err != nil || g.uuid == "" { // a new directory has no UUID yet
		return err
	}
	options := &g.engine.store.options
	options.Logger.Warn("migrated the data directory; earlier versions cannot open it", "directory", options.Directory, "format", formatVersion)
	if options.ObserveMigration != nil {
		options.ObserveMigration(formatVersion)
	}
	return nil
}

// maintainOlderFormats does the background work for data of older formats. The next open retries a failure.
func (d *Database) maintainOlderFormats() {
	if d.acquire() != nil {
		return
	}
	defer d.engine.Release()
	d.collector.logFailure("verifying codebooks failed", d.codebooks.verifyCodebooks())
	if d.engine.ReadOnlyCause == nil {
		d.collector.logFailure("rebuilding the headers of an earlier format failed", d.rebuildStaleHeaders())
	}
}
