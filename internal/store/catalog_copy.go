package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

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
type catalogCopy catalogFile[map[layout.Keyspace]databaseCopy]

// A catalogFile has the members of a catalogCopy, with its databases decoded or encoded.
type catalogFile[T any] struct {
	NextKeyspace layout.Keyspace `json:"next_number"`
	Databases    T               `json:"databases"`
	Profile      *StoredProfile  `json:"profile,omitzero"`
}

// An encodedCatalogCopy lists its databases by ascending keyspace, so that a new one is appended.
type encodedCatalogCopy catalogFile[jsontext.Value]

// appendDatabase requires that space exceeds the keyspaces in c.Databases.
func (c *encodedCatalogCopy) appendDatabase(space layout.Keyspace, database databaseCopy) error {
	encoded, err := json.Marshal(database, json.Deterministic(true))
	members := c.Databases[:len(c.Databases)-len("}")]
	if len(members) > len("{") {
		members = append(members, ',')
	}
	c.Databases = fmt.Appendf(members, `"%d":%s}`, uint64(space), encoded)
	return err
}

func (c *encodedCatalogCopy) encodeWithChecksum() ([]byte, error) {
	content, err := json.Marshal(c, jsontext.AllowDuplicateNames(true)) // The check would hash every keyspace.
	sealed := append(make([]byte, layout.ChecksumLength), content...)
	layout.SealChecksum(sealed)
	return sealed, err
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
	return e.saveCatalogCopy(e.encodeCatalogCopy())
}

// saveCatalogCopy requires catalogSemaphore. An error, or err from encoding sealed, ends the engine, and the next one tries again.
func (e *engine) saveCatalogCopy(sealed []byte, err error) error {
	directory := e.store.getDataDirectory()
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

// encodeCatalogCopy reads all databases, and leaves e.cachedCatalogCopy as it is.
func (e *engine) encodeCatalogCopy() ([]byte, error) {
	encoded, err := e.buildEncodedCatalogCopy()
	if err != nil {
		return nil, err
	}
	return encoded.encodeWithChecksum()
}

func (e *engine) buildEncodedCatalogCopy() (*encodedCatalogCopy, error) {
	current, err := e.buildCatalogCopy()
	if err != nil {
		return nil, err
	}
	encoded := &encodedCatalogCopy{current.NextKeyspace, jsontext.Value("{}"), current.Profile}
	for _, space := range slices.Sorted(maps.Keys(current.Databases)) {
		if err := encoded.appendDatabase(space, current.Databases[space]); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// encodeCatalogCopyAfterCreation is encodeCatalogCopy after an update that has only created d.
// It reads the other databases only if the previous update was not a creation too.
func (e *engine) encodeCatalogCopyAfterCreation(d *Database) (_ []byte, err error) {
	encoded := e.cachedCatalogCopy
	if e.cachedCatalogCopy = nil; encoded == nil {
		encoded, err = e.buildEncodedCatalogCopy()
	} else if encoded.NextKeyspace, err = e.findUnusedKeyspace(); err == nil {
		err = encoded.appendDatabase(d.space, databaseCopy{Name: d.name})
	}
	if err != nil {
		return nil, err
	}
	e.cachedCatalogCopy = encoded
	return encoded.encodeWithChecksum()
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
