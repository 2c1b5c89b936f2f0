package store

import (
	"encoding/binary"
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A wide document (revtree.State.IsWide) keeps only its head in its record. Every leaf, body and
// version vector entry has a key of its own, so a change writes what it changed, in the record's batch.
// See journal/wide-documents.md.
const (
	partBody          = 'b' // revision -> body
	partLeaf          = 'l' // revision -> leaf with its path
	partVersionVector = 's' // writer -> counter
)

// appendPartRevision sorts by descending revision, the order in which a transfer reads bodies.
func appendPartRevision(dst []byte, part byte, revision revtree.RevisionID) []byte {
	dst = append(dst, part)
	start := len(dst)
	dst = revtree.AppendRevisionID(binary.BigEndian.AppendUint64(dst, revision.Generation()), revision)
	for index := start; index < len(dst); index++ {
		dst[index] = ^dst[index]
	}
	return dst
}

// partWriter implements revtree.PartWriter on a batch.
type partWriter struct {
	batch kv.Batch
	// prefix has spare capacity, in which each key is built.
	prefix, value []byte
}

func newPartWriter(t *transaction, id string) *partWriter {
	return &partWriter{batch: t.batch, prefix: t.database.space.AppendWidePrefix(make([]byte, 0, len(id)+64), id)}
}

func (w *partWriter) Reserve(byteCount int) { w.batch.Reserve(byteCount) }

func (w *partWriter) setPart(key, content []byte) {
	w.value = append(append(w.value[:0], 0, 0, 0, 0), content...)
	layout.SealChecksum(w.value)
	w.batch.Set(key, w.value)
}

func (w *partWriter) SetLeaf(revision revtree.RevisionID, encoded []byte) {
	w.setPart(appendPartRevision(w.prefix, partLeaf, revision), encoded)
}

func (w *partWriter) SetBody(revision revtree.RevisionID, body []byte) {
	w.setPart(appendPartRevision(w.prefix, partBody, revision), body)
}

func (w *partWriter) DeleteLeaf(revision revtree.RevisionID) {
	w.batch.Delete(appendPartRevision(w.prefix, partLeaf, revision))
	w.batch.Delete(appendPartRevision(w.prefix, partBody, revision))
}

// SetVersionVectorEntry needs no checksum: the digest covers the writer and the counter.
func (w *partWriter) SetVersionVectorEntry(writer revtree.WriterID, encoded []byte) {
	w.batch.Set(binary.BigEndian.AppendUint64(append(w.prefix, partVersionVector), uint64(writer)), encoded)
}

// assembleState reads every part of id except the bodies.
func (r *reader) assembleState(id string, head []byte) (*revtree.State, error) {
	prefix := r.database.space.AppendWidePrefix(nil, id)
	bounds := kv.Range{Upper: kv.ComputePrefixEnd(prefix), Lower: append(r.database.space.AppendWidePrefix(nil, id), partLeaf)}
	var assembler revtree.Assembler
	if err := r.readParts(&assembler, len(prefix), bounds); err != nil {
		return nil, err
	}
	state, err := assembler.BuildState(head)
	return state, markCorrupt(err)
}

// readParts adds the leaves and version vector entries within bounds to assembler.
func (r *reader) readParts(assembler *revtree.Assembler, prefixLength int, bounds kv.Range) error {
	return r.scan(bounds, func(key, value []byte) error {
		if suffix := key[prefixLength:]; len(suffix) == 9 && suffix[0] == partVersionVector {
			return markCorrupt(assembler.AddVersionVectorEntry(revtree.WriterID(binary.BigEndian.Uint64(suffix[1:])), value))
		}
		content, err := layout.VerifyChecksum(value)
		if err != nil {
			return err
		}
		return markCorrupt(assembler.AddLeaf(content))
	})
}

// markCorrupt wraps the error of decoding a stored part, unless it is nil.
func markCorrupt(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return nil
}

// readWideBody returns a verified body that is valid until the next record or body is read.
func (r *reader) readWideBody(id string, revision revtree.RevisionID) ([]byte, error) {
	if err := r.openRecords(); err != nil {
		return nil, err
	}
	r.key = appendPartRevision(r.database.space.AppendWidePrefix(r.key[:0], id), partBody, revision)
	value, err := r.records.SeekValue(r.key)
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("%w: body of revision %s is missing", ErrCorruption, revision)
	}
	return layout.VerifyChecksum(value)
}

// loadCachedState requires the document's lock.
func (r *reader) loadCachedState(id string, h *layout.Header) (*revtree.State, error) {
	d := r.database
	if state := d.findWideState(id); state != nil && state.Digest() == h.Digest && !state.OmitsTombstones() {
		return state, nil
	}
	state, err := r.loadPrivateState(id, h)
	if err != nil {
		return nil, err
	}
	// A damaged body evicts the state and marks the document. Failing here then makes the whole
	// document count as corrupt, so that a peer's copy replaces it.
	if d.refetches.contains(id) {
		for _, leaf := range state.Leaves() {
			if _, err := r.readWideBody(id, leaf.ID); err != nil {
				return nil, err
			}
		}
	}
	d.cacheWideState(id, state)
	return state, nil
}
