package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A stored codebook never changes, and is deleted only with its database.

// loadedCodebookBytes is the typical memory of a codebook with its tables.
const loadedCodebookBytes = 96 << 10

type codebookKey struct {
	space layout.Keyspace
	id    codebook.ID
}

func newLRU[K comparable, V any](capacity int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](max(1, capacity)) // fails only for a capacity below 1
	return cache
}

func (k codebookKey) buildStorageKey() []byte {
	return k.space.AppendKey(nil, layout.KindCodebook, string(k.id[:]))
}

// loadCodebook returns ErrCorruption if neither the key nor the file is intact.
func (d *Database) loadCodebook(id codebook.ID) (*codebook.Codebook, error) {
	cache, key := d.engine.compression.codebooks, codebookKey{d.space, id}
	if book, found := cache.Get(key); found {
		return book, nil
	}
	encoding, keyError := d.engine.GetValue(key.buildStorageKey())
	if codebook.ComputeID(encoding) != id {
		var fileError error
		if encoding, fileError = d.engine.store.readCodebookFile(key); encoding == nil {
			return nil, cmp.Or(keyError, fileError, d.closed.Err(), newMissingCodebookError(id))
		}
	}
	book, err := codebook.Parse(encoding)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	cache.Add(key, book)
	return book, nil
}

func newMissingCodebookError(id codebook.ID) error {
	return fmt.Errorf("%w: codebook %x is missing", ErrCorruption, id)
}

// scanCodebooks visits the codebook keys in the snapshot.
func (r *reader) scanCodebooks(visit func(key codebookKey, encoding []byte) error) error {
	space := r.database.space
	return r.scan(kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindCodebook)), func(storageKey, value []byte) error {
		key := codebookKey{space: space}
		copy(key.id[:], storageKey[layout.KeyPrefixLength:])
		return visit(key, value)
	})
}

// checkCodebooks verifies that every codebook key is intact and has its file.
func (r *reader) checkCodebooks() error {
	return r.scanCodebooks(func(key codebookKey, encoding []byte) error {
		content, err := r.database.engine.store.readCodebookFile(key)
		if err == nil && (content == nil || !bytes.Equal(content, encoding)) {
			err = fmt.Errorf("%w: a copy of codebook %x is missing or damaged", ErrCorruption, key.id)
		}
		return err
	})
}

// restoreCodebookFiles rewrites each lost file from its key, and returns which keys are intact.
func (d *Database) restoreCodebookFiles() (map[codebookKey]bool, error) {
	s, isIntact := d.engine.store, make(map[codebookKey]bool)
	return isIntact, d.read(func(r *reader) error {
		return r.scanCodebooks(func(key codebookKey, encoding []byte) error {
			if isIntact[key] = codebook.ComputeID(encoding) == key.id; !isIntact[key] {
				return nil
			}
			if content, _ := s.readCodebookFile(key); content != nil {
				return nil // It was synced before its key was stored.
			}
			s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("database %q: the file of codebook %x is missing or damaged", d.name, key.id), IsLossless: true})
			return s.ensureCodebookFile(key.space, encoding)
		})
	})
}

// restoreCodebooks rewrites each lost key from its file, and each lost file from its key.
func (d *Database) restoreCodebooks(setKey func(key, value []byte) error) error {
	isIntact, err := d.restoreCodebookFiles()
	if err != nil {
		return err
	}
	s := d.engine.store
	keys, err := s.listCodebookFiles(d.space)
	for _, key := range keys {
		if err == nil && !isIntact[key] {
			err = s.restoreCodebookKey(key, setKey)
		}
	}
	return err
}

// restoreCodebookKey does nothing if the file is damaged too.
func (s *Store) restoreCodebookKey(key codebookKey, setKey func(key, value []byte) error) error {
	encoding, err := s.readCodebookFile(key)
	if encoding == nil {
		return err
	}
	// The file may have no key because its fsync failed.
	if err := s.ensureCodebookFile(key.space, encoding); err != nil {
		return err
	}
	return setKey(key.buildStorageKey(), encoding)
}

// verifyCodebooks runs once after each open, because nothing else reads the second copies.
func (d *Database) verifyCodebooks() {
	if d.acquire() != nil {
		return
	}
	defer d.engine.Release()
	_, err := d.restoreCodebookFiles()
	d.collector.logFailure("verifying codebooks failed", err)
}

// scrubCodebooks is a step of Compact.
func (d *Database) scrubCodebooks(context.Context) error {
	return d.restoreCodebooks(func(key, value []byte) error {
		return d.commitKeys(func(batch kv.Batch) { batch.Set(key, value) })
	})
}
