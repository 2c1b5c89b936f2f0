package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/revtree"
)

// A reader performs point reads on one snapshot of a database. What it returns may not be durable yet.
type reader struct {
	database *Database
	// pointers and records share the snapshot. Separate iterators keep ascending seeks cheap in both ranges.
	pointers, records *pebble.Iterator
	key               []byte
	// ticket is a commit that the snapshot includes.
	ticket uint64
	// loadedBytes is the total size of the records that readRecord returned.
	loadedBytes int
	// isAtAdjacentRecord is set while records is at the last result of findAdjacentRecord.
	isAtAdjacentRecord bool
	// isReadOnly is set if no loaded state will be modified, so that it may alias the documentCache.
	isReadOnly bool
	// codebook is the last one used.
	codebook *codebook.Codebook
	// deferredBodies, if set, receives the compressed bodies of the last state that was loaded.
	deferredBodies *compressedBodies
}

// read runs use with a reader, and keeps the engine open meanwhile.
func (d *Database) read(use func(*reader) error) error {
	if err := d.closed.get(); err != nil {
		return err
	}
	if err := d.engine.acquire(); err != nil {
		return err
	}
	r := &reader{database: d}
	defer d.engine.closeReader(r)
	return use(r)
}

// openSnapshot precedes every use of r.pointers. The first call takes the snapshot, so reads
// that the documentCache answers take none.
func (r *reader) openSnapshot() (err error) {
	if r.pointers == nil {
		r.ticket = r.database.engine.pipeline.durableTicket.Load()
		r.pointers, err = r.database.engine.openPointIterator()
	}
	return err
}

func (e *engine) openPointIterator() (*pebble.Iterator, error) {
	// Most new ids are absent, so filters pay off in the last level too.
	iterator, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return iterator, classifyError(err)
}

func (e *engine) closeReader(r *reader) {
	closeIterator(r.records)
	closeIterator(r.pointers)
	e.release()
}

// seekValue returns the value of key, valid until iterator moves, or nil if key is absent.
func seekValue(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, classifyError(iterator.Error())
	}
	value, err := iterator.ValueAndErr()
	return value, classifyError(err)
}

// readValue returns the value of key, valid until the next readValue or readHeader, or nil.
func (r *reader) readValue(key []byte) ([]byte, error) {
	if err := r.openSnapshot(); err != nil {
		return nil, err
	}
	return seekValue(r.pointers, key)
}

// containsKey invalidates the result of readValue.
func (r *reader) containsKey(key []byte) (bool, error) {
	if err := r.openSnapshot(); err != nil {
		return false, err
	}
	exists := r.pointers.SeekPrefixGE(key)
	return exists, classifyError(r.pointers.Error())
}

// scan visits a range of the snapshot.
func (r *reader) scan(bounds keyRange, visit func(key, value []byte) error) error {
	if err := r.openSnapshot(); err != nil {
		return err
	}
	iterator, err := r.pointers.Clone(pebble.CloneOptions{})
	if err != nil {
		return classifyError(err)
	}
	defer closeIterator(iterator)
	return scanIterator(iterator, bounds, visit)
}

// readHeader returns the header of id, which is zero if id is absent.
func (r *reader) readHeader(id string) (header, error) {
	r.key = r.database.space.appendKey(r.key[:0], kindPointer, id)
	value, err := r.readValue(r.key)
	if err != nil || value == nil {
		return header{}, err
	}
	return decodePointer(bytes.Clone(value))
}

// readCachedHeader is readHeader, but the result may be newer than the snapshot.
func (r *reader) readCachedHeader(id string) (header, error) {
	if cached := r.database.engine.documents.find(documentKey{r.database.space, id}); cached.exists() {
		return cached, nil
	}
	return r.readHeader(id)
}

