package layout

import (
	"encoding/binary"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// A wide document (revtree.State.IsWide) keeps only its head in its record. Every leaf, body and
// version vector entry has a key of its own, so a change writes what it changed, in the record's batch.
// See journal/wide-documents.md.
const (
	PartBody          = 'b' // revision -> body
	PartLeaf          = 'l' // revision -> leaf with its path
	PartVersionVector = 's' // writer -> counter
)

// AppendPartRevision sorts by descending revision, the order in which a transfer reads bodies.
func AppendPartRevision(dst []byte, part byte, revision revtree.RevisionID) []byte {
	dst = append(dst, part)
	start := len(dst)
	dst = revtree.AppendRevisionID(binary.BigEndian.AppendUint64(dst, revision.Generation()), revision)
	for index := start; index < len(dst); index++ {
		dst[index] = ^dst[index]
	}
	return dst
}

// PartWriter implements revtree.PartWriter on a batch.
type PartWriter struct {
	batch kv.Batch
	// prefix has spare capacity, in which each key is built.
	prefix, value []byte
}

// NewPartWriter returns the writer of the parts of the document id.
func NewPartWriter(batch kv.Batch, space Keyspace, id string) *PartWriter {
	return &PartWriter{batch: batch, prefix: space.AppendWidePrefix(make([]byte, 0, len(id)+64), id)}
}

func (w *PartWriter) Reserve(byteCount int) { w.batch.Reserve(byteCount) }

func (w *PartWriter) setPart(key, content []byte) {
	w.value = append(append(w.value[:0], 0, 0, 0, 0), content...)
	SealChecksum(w.value)
	w.batch.Set(key, w.value)
}

func (w *PartWriter) SetLeaf(revision revtree.RevisionID, encoded []byte) {
	w.setPart(AppendPartRevision(w.prefix, PartLeaf, revision), encoded)
}

func (w *PartWriter) SetBody(revision revtree.RevisionID, body []byte) {
	w.setPart(AppendPartRevision(w.prefix, PartBody, revision), body)
}

func (w *PartWriter) DeleteLeaf(revision revtree.RevisionID) {
	w.batch.Delete(AppendPartRevision(w.prefix, PartLeaf, revision))
	w.batch.Delete(AppendPartRevision(w.prefix, PartBody, revision))
}

// SetVersionVectorEntry needs no checksum: the digest covers the writer and the counter.
func (w *PartWriter) SetVersionVectorEntry(writer revtree.WriterID, encoded []byte) {
	w.batch.Set(binary.BigEndian.AppendUint64(append(w.prefix, PartVersionVector), uint64(writer)), encoded)
}
