package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A StoredProfile holds the Options that decide what a directory keeps. It is stored in the catalog and in its copy.
type StoredProfile struct {
	Profile          Profile `json:"profile"`
	FingerprintBytes int64   `json:"fingerprint_bytes,omitzero"`
}

// A Description is what DescribeDirectory finds.
type Description struct {
	// Profile is nil until SaveProfile, which versions of formats 1 to 3 lack.
	Profile       *StoredProfile
	DatabaseNames []string
}

// DescribeDirectory reads the catalog of a directory that is not open, and changes nothing.
func DescribeDirectory(options Options) (description Description, err error) {
	options.Profile, options.Objects = ProfileTablet, nil
	s, err := newStore(options)
	if err != nil {
		return description, err
	}
	stored, isIntact, err := s.readCatalogCopy()
	if err == nil && !isIntact {
		stored, err = s.readEngineCatalog()
	}
	description.Profile = stored.Profile
	for _, database := range stored.Databases {
		description.DatabaseNames = append(description.DatabaseNames, database.Name)
	}
	slices.Sort(description.DatabaseNames)
	return description, err
}

// readEngineCatalog returns an empty catalog if the directory has no engine.
func (s *Store) readEngineCatalog() (stored catalogCopy, err error) {
	if _, err := s.options.FS.Stat(s.joinPath(engineDirectoryName)); isNotExist(err) {
		return stored, nil
	}
	lock, err := kv.LockDirectory(s.options.FS, s.options.Directory)
	if err != nil {
		return stored, kv.ClassifyError(err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	e, err := s.openEngine(engineDirectoryName, errors.New("the store is open for reading its catalog"))
	if err != nil {
		return stored, err
	}
	stored, err = e.buildCatalogCopy()
	return stored, errors.Join(err, e.Close(ErrClosed))
}

func buildProfileKey() []byte { return layout.Catalog.AppendPrefix(nil, layout.KindProfile) }

func (p *StoredProfile) encode() []byte {
	value, _ := json.Marshal(p) // It has only numbers.
	return value
}

func (e *engine) readProfile() (stored *StoredProfile, err error) {
	value, err := e.GetValue(buildProfileKey())
	if err == nil && value != nil {
		if err := json.Unmarshal(value, &stored); err != nil {
			return nil, fmt.Errorf("%w: stored profile: %w", ErrCorruption, err)
		}
	}
	return stored, err
}

// SaveProfile durably stores the profile of the Options. It writes nothing if that is unchanged.
func (s *Store) SaveProfile() error {
	value := (&StoredProfile{s.options.Profile, s.options.FingerprintBytes}).encode()
	return s.updateCatalog(func(g *catalogSnapshot) error {
		if stored, err := g.engine.GetValue(buildProfileKey()); err != nil || bytes.Equal(stored, value) {
			return err
		}
		if err := g.engine.checkReserveWritable(); err != nil {
			return err
		}
		batch := g.engine.NewBatch()
		batch.Set(buildProfileKey(), value)
		return g.engine.commitCatalog(batch)
	})
}

// IsReadOnly reports whether the current engine was opened for reading, on a full disk or after a failed repair.
func (s *Store) IsReadOnly() bool {
	e := s.current.Load().engine
	return e != nil && e.ReadOnlyCause != nil
}
