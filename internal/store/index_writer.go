package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

// An indexWriter adds the keys of documents to a batch. It sorts them first, because the memtable
// resumes each search from the previous key of the batch.
type indexWriter struct {
	space      keyspace
	operations []indexOperation
	// buffer holds the keys and the values, except for records.
	buffer []byte
}

type indexOperation struct {
	key, value []byte
	index      uint32
	kind       operationKind
}

type operationKind uint8

const (
	operationSet operationKind = iota
	operationDelete
	operationSingleDelete
)

var indexWriters = sync.Pool{New: func() any { return new(indexWriter) }}

// newIndexWriter returns a writer that is valid until flush.
func newIndexWriter(space keyspace) *indexWriter {
	w := indexWriters.Get().(*indexWriter)
	w.space = space
	return w
}

func (w *indexWriter) flush(batch writeBatch) {
	// A key may be deleted and set again, so the order of equal keys matters.
	slices.SortFunc(w.operations, func(a, b indexOperation) int {
		return cmp.Or(bytes.Compare(a.key, b.key), int(a.index)-int(b.index))
	})
	for _, operation := range w.operations {
		switch operation.kind {
		case operationSet:
			batch.set(operation.key, operation.value)
		case operationDelete:
			batch.delete(operation.key)
		case operationSingleDelete:
			batch.singleDelete(operation.key)
		}
	}
	clear(w.operations)
	w.operations, w.buffer = w.operations[:0], w.buffer[:0]
	indexWriters.Put(w)
}

// take returns what was appended to w.buffer to give extended.
func (w *indexWriter) take(extended []byte) []byte {
	start := len(w.buffer)
	w.buffer = extended
	return extended[start:]
}

func (w *indexWriter) add(kind operationKind, key, value []byte) {
	w.operations = append(w.operations, indexOperation{key, value, uint32(len(w.operations)), kind})
}

// visitChannels visits the index channels of h: the whole feed, then its history.
func visitChannels(h *header, visit func(channel []byte, inAudience bool)) {
	visit(nil, true)
	for channel, inAudience := range h.channels.all() {
		visit(channel, inAudience)
	}
}

// deleteDocument deletes every key of h except its pointer.
func (w *indexWriter) deleteDocument(id string, h *header) {
	if !h.exists() {
		return
	}
	if h.flags&flagAttachments != 0 {
		w.add(operationDelete, w.take(w.space.appendKey(w.buffer, kindAttached, id)), nil)
	}
	kind := operationSingleDelete
	if h.flags&flagRewritten != 0 {
		kind = operationDelete
	}
	w.add(kind, w.take(w.space.appendRecordKey(w.buffer, h.partition, h.sequence)), nil)
	visitChannels(h, func(channel []byte, inAudience bool) {
		w.add(operationSingleDelete, w.take(w.space.appendChannelKey(w.buffer, channel, h.sequence)), nil)
		if inAudience && h.flags&flagConflicted != 0 {
			w.add(operationDelete, w.take(w.space.appendScopedKey(w.buffer, kindConflict, string(channel), id)), nil)
		}
	})
}

// addDocument keeps record until flush.
func (w *indexWriter) addDocument(id string, h *header, origin uint64, record []byte) {
	w.setRecord(id, h, record)
	visitChannels(h, func(channel []byte, inAudience bool) {
		key := w.take(w.space.appendChannelKey(w.buffer, channel, h.sequence))
		w.add(operationSet, key, w.take(h.appendEntry(w.buffer, id, origin, inAudience)))
		if inAudience && h.flags&flagConflicted != 0 {
			w.add(operationSet, w.take(w.space.appendScopedKey(w.buffer, kindConflict, string(channel), id)), nil)
		}
	})
}

func (w *indexWriter) setRecord(id string, h *header, record []byte) {
	w.add(operationSet, w.take(w.space.appendRecordKey(w.buffer, h.partition, h.sequence)), record)
	if h.flags&flagAttachments != 0 {
		w.add(operationSet, w.take(w.space.appendKey(w.buffer, kindAttached, id)), nil)
	}
	key := w.take(w.space.appendKey(w.buffer, kindPointer, id))
	w.add(operationSet, key, w.take(h.appendPointer(w.buffer)))
}

func (w *indexWriter) setCounters(totals *counters) {
	key := w.take(w.space.appendPrefix(w.buffer, kindCounters))
	w.add(operationSet, key, w.take(totals.appendTo(w.buffer)))
}
