package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Formats 1 and 2 stored most narrow payloads as compressedMarker, a codebook.ID and the state with
// every body compressed. A reader expands them, and the next write stores the document plainly.
// A codebook holds strings of other documents, so it never leaves the data directory.
const (
	compressedMarker      = 0 // No encoding of a non-empty state starts with it.
	compressedHeaderBytes = 1 + len(codebook.ID{})
)

// loadedCodebookBytes is the typical memory of a codebook with its tables.
const loadedCodebookBytes = 32 << 10

// codebookStore maintains the two copies of each codebook of a database.
type codebookStore struct{ database *Database }

type codebookKey struct {
	space layout.Keyspace
	id    codebook.ID
}

func newCodebookCache(cacheBytes int64) *lru.Cache[codebookKey, *codebook.Codebook] {
	cache, _ := lru.New[codebookKey, *codebook.Codebook](max(16, int(cacheBytes/2/loadedCodebookBytes))) // fails only for a capacity below 1
	return cache
}

func (k codebookKey) buildStorageKey() []byte {
	return k.space.AppendKey(nil, layout.KindCodebook, string(k.id[:]))
}

// findCodebookID returns false unless the bodies of stored are compressed.
func findCodebookID(stored *layout.Record) (id codebook.ID, isCompressed bool) {
	if stored.Flags&(layout.FlagEvicted|layout.FlagWide) != 0 || len(stored.Payload) < compressedHeaderBytes || stored.Payload[0] != compressedMarker {
		return id, false
	}
	return codebook.ID(stored.Payload[1:]), true
}

// expandRecord replaces a compressed payload with a plain one, which is valid until its next call.
func (r *reader) expandRecord(stored *layout.Record) error {
	id, isCompressed := findCodebookID(stored)
	if !isCompressed {
		return nil
	}
	book, err := r.loadCodebook(id)
	if err != nil {
		return err
	}
	state, err := revtree.ParseState(nil, stored.Payload[compressedHeaderBytes:])
	for index := 0; index < len(state.Leaves) && err == nil; index++ {
		state.Leaves[index].Body, err = book.Decompress([]byte{}, state.Leaves[index].Body)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	r.expandedPayload = state.AppendTo(r.expandedPayload[:0])
	stored.Payload = r.expandedPayload
	return nil
}

// loadCodebook reads the snapshot, in which every record has its codebook. It returns ErrCorruption
// if neither the key nor the file is intact.
func (r *reader) loadCodebook(id codebook.ID) (*codebook.Codebook, error) {
	d := r.database
	cache, key := d.engine.codebooks, codebookKey{d.space, id}
	if book, found := cache.Get(key); found {
		return book, nil
	}
	encoding, keyError := r.readValue(key.buildStorageKey())
	if codebook.ComputeID(encoding) != id {
		var fileError error
		if encoding, fileError = d.engine.store.readCodebookFile(key); encoding == nil {
			return nil, cmp.Or(keyError, fileError, d.closed.Err(), fmt.Errorf("%w: codebook %x is missing", ErrCorruption, id))
		}
	}
	book, err := codebook.Parse(encoding)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	cache.Add(key, book)
	return book, nil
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
func (c *codebookStore) restoreCodebookFiles() (map[codebookKey]bool, error) {
	d := c.database
	s, isIntact := d.engine.store, make(map[codebookKey]bool)
	return isIntact, d.read(func(r *reader) error {
		return r.scanCodebooks(func(key codebookKey, encoding []byte) error {
			isIntact[key] = codebook.ComputeID(encoding) == key.id
			if !isIntact[key] {
				return nil
			}
			if content, err := s.readCodebookFile(key); content != nil || err != nil {
				return err // An intact file was synced before its key was stored.
			}
			s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("database %q: the file of codebook %x is missing or damaged", d.name, key.id), IsLossless: true})
			return s.ensureCodebookFile(key.space, encoding)
		})
	})
}

// restoreCodebooks rewrites each lost key from its file, and each lost file from its key.
func (c *codebookStore) restoreCodebooks(setKey func(key, value []byte) error) error {
	isIntact, err := c.restoreCodebookFiles()
	if err != nil {
		return err
	}
	s := c.database.engine.store
	keys, err := s.listCodebookFiles(c.database.space)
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
func (c *codebookStore) verifyCodebooks() error {
	defer c.lockCodebooks()()
	_, err := c.restoreCodebookFiles()
	return err
}

// lockCodebooks keeps a repair from restoring a codebook that is being deleted.
func (c *codebookStore) lockCodebooks() (unlock func()) {
	d := c.database
	locks := &d.engine.store.pathLocks
	keys := locks.lock([]string{d.engine.store.getCodebookDirectory(d.space)})
	return func() { locks.unlock(keys) }
}

// scrubCodebooks restores lost copies, and deletes the codebooks that no record uses any more.
func (c *codebookStore) scrubCodebooks(ctx context.Context) error {
	d := c.database
	defer c.lockCodebooks()()
	if err := c.restoreCodebooks(func(key, value []byte) error {
		return d.commitKeys(func(batch kv.Batch) { batch.Set(key, value) })
	}); err != nil {
		return err
	}
	unused, err := c.listUnusedCodebooks(ctx)
	if err != nil || len(unused) == 0 {
		return err
	}
	// A key without its file would count as damage, so the keys go first.
	if err := d.commitDurably(func(batch kv.Batch) {
		choices := kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindCurrentChannels))
		batch.DeleteRange(choices.Lower, choices.Upper)
		for _, key := range unused {
			batch.Delete(key.buildStorageKey())
		}
	}); err != nil {
		return err
	}
	s := d.engine.store
	for _, key := range unused {
		err = errors.Join(err, s.options.FS.Remove(s.getCodebookPath(key)))
	}
	return kv.ClassifyError(errors.Join(err, integrity.SyncDirectory(s.options.FS, s.getCodebookDirectory(d.space))))
}

// listUnusedCodebooks reads every record of a database that has codebooks. An unused one stays unused.
func (c *codebookStore) listUnusedCodebooks(ctx context.Context) ([]codebookKey, error) {
	d := c.database
	keys, err := d.engine.store.listCodebookFiles(d.space)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	usedIDs := make(map[codebook.ID]bool)
	err = d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindRecord)), func(_, value []byte) error {
		stored, _ := layout.DecodeRecord(value) // A damaged record needs no codebook.
		if id, isCompressed := findCodebookID(&stored); isCompressed {
			usedIDs[id] = true
		}
		return ctx.Err()
	})
	return slices.DeleteFunc(keys, func(key codebookKey) bool { return usedIDs[key.id] }), err
}

// buildPlainRecord verifies the checksum of a record, and returns an equivalent that needs no codebook.
func (r *reader) buildPlainRecord(value []byte) ([]byte, error) {
	stored, err := layout.DecodeRecord(value)
	if _, isCompressed := findCodebookID(&stored); err != nil || !isCompressed {
		return value, err
	}
	head := value[:len(value)-len(stored.Payload)]
	if err := r.expandRecord(&stored); err != nil {
		return nil, err
	}
	value = slices.Concat(head, stored.Payload)
	layout.SealChecksum(value)
	return value, nil
}
