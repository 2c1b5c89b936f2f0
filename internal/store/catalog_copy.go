package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-json-experiment/json"
)

// catalogFileName holds a checksum and a catalogCopy.
const catalogFileName = "catalog"

const linkMetadataPrefix = "link/"

// PutMetadata also copies these keys to a file, at the cost of two more fsyncs. A rebuild restores them from there.
const (
	LinkSettingsKey = linkMetadataPrefix + "settings"
	RenewedTokenKey = linkMetadataPrefix + "renewed-token"
)

var redundantMetadataKeys = []string{LinkSettingsKey, RenewedTokenKey}

// A catalogCopy holds what a node needs to upload its salvaged edits, whichever table it loses. It is
// written after the keys that it copies, so a crash can leave it one change behind until the next open.
type catalogCopy struct {
	NextKeyspace keyspace                  `json:"next_number"`
	Databases    map[keyspace]databaseCopy `json:"databases"`
}

type databaseCopy struct {
	Name     string            `json:"name"`
	Metadata map[string][]byte `json:"metadata"`
}

func (c *catalogCopy) isDeleted(space keyspace) bool {
	_, isListed := c.Databases[space]
	return !isListed && space != catalog && space < c.NextKeyspace
}

// readCatalogCopy returns an empty copy if the file is absent or damaged.
func (s *Store) readCatalogCopy() (stored catalogCopy, isIntact bool, err error) {
	sealed, err := s.getDataDirectory().ReadFile(catalogFileName)
	if content, checksumError := verifyChecksum(sealed); checksumError != nil || json.Unmarshal(content, &stored) != nil {
		return catalogCopy{}, false, classifyError(err)
	}
	return stored, true, nil
}

var errDamagedCatalogCopy = errors.New(catalogFileName + " is missing or fails its checksum")

// checkCatalogCopy relies on the first copy being written before the migration.
func (e *engine) checkCatalogCopy() error {
	_, isIntact, readError := e.store.readCatalogCopy()
	isMigrated, err := e.isMigrated()
	if err := errors.Join(readError, err); err != nil || isIntact || !isMigrated {
		return err
	}
	return errDamagedCatalogCopy
}

// refreshCatalogCopy runs when e is opened for writing.
func (e *engine) refreshCatalogCopy() error {
	if err := e.checkCatalogCopy(); errors.Is(err, errDamagedCatalogCopy) {
		e.store.RecordDamage(DamageEvent{Problem: err.Error(), IsLossless: true})
	} else if err != nil {
		return err
	}
	return e.saveCatalogCopy()
}

// saveCatalogCopy requires catalogSemaphore. An error ends the engine, and the next one tries again.
func (e *engine) saveCatalogCopy() error {
	directory := e.store.getDataDirectory()
	sealed, err := e.encodeCatalogCopy()
	if previous, _ := directory.ReadFile(catalogFileName); err == nil && !bytes.Equal(previous, sealed) {
		err = classifyError(directory.ReplaceFile(catalogFileName, sealed))
	}
	if err != nil {
		e.failure.set(err)
	}
	return err
}

func (e *engine) encodeCatalogCopy() ([]byte, error) {
	iterator, err := e.db.NewIter(nil)
	if err != nil {
		return nil, classifyError(err)
	}
	defer closeIterator(iterator)
	next, err := e.findUnusedKeyspace()
	current := catalogCopy{next, make(map[keyspace]databaseCopy)}
	if err := errors.Join(err, e.scanCatalog(func(name string, space keyspace) error {
		current.Databases[space] = databaseCopy{name, make(map[string][]byte)}
		return scanIterator(iterator, newPrefixRange(space.appendKey(nil, kindMetadata, linkMetadataPrefix)), func(key, value []byte) error {
			if name := string(key[keyPrefixLength:]); slices.Contains(redundantMetadataKeys, name) {
				current.Databases[space].Metadata[name] = bytes.Clone(value)
			}
			return nil
		})
	})); err != nil {
		return nil, err
	}
	content, err := json.Marshal(current, json.Deterministic(true))
	sealed := append(make([]byte, checksumLength), content...)
	sealChecksum(sealed)
	return sealed, err
}

// copyRedundantMetadata follows the commit of entries. Every update of the catalog saves the copy.
func (d *Database) copyRedundantMetadata(entries []MetadataEntry) error {
	for _, entry := range entries {
		if slices.Contains(redundantMetadataKeys, entry.Key) {
			return d.engine.store.updateCatalog(func(*generation) error { return nil })
		}
	}
	return nil
}