// readHeaders visits the headers of count documents in id order, which is the cheapest order to
// read them in. It then waits until they are durable.
func (d *Database) readHeaders(count int, getID func(index int) string, visit func(r *reader, index int, h *header) error) error {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(getID(a), getID(b)) })
	var seenSequence uint64
	if err := d.read(func(r *reader) error {
		var h header
		for _, index := range order {
			var err error
			if h, err = r.readHeader(getID(index)); err != nil {
				return err
			}
			seenSequence = max(seenSequence, h.sequence)
			if err := visit(r, index, &h); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return d.waitForSequence(seenSequence)
}

// openRecords precedes every use of r.records.
func (r *reader) openRecords() (err error) {
	r.isAtAdjacentRecord = false
	if err = r.openSnapshot(); err == nil && r.records == nil {
		// A record that a pointer names exists, so the filters of the last level are skipped.
		r.records, err = r.pointers.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}})
	}
	return classifyError(err)
}

// readRecord returns the verified record that h points to. It is valid until the next record is read.
func (r *reader) readRecord(id string, h *header) (record, error) {
	if h.payload != nil {
		return record{channels: h.channels, payload: h.payload}, nil
	}
	if err := r.openRecords(); err != nil {
		return record{}, err
	}
	r.key = r.database.space.appendRecordKey(r.key[:0], h.partition, h.sequence)
	value, err := seekValue(r.records, r.key)
	if err != nil {
		return record{}, err
	}
	if value == nil {
		return record{}, fmt.Errorf("%w: record at sequence %d is missing", ErrCorruption, h.sequence)
	}
	r.loadedBytes += len(value)
	stored, err := decodeRecord(value)
	if err == nil && string(stored.id) != id {
		err = fmt.Errorf("%w: record at sequence %d belongs to another document", ErrCorruption, h.sequence)
	}
	return stored, err
}

// readAndCacheRecord is readRecord for a document that is likely to be used again.
func (r *reader) readAndCacheRecord(id string, h *header) (record, error) {
	stored, err := r.readRecord(id, h)
	if err == nil && h.payload == nil {
		r.database.engine.documents.add(documentKey{r.database.space, id}, h, stored.payload, r.ticket)
	}
	return stored, err
}

// cacheState caches a narrow state with its bodies decompressed.
func (r *reader) cacheState(id string, h *header, state *revtree.State) {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	if cache := r.database.engine.documents; cache != nil && r.loadedBytes <= cache.shardBytes {
		*buffer = revtree.AppendState((*buffer)[:0], state)
		cache.add(documentKey{r.database.space, id}, h, *buffer, r.ticket)
	}
}

// findAdjacentRecord is readRecord for records that are read in nearly ascending key order.
// It returns false if the record was replaced or is unreadable.
func (r *reader) findAdjacentRecord(id string, partition uint32, sequence uint64) (record, bool) {
	wasAtAdjacentRecord := r.isAtAdjacentRecord
	if r.openRecords() != nil {
		return record{}, false
	}
	// The limit keeps a miss from skipping over an unbounded run of deleted records.
	r.key = append(r.database.space.appendRecordKey(r.key[:0], partition, sequence), 0)
	key := r.key[:len(r.key)-1]
	isAtKey := func(state pebble.IterValidityState) bool {
		return state == pebble.IterValid && bytes.Equal(r.records.Key(), key)
	}
	// A step advances one level, whereas a seek visits all of them.
	canStep := wasAtAdjacentRecord && bytes.HasPrefix(r.records.Key(), key[:len(key)-8]) && decodeKeySequence(r.records.Key()) < sequence
	r.isAtAdjacentRecord = canStep && isAtKey(r.records.NextWithLimit(r.key)) || isAtKey(r.records.SeekGEWithLimit(key, r.key))
	if !r.isAtAdjacentRecord {
		return record{}, false
	}
	value, err := r.records.ValueAndErr()
	if err != nil {
		return record{}, false
	}
	stored, err := decodeRecord(value)
	return stored, err == nil && string(stored.id) == id
}

// noteReadError reports err if it is corruption of the document id, and returns it.
func (d *Database) noteReadError(id string, err error) error {
	if errors.Is(err, ErrCorruption) {
		return d.reportCorruptDocument(id, err)
	}
	return err
}
