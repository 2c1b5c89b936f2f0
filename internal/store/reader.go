package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A reader performs point reads on one snapshot of a database. What it returns may not be durable yet.
type reader struct {
	database *Database
	// pointers and records share the snapshot. Separate iterators keep ascending seeks cheap in both ranges.
	pointers, records *pebble.Iterator
	key               []byte
	// loadedBytes is the total size of the records that readRecord returned.
	loadedBytes int
}

// read runs use with a reader, and keeps the engine open meanwhile.
func (d *Database) read(use func(*reader) error) error {
	if err := d.closed.get(); err != nil {
		return err
	}
	r, err := d.engine.openReader(d)
	if err != nil {
		return err
	}
	defer d.engine.closeReader(r)
	return use(r)
}

func (e *engine) openReader(d *Database) (*reader, error) {
	if err := e.acquire(); err != nil {
		return nil, err
	}
	// Most new ids are absent, so filters pay off in the last level too.
	iterator, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		e.release()
		return nil, classifyError(err)
	}
	return &reader{database: d, pointers: iterator}, nil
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
func (r *reader) readValue(key []byte) ([]byte, error) { return seekValue(r.pointers, key) }

// scan visits a range of the snapshot.
func (r *reader) scan(bounds keyRange, visit func(key, value []byte) error) error {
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

func (r *reader) openRecords() (err error) {
	if r.records == nil {
		r.records, err = r.pointers.Clone(pebble.CloneOptions{})
	}
	return classifyError(err)
}

// readRecord returns the verified record that h points to. It is valid until the next record is read.
func (r *reader) readRecord(id string, h *header) (record, error) {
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

// findAdjacentRecord is readRecord for records that are read in nearly ascending key order.
// It returns false if the record was replaced or is unreadable.
func (r *reader) findAdjacentRecord(id string, partition uint32, sequence uint64) (record, bool) {
	if r.openRecords() != nil {
		return record{}, false
	}
	// The limit keeps a miss from skipping over an unbounded run of deleted records.
	r.key = append(r.database.space.appendRecordKey(r.key[:0], partition, sequence), 0)
	key := r.key[:len(r.key)-1]
	if r.records.SeekGEWithLimit(key, r.key) != pebble.IterValid || !bytes.Equal(r.records.Key(), key) {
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
