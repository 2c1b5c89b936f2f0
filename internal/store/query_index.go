package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// maxIndexChannelBytes bounds the channels in an index entry. Without them, a query reads the pointer.
const maxIndexChannelBytes = 128

// queryIndexes holds the JSON indexes of a database. Every commit keeps the entries of its documents
// exact in each stored index, and indexBuilder adds those of the other documents.
type queryIndexes struct {
	// lock is a read-write lock for stored: a transaction takes one unit, and indexBuilder takes all.
	lock   *semaphore.Weighted
	stored []storedIndex

	// designVersion counts the changes of definitions, after they are applied.
	designVersion atomic.Uint64
	definitions   atomic.Pointer[indexDefinitions]
	builder       indexBuilder
}

// A storedIndex is the value of a layout.KindIndexState key.
type storedIndex struct {
	*index.Definition
	// nextRecordKey is where the build continues, and empty once it is complete.
	nextRecordKey []byte
}

func (s storedIndex) isComplete() bool { return len(s.nextRecordKey) == 0 }

func (s storedIndex) encode() []byte {
	text, _ := s.MarshalJSON() // cannot fail
	return append(layout.AppendField(nil, s.nextRecordKey), text...)
}

func (d *Database) loadIndexes() error {
	d.indexes.lock, d.indexes.builder.database = semaphore.NewWeighted(math.MaxInt32), d
	return d.read(func(r *reader) (err error) {
		d.indexes.stored, _, err = r.readStoredIndexes()
		return err
	})
}

// readStoredIndexes returns the usable indexes. hasObsolete is set if there are other entries: those of
// another collation, or those that a corrupt document has left.
func (r *reader) readStoredIndexes() (stored []storedIndex, hasObsolete bool, err error) {
	space := r.database.space
	err = r.scan(kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindIndexState)), func(key, value []byte) error {
		decoder := binread.Decoder{Data: bytes.Clone(value)}
		nextRecordKey := decoder.ReadField()
		if definition, err := index.Parse(decoder.Data); err == nil && bytes.Equal(key, space.AppendIndexPrefix(nil, layout.KindIndexState, uint64(definition.ID))) {
			stored = append(stored, storedIndex{definition, nextRecordKey})
		} else {
			hasObsolete = true
		}
		return nil
	})
	return stored, hasObsolete, err
}

// markIndexesObsolete makes the next pass of the builder start every index again.
func (d *Database) markIndexesObsolete(batch kv.Batch) {
	batch.Set(d.space.AppendPrefix(nil, layout.KindIndexState), nil)
}

// hasCompleteIndex reports whether the snapshot has the entry of every document in definition.
func (r *reader) hasCompleteIndex(definition *index.Definition) (bool, error) {
	value, err := r.readValue(r.database.space.AppendIndexPrefix(nil, layout.KindIndexState, uint64(definition.ID)))
	decoder := binread.Decoder{Data: value}
	return value != nil && len(decoder.ReadField()) == 0, err
}

func isDesignID(id string) bool { return strings.HasPrefix(id, document.DesignPrefix) }

// isQueryable reports whether queries and indexes include the document h, which exists.
func isQueryable(id string, h *layout.Header) bool {
	return h.Flags&(layout.FlagDeleted|layout.FlagEvicted|layout.FlagHidden) == 0 && !isDesignID(id)
}

// appendWinnerJSON appends the document that indexes see. The result is nil unless it isQueryable.
func (r *reader) appendWinnerJSON(dst []byte, id string, h *layout.Header, winner *revtree.Leaf) (_ []byte, err error) {
	if !isQueryable(id, h) || winner.Deleted {
		return nil, nil
	}
	loaded := *winner
	if loaded.Body, err = r.loadBody(id, winner); err != nil {
		return nil, err
	}
	return document.AppendJSON(dst, id, &loaded, document.RenderOptions{}), nil
}

func (d *Database) appendIndexKey(dst []byte, definition *index.Definition, values index.Values, id string) []byte {
	return definition.AppendStoredPosition(d.space.AppendIndexPrefix(dst, layout.KindIndexEntry, uint64(definition.ID)), values, id)
}

// appendIndexValue appends the length of id, which ends the key, and the channels.
func appendIndexValue(dst []byte, id string, h *layout.Header) []byte {
	if dst = binary.AppendUvarint(dst, uint64(len(id))); len(h.Channels) > maxIndexChannelBytes {
		return dst
	}
	return append(dst, h.Channels...)
}

