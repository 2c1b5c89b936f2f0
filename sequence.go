package coppice

import (
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// tagBitCount leaves 40 bits for the store's sequence.
const (
	tagBitCount = 24
	tagMask     = 1<<tagBitCount - 1
)

// A sequenceCodec converts between the store's sequences, which a restored database issues again,
// and Change.Sequence. The low bits of that are a tag of the incarnation and the epoch in which it was read.
type sequenceCodec struct {
	incarnationID uint64
	epochs        []store.Epoch
	lastSequence  uint64
}

func newSequenceCodec(database *store.Database) sequenceCodec {
	return sequenceCodec{database.IncarnationID(), database.Epochs(), database.DurableSequence()}
}

// computeTag adds the two random ids. XOR would cancel them in the first epoch, in which they are equal.
func (c sequenceCodec) computeTag(epoch store.Epoch) uint64 {
	return (c.incarnationID + epoch.ID) & tagMask
}

func (c sequenceCodec) encodeSequence(sequence uint64) uint64 {
	if sequence == 0 {
		return 0
	}
	return sequence<<tagBitCount | c.computeTag(c.epochs[len(c.epochs)-1])
}

// decodeSequence returns 0 unless the database still has the epoch of encoded, up to its sequence.
func (c sequenceCodec) decodeSequence(encoded uint64) uint64 {
	if encoded <= min(tagMask, c.lastSequence) {
		return encoded // An application stored it before sequences had tags.
	}
	sequence, epochEnd := encoded>>tagBitCount, c.lastSequence
	for _, epoch := range slices.Backward(c.epochs) {
		if c.computeTag(epoch) == encoded&tagMask && sequence <= epochEnd {
			return sequence
		}
		epochEnd = epoch.FirstSequence - 1
	}
	return 0
}
