package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// An indexWriter adds the keys of documents to a batch. It sorts them first, because the memtable
// resumes each search from the previous key of the batch. Only flush needs the final sequences, so
// everything else runs outside the commit lock.
type indexWriter struct {
	space      layout.Keyspace
	operations []indexOperation
	// buffer holds the keys and the values, except for records.
	buffer []byte
}

// provisionalSequence+n stands for the nth sequence of a commit. It sorts above every stored sequence, as the final one will.
const provisionalSequence = 1 << 63

type indexOperation struct {
	key, value []byte
	// sequence ends the value of a pointer, and the key otherwise. It is 0 if neither has one.
	sequence uint64
	kind     operationKind
}

type operationKind uint8

const (
	operationDelete operationKind = iota
	operationSingleDelete
	operationSet
	operationSetPointer
)

var indexWriters = sync.Pool{New: func() any { return new(indexWriter) }}

// newIndexWriter returns a writer that is valid until release.
func newIndexWriter(space layout.Keyspace) *indexWriter {
	w := indexWriters.Get().(*indexWriter)
	w.space = space
	return w
}

func (w *indexWriter) release() {
	clear(w.operations)
	w.operations, w.buffer = w.operations[:0], w.buffer[:0]
	indexWriters.Put(w)
}

func (w *indexWriter) sortOperations() {
	slices.SortFunc(w.operations, func(a, b indexOperation) int { return bytes.Compare(a.key, b.key) })
}

// estimateBytes returns about what flush adds to a batch, with a margin that lets the next commit reuse its buffer.
func (w *indexWriter) estimateBytes() (byteCount int) {
	const operationOverheadBytes = 8
	for index := range w.operations {
		byteCount += operationOverheadBytes + len(w.operations[index].key) + len(w.operations[index].value)
	}
	return byteCount + byteCount/8
}

// flush adds the operations to batch in order. Provisional sequences follow lastSequence.
func (w *indexWriter) flush(batch kv.Batch, lastSequence uint64) {
	for index := 0; index < len(w.operations); index++ {
		operation := &w.operations[index]
		// Only a key without a value occurs twice: it is deleted and set again, and so stays as it is.
		if index+1 < len(w.operations) && operation.value == nil && bytes.Equal(operation.key, w.operations[index+1].key) {
			index++
			continue
		}
		sequence := resolveSequence(operation.sequence, lastSequence)
		switch operation.kind {
		case operationSet:
			if sequence != operation.sequence {
				binary.BigEndian.PutUint64(operation.key[len(operation.key)-8:], sequence)
			}
			batch.Set(operation.key, operation.value)
		case operationSetPointer:
			batch.Set(operation.key, w.take(binary.AppendUvarint(append(w.buffer, operation.value...), sequence)))
		case operationDelete:
			batch.Delete(operation.key)
		case operationSingleDelete:
			batch.SingleDelete(operation.key)
		}
	}
}

func resolveSequence(sequence, lastSequence uint64) uint64 {
	if sequence < provisionalSequence {
		return sequence
	}
	return lastSequence + (sequence - provisionalSequence)
}

// take returns what was appended to w.buffer to give extended.
func (w *indexWriter) take(extended []byte) []byte {
	start := len(w.buffer)
	w.buffer = extended
	return extended[start:]
}

func (w *indexWriter) add(kind operationKind, key, value []byte, sequence uint64) {
	w.operations = append(w.operations, indexOperation{key, value, sequence, kind})
}

// visitChannels visits the index channels of h: the whole feed, then its history.
func visitChannels(h *layout.Header, visit func(channel []byte, isCurrent bool)) {
	visit(nil, true)
	for channel, isCurrent := range h.Channels.All() {
		visit(channel, isCurrent)
	}
}

// deleteDocument deletes every key of h except its pointer.
func (w *indexWriter) deleteDocument(id string, h *layout.Header) {
	if !h.Exists() {
		return
	}
	if h.Flags&layout.FlagAttachments != 0 {
		w.add(operationDelete, w.take(w.space.AppendKey(w.buffer, layout.KindAttached, id)), nil, 0)
	}
	kind := operationSingleDelete
	if h.Flags&layout.FlagRewritten != 0 {
		kind = operationDelete
	}
	w.add(kind, w.take(w.space.AppendRecordKey(w.buffer, h.LocalityKey, h.Sequence)), nil, 0)
	visitChannels(h, func(channel []byte, isCurrent bool) {
		w.add(operationSingleDelete, w.take(w.space.AppendChannelKey(w.buffer, channel, h.Sequence)), nil, 0)
		if isCurrent && h.Flags&layout.FlagConflicted != 0 {
			w.add(operationDelete, w.take(w.space.AppendScopedKey(w.buffer, layout.KindConflict, string(channel), id)), nil, 0)
		}
	})
}

// addDocument keeps record until flush.
func (w *indexWriter) addDocument(id string, h *layout.Header, origin uint64, record []byte) {
	w.setRecord(id, h, record)
	visitChannels(h, func(channel []byte, isCurrent bool) {
		key := w.take(w.space.AppendChannelKey(w.buffer, channel, h.Sequence))
		w.add(operationSet, key, w.take(h.AppendEntry(w.buffer, id, origin, isCurrent)), h.Sequence)
		if isCurrent && h.Flags&layout.FlagConflicted != 0 {
			w.add(operationSet, w.take(w.space.AppendScopedKey(w.buffer, layout.KindConflict, string(channel), id)), nil, 0)
		}
	})
}

func (w *indexWriter) setRecord(id string, h *layout.Header, record []byte) {
	w.add(operationSet, w.take(w.space.AppendRecordKey(w.buffer, h.LocalityKey, h.Sequence)), record, h.Sequence)
	if h.Flags&layout.FlagAttachments != 0 {
		w.add(operationSet, w.take(w.space.AppendKey(w.buffer, layout.KindAttached, id)), nil, 0)
	}
	key := w.take(w.space.AppendKey(w.buffer, layout.KindPointer, id))
	w.add(operationSetPointer, key, w.take(h.BeginPointer(w.buffer)), h.Sequence)
}