// decodeIndexEntry returns results that alias its arguments. channels may be empty although the document has some.
func decodeIndexEntry(position, value []byte) (idLength int, channels layout.ChannelList, err error) {
	decoder := binread.Decoder{Data: value}
	length := decoder.ReadUvarint()
	if length == 0 || length > uint64(len(position)) {
		return 0, nil, fmt.Errorf("%w: index entry of %d bytes has an id of %d bytes", ErrCorruption, len(position), length)
	}
	return int(length), decoder.Data, nil
}

// lockIndexes keeps the stored indexes as they are until unlock.
func (d *Database) lockIndexes(weight int64) (unlock func()) {
	_ = d.indexes.lock.Acquire(context.Background(), weight) // fails only with its context
	return func() { d.indexes.lock.Release(weight) }
}

// An indexUpdate replaces the entries of the documents of one transaction.
type indexUpdate struct {
	*transaction
	previousJSON, nextJSON, key []byte
	// needsBuilder is set if a definition may have changed, or if entries have become obsolete.
	needsBuilder bool
}

// addChange requires c.next and lockIndexes, and precedes encode, which releases the bodies of a wide state.
func (u *indexUpdate) addChange(c *change) error {
	d := u.database
	u.needsBuilder = u.needsBuilder || isDesignID(c.id)
	if len(d.indexes.stored) == 0 || !c.isModified {
		return nil
	}
	previousError := c.loadError
	if u.previousJSON = u.previousJSON[:0]; previousError == nil && c.previous.Exists() {
		u.previousJSON, previousError = u.reader.appendWinnerJSON(u.previousJSON, c.id, &c.previous, &c.previousWinner)
	}
	if errors.Is(previousError, ErrCorruption) {
		// The old entries are unknown. A query verifies each entry, so they only take space until the rebuild.
		d.markIndexesObsolete(u.batch)
		u.needsBuilder, u.previousJSON = true, nil
	} else if previousError != nil {
		return previousError
	}
	var err error
	if u.nextJSON, err = u.reader.appendWinnerJSON(u.nextJSON[:0], c.id, &c.next, c.state.Winner()); err != nil {
		return d.noteReadError(c.id, err)
	}
	for _, stored := range d.indexes.stored {
		previous, next := stored.FindValues(u.previousJSON), stored.FindValues(u.nextJSON)
		if stored.isComplete() && previous.Equal(next) && slices.Equal(c.previous.Channels, c.next.Channels) {
			continue
		}
		if previous != nil {
			u.key = d.appendIndexKey(u.key[:0], stored.Definition, previous, c.id)
			u.batch.Delete(u.key)
		}
		if next != nil {
			u.key = d.appendIndexKey(u.key[:0], stored.Definition, next, c.id)
			u.batch.Set(u.key, appendIndexValue(nil, c.id, &c.next))
		}
	}
	return nil
}

// An indexChecker verifies the complete indexes for a checker.
type indexChecker struct {
	*reader
	indexes        []storedIndex
	expectedCounts []int
	hasObsolete    bool
}

func (r *reader) newIndexChecker() (*indexChecker, error) {
	stored, hasObsolete, err := r.readStoredIndexes()
	stored = slices.DeleteFunc(stored, func(s storedIndex) bool { return !s.isComplete() })
	return &indexChecker{r, stored, make([]int, len(stored)), hasObsolete}, err
}

func (c *indexChecker) checkEntries(id string, h *layout.Header, state *revtree.State) error {
	if len(c.indexes) == 0 {
		return nil
	}
	text, err := c.appendWinnerJSON(nil, id, h, state.Winner())
	for number, stored := range c.indexes {
		values := stored.FindValues(text)
		if values == nil {
			continue
		}
		c.expectedCounts[number]++
		if value, readError := c.readValue(c.database.appendIndexKey(nil, stored.Definition, values, id)); !bytes.Equal(value, appendIndexValue(nil, id, h)) {
			err = errors.Join(err, fmt.Errorf("entry of document %q in index %016x is missing or differs", id, stored.ID), readError)
		}
	}
	return err
}

// checkCounts follows checkEntries for every document, and proves that there are no other entries.
func (c *indexChecker) checkCounts() (err error) {
	for number, stored := range c.indexes {
		count := 0
		err = errors.Join(err, c.scan(c.database.getIndexBounds(stored.Definition), func(_, _ []byte) error {
			count++
			return nil
		}))
		if count != c.expectedCounts[number] && !c.hasObsolete {
			err = errors.Join(err, fmt.Errorf("query index %016x has %d entries, expected %d", stored.ID, count, c.expectedCounts[number]))
		}
	}
	return err
}

func (d *Database) getIndexBounds(definition *index.Definition) kv.Range {
	return kv.NewPrefixRange(d.space.AppendIndexPrefix(nil, layout.KindIndexEntry, uint64(definition.ID)))
}
