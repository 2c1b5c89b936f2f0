package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// catalogFileName holds a checksum and a catalogCopy.
const catalogFileName = "catalog"

const linkMetadataPrefix = "link/"

// PutMetadata also copies these keys to a file, at the cost of two more fsyncs. A rebuild restores them from there.
const (
	LinkSettingsKey = linkMetadataPrefix + "settings"
	RenewedTokenKey = linkMetadataPrefix + "renewed-token"
	// PublicKeysKey holds a hub's copy of the records of signing keys.
	PublicKeysKey = linkMetadataPrefix + "public-keys"
)

var redundantMetadataKeys = []string{LinkSettingsKey, RenewedTokenKey, PublicKeysKey}

// A catalogCopy holds what a node needs to upload its salvaged edits, whichever table it loses. It is
// written after the keys that it copies, so a crash can leave it one change behind until the next open.
type catalogCopy struct {
	NextKeyspace layout.Keyspace                  `json:"next_number"`
	Databases    map[layout.Keyspace]databaseCopy `json:"databases"`
	Profile      *StoredProfile                   `json:"profile,omitzero"`
}

type databaseCopy struct {
	Name     string            `json:"name"`
	Metadata map[string][]byte `json:"metadata"`
}

// readCatalogCopy returns an empty copy if the file is absent or damaged.
func (s *Store) readCatalogCopy() (stored catalogCopy, isIntact bool, err error) {
	sealed, err := s.getDataDirectory().ReadFile(catalogFileName)
	if content, checksumError := layout.VerifyChecksum(sealed); checksumError != nil || json.Unmarshal(content, &stored) != nil {
		return catalogCopy{}, false, kv.ClassifyError(err)
	}
	return stored, true, nil
}

var errDamagedCatalogCopy = errors.New(catalogFileName + " is missing or fails its checksum")

// checkCatalogCopy relies on the first copy being written before the first migration.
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
		err = kv.ClassifyError(directory.ReplaceFile(catalogFileName, sealed))
	}
	if err != nil {
		e.Failure.Set(err)
	}
	return err
}

func (e *engine) buildCatalogCopy() (catalogCopy, error) {
	iterator, err := e.NewIterator()
	if err != nil {
		return catalogCopy{}, err
	}
	defer iterator.Close()
	next, err := e.findUnusedKeyspace()
	profile, profileError := e.readProfile()
	current := catalogCopy{next, make(map[layout.Keyspace]databaseCopy), profile}
	return current, errors.Join(err, profileError, e.scanCatalog(func(name string, space layout.Keyspace) error {
		current.Databases[space] = databaseCopy{name, make(map[string][]byte)}
		return iterator.Scan(kv.NewPrefixRange(space.AppendKey(nil, layout.KindMetadata, linkMetadataPrefix)), func(key, value []byte) error {
			if name := string(key[layout.KeyPrefixLength:]); slices.Contains(redundantMetadataKeys, name) {
				current.Databases[space].Metadata[name] = bytes.Clone(value)
			}
			return nil
		})
	}))
}

func (e *engine) encodeCatalogCopy() ([]byte, error) {
	current, err := e.buildCatalogCopy()
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(current, json.Deterministic(true))
	sealed := append(make([]byte, layout.ChecksumLength), content...)
	layout.SealChecksum(sealed)
	return sealed, err
}

// copyRedundantMetadata follows the commit of entries. Every update of the catalog saves the copy.
func (m *metadataStore) copyRedundantMetadata(entries []MetadataEntry) error {
	for _, entry := range entries {
		if slices.Contains(redundantMetadataKeys, entry.Key) {
			return m.engine.store.updateCatalog(func(*catalogSnapshot) error { return nil })
		}
	}
	return nil
}
