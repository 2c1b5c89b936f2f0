package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A reader performs point reads on one snapshot of a database. What it returns may not be durable yet.
type reader struct {
	database *Database
	// pointers and records share the snapshot. Separate iterators keep ascending seeks cheap in both ranges.
	pointers, records *kv.Iterator
	key               []byte
	// commitIndex is a commit that the snapshot includes.
	commitIndex uint64
	// loadedBytes is the total size of the payloads that readRecord returned.
	loadedBytes int
	// adjacentCount counts the calls of findAdjacentRecord.
	adjacentCount uint64
	// isAtAdjacentRecord is set while records is at the last result of findAdjacentRecord.
	isAtAdjacentRecord bool
	// fillsCache makes readRecord add what it reads to the documentCache.
	fillsCache bool
	// loadedPayload is what the last narrow state that was loaded aliases.
	loadedPayload []byte
	// expandedPayload belongs to expandRecord.
	expandedPayload []byte
}

// read runs use with a reader, and keeps the engine open meanwhile.
func (d *Database) read(use func(*reader) error) error {
	if err := d.closed.Err(); err != nil {
		return err
	}
	if err := d.engine.Acquire(); err != nil {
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
		r.commitIndex = r.database.engine.DurableCommitIndex()
		// Most new ids are absent.
		r.pointers, err = r.database.engine.NewPointIterator()
	}
	return err
}

func (e *engine) closeReader(r *reader) {
	if r.adjacentCount >= recordsPerOperation {
		e.store.metrics.transferReadCount.Add(r.adjacentCount / recordsPerOperation)
	}
	r.closeIterators()
	e.Release()
}

func (r *reader) closeIterators() {
	r.records.Close()
	r.pointers.Close()
}

// readValue returns the value of key, valid until the next readValue or readHeader, or nil.
func (r *reader) readValue(key []byte) ([]byte, error) {
	if err := r.openSnapshot(); err != nil {
		return nil, err
	}
	return r.pointers.SeekValue(key)
}

// containsKey invalidates the result of readValue.
func (r *reader) containsKey(key []byte) (bool, error) {
	if err := r.openSnapshot(); err != nil {
		return false, err
	}
	return r.pointers.Contains(key)
}

// scan visits a range of the snapshot.
func (r *reader) scan(bounds kv.Range, visit func(key, value []byte) error) error {
	if err := r.openSnapshot(); err != nil {
		return err
	}
	iterator, err := r.pointers.Clone()
	if err != nil {
		return err
	}
	defer iterator.Close()
	return iterator.Scan(bounds, visit)
}

// readHeader returns the header of id, which is zero if id is absent.
func (r *reader) readHeader(id string) (layout.Header, error) {
	r.key = r.database.space.AppendKey(r.key[:0], layout.KindPointer, id)
	read := r.readValue
	if useGet {
		_ = r.openSnapshot()
		read = r.database.engine.GetValue
	}
	value, err := read(r.key)
	if err != nil || value == nil {
		return layout.Header{}, err
	}
	return layout.DecodePointer(bytes.Clone(value))
}

// readCachedHeader is readHeader, but the result may be newer than the snapshot.
func (r *reader) readCachedHeader(id string) (layout.Header, error) {
	if cached := r.database.engine.documents.find(documentKey{r.database.space, id}); cached.Exists() {
		return cached, nil
	}
	return r.readHeader(id)
}

// readHeaders visits the headers of count documents in id order, which is the cheapest order to
// read them in. It then waits until they are durable.
func (d *Database) readHeaders(count int, getID func(index int) string, visit func(r *reader, index int, h *layout.Header) error) error {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(getID(a), getID(b)) })
	var seenSequence uint64
	if err := d.read(func(r *reader) error {
		var h layout.Header
		for _, index := range order {
			var err error
			if h, err = r.readHeader(getID(index)); err != nil {
				return err
			}
			seenSequence = max(seenSequence, h.Sequence)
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
		r.records, err = r.pointers.Clone()
	}
	return err
}

// readRecord returns the verified record that h points to. It is valid until the next record is read.
func (r *reader) readRecord(id string, h *layout.Header) (layout.Record, error) {
	if h.Payload != nil {
		r.loadedBytes += len(h.Payload)
		return layout.Record{Channels: h.Channels, Payload: h.Payload}, nil
	}
	if err := r.openRecords(); err != nil {
		return layout.Record{}, err
	}
	r.key = r.database.space.AppendRecordKey(r.key[:0], h.LocalityKey, h.Sequence)
	value, err := r.records.SeekValue(r.key)
	if err != nil {
		return layout.Record{}, err
	}
	if value == nil {
		return layout.Record{}, fmt.Errorf("%w: record at sequence %d is missing", ErrCorruption, h.Sequence)
	}
	stored, err := layout.DecodeRecord(value)
	if err == nil && string(stored.ID) != id {
		err = fmt.Errorf("%w: record at sequence %d belongs to another document", ErrCorruption, h.Sequence)
	}
	if err == nil {
		err = r.expandRecord(&stored)
	}
	if err == nil && r.fillsCache {
		r.database.engine.documents.add(documentKey{r.database.space, id}, h, stored.Payload, r.commitIndex)
	}
	r.loadedBytes += len(stored.Payload)
	return stored, err
}

// findAdjacentRecord is readRecord for records that are read in nearly ascending key order.
// It returns false if the record was replaced or is unreadable.
func (r *reader) findAdjacentRecord(id string, localityKey uint32, sequence uint64) (layout.Record, bool) {
	wasAtAdjacentRecord := r.isAtAdjacentRecord
	r.adjacentCount++
	if r.openRecords() != nil {
		return layout.Record{}, false
	}
	// The limit keeps a miss from skipping over an unbounded run of deleted records.
	r.key = append(r.database.space.AppendRecordKey(r.key[:0], localityKey, sequence), 0)
	key := r.key[:len(r.key)-1]
	isAtKey := func(isValid bool) bool { return isValid && bytes.Equal(r.records.Key(), key) }
	// A step advances one level, whereas a seek visits all of them.
	canStep := wasAtAdjacentRecord && bytes.HasPrefix(r.records.Key(), key[:len(key)-8]) && layout.DecodeKeySequence(r.records.Key()) < sequence
	r.isAtAdjacentRecord = canStep && isAtKey(r.records.NextWithLimit(r.key)) || isAtKey(r.records.SeekWithLimit(key, r.key))
	if !r.isAtAdjacentRecord {
		return layout.Record{}, false
	}
	value, err := r.records.Value()
	if err != nil {
		return layout.Record{}, false
	}
	stored, err := layout.DecodeRecord(value)
	return stored, err == nil && string(stored.ID) == id && r.expandRecord(&stored) == nil
}

// noteReadError reports err if it is corruption of the document id, and returns it.
func (d *Database) noteReadError(id string, err error) error {
	if errors.Is(err, ErrCorruption) {
		return d.reportCorruptDocument(id, err)
	}
	return err
}

var useGet = kv.Knob("get", 0) == 1
