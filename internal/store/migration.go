package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A format version identifies the key layout, the value encodings and the files. See docs/storage.md.
const (
	oldestFormatVersion = 1
	formatVersion       = 6
)

// A migration is one pass over the documents of a database, in the order of their ids. It runs in the
// background, and resumes after a restart.
type migration struct {
	// targetVersion is the first format version whose directories do not need the pass.
	targetVersion int
	// positionKey is a metadata key that exists until the pass ends, and is no prefix of an unrelated key.
	// Its value is positionPrefix and the last id that the pass has finished.
	positionKey string
	// migrateDocument must be idempotent, because a crash repeats up to migrationCheckpointInterval calls.
	// pointer was read without the lock of id. The function is nil if sync sessions run the pass.
	migrateDocument func(d *Database, id string, pointer *layout.Header) error
}

const (
	positionPrefix = ">"
	// migrationCheckpointInterval is the number of documents between two writes of a migration's position.
	migrationCheckpointInterval = 1024
)

// listMigrations returns every migration, in the order in which they run.
func listMigrations() []migration {
	return []migration{
		{targetVersion: 6, positionKey: staleHeaderKey, migrateDocument: (*Database).rebuildStaleHeader},
		{targetVersion: 4, positionKey: shortPathKey},
	}
}

func buildPositionEntry(positionKey, afterID string) MetadataEntry {
	return MetadataEntry{positionKey, []byte(positionPrefix + afterID)}
}

// selectMigrations returns the migrations for a directory whose layout.KindMigratedVersion has the value migratedVersion.
func selectMigrations(migratedVersion []byte) []migration {
	sourceVersion, _ := strconv.Atoi(string(migratedVersion)) // Format 1 has no value, and needs every migration.
	return slices.DeleteFunc(listMigrations(), func(m migration) bool { return m.targetVersion <= sourceVersion })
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
		for _, m := range selectMigrations(migratedVersion) {
			g.databases[name].addMetadata(batch, []MetadataEntry{buildPositionEntry(m.positionKey, "")})
		}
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
		d.collector.logFailure("converting the pending revisions of an earlier release failed", d.convertPendingRevisions())
		d.collector.logFailure("deleting attestations failed", d.deleteAttestations())
		d.collector.logFailure("migrating the documents of an earlier format failed", d.runMigrations())
	}
}

// runMigrations stops at the first failure, because a migration may depend on the earlier ones.
func (d *Database) runMigrations() error {
	for _, m := range listMigrations() {
		if m.migrateDocument == nil {
			continue
		}
		if err := d.runMigration(m); err != nil {
			return fmt.Errorf("migration %q: %w", m.positionKey, err)
		}
	}
	return nil
}

// runMigration does nothing unless m is scheduled.
func (d *Database) runMigration(m migration) error {
	documentCount := 0
	isPending, err := d.scanUnmigratedPointers(m.positionKey, func(id string, value []byte) error {
		// The next read reports a damaged pointer.
		if pointer, err := layout.DecodePointer(value); err == nil {
			if err := m.migrateDocument(d, id, &pointer); err != nil {
				return err
			}
		}
		if documentCount++; documentCount%migrationCheckpointInterval != 0 {
			return nil
		}
		return d.PutMetadataLazily(buildPositionEntry(m.positionKey, id))
	})
	if err != nil || !isPending {
		return err
	}
	markers := kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, m.positionKey))
	return d.commitDurably(func(batch kv.Batch) { batch.DeleteRange(markers.Lower, markers.Upper) })
}

// scanUnmigratedPointers visits the encoded pointers after the position under positionKey. isPending is false if that key is absent.
func (d *Database) scanUnmigratedPointers(positionKey string, visit func(id string, value []byte) error) (isPending bool, _ error) {
	var afterID string
	if err := d.read(func(r *reader) (err error) {
		key := d.space.AppendKey(nil, layout.KindMetadata, positionKey)
		// Format 4 schedules a pass with an empty value.
		if isPending, err = r.containsKey(key); err != nil {
			return err
		}
		position, err := r.readValue(key)
		afterID = strings.TrimPrefix(string(position), positionPrefix)
		return err
	}); err != nil || !isPending {
		return false, err
	}
	bounds := kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer))
	bounds.Lower = kv.ComputeSuccessor(d.space.AppendKey(nil, layout.KindPointer, afterID))
	return true, d.scanPaged(bounds, func(key, value []byte) error { return visit(string(key[layout.KeyPrefixLength:]), value) })
}

// isMigrationPending reports whether the migration with positionKey has not finished, or a read-only engine has not scheduled it.
func (r *reader) isMigrationPending(positionKey string) (bool, error) {
	version, err := r.readValue(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	if err != nil || slices.ContainsFunc(selectMigrations(version), func(m migration) bool { return m.positionKey == positionKey }) {
		return true, err
	}
	return r.containsKey(r.database.space.AppendKey(nil, layout.KindMetadata, positionKey))
}
