package store

import (
	"bytes"
	"cmp"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/codebook"
)

// A stored codebook never changes, and is deleted only with its database.

// codebookKinds holds a copy of each codebook at either end of a database's keys, so that one
// damaged block cannot make all documents of an audience unreadable.
var codebookKinds = [...]byte{kindCodebook, kindCodebookCopy}

// loadedCodebookBytes is the typical memory of a codebook with its tables.
const loadedCodebookBytes = 96 << 10

type codebookKey struct {
	space keyspace
	id    codebook.ID
}

func newLRU[K comparable, V any](capacity int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](max(1, capacity)) // fails only for a capacity below 1
	return cache
}

func (k keyspace) setCodebook(batch writeBatch, id codebook.ID, encoding []byte) {
	for _, kind := range codebookKinds {
		batch.set(k.appendKey(nil, kind, string(id[:])), encoding)
	}
}

// loadCodebook returns ErrCorruption if no copy is intact.
func (d *Database) loadCodebook(id codebook.ID) (*codebook.Codebook, error) {
	cache, key := d.engine.compression.codebooks, codebookKey{d.space, id}
	if book, found := cache.Get(key); found {
		return book, nil
	}
	var readError error
	for _, kind := range codebookKinds {
		encoding, err := d.engine.getValue(d.space.appendKey(nil, kind, string(id[:])))
		if readError = cmp.Or(readError, err); err != nil || codebook.ComputeID(encoding) != id {
			continue
		}
		book, err := codebook.Parse(encoding)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
		}
		cache.Add(key, book)
		return book, nil
	}
	return nil, cmp.Or(readError, d.closed.get(), newMissingCodebookError(id))
}

func newMissingCodebookError(id codebook.ID) error {
	return fmt.Errorf("%w: codebook %x is missing", ErrCorruption, id)
}

// scanCodebooks visits both copies of every codebook in the snapshot.
func (r *reader) scanCodebooks(visit func(id codebook.ID, encoding []byte, isIntact bool) error) error {
	for _, kind := range codebookKinds {
		if err := r.scan(newPrefixRange(r.database.space.appendPrefix(nil, kind)), func(key, value []byte) error {
			var id codebook.ID
			copy(id[:], key[keyPrefixLength:])
			return visit(id, value, codebook.ComputeID(value) == id)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkCodebooks verifies that every codebook has two intact copies.
func (r *reader) checkCodebooks() error {
	return r.scanCodebooks(func(id codebook.ID, encoding []byte, isIntact bool) error {
		for _, kind := range codebookKinds {
			stored, err := r.readValue(r.database.space.appendKey(nil, kind, string(id[:])))
			if err != nil || !isIntact || !bytes.Equal(stored, encoding) {
				return cmp.Or(err, fmt.Errorf("%w: a copy of codebook %x is missing or damaged", ErrCorruption, id))
			}
		}
		return nil
	})
}

// restoreCodebooks rewrites both copies of every codebook that has an intact one.
func (l *keyLoader) restoreCodebooks(d *Database) error {
	return d.read(func(r *reader) error {
		return r.scanCodebooks(func(id codebook.ID, encoding []byte, isIntact bool) error {
			if isIntact {
				d.space.setCodebook(l.batch, id, encoding)
			}
			return l.flushIfFull()
		})
	})
}
