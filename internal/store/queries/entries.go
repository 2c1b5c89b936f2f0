package queries

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// maxIndexChannelBytes bounds the channels in an index entry. Without them, a query reads the pointer.
const maxIndexChannelBytes = 128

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

// readStoredIndexes returns the usable indexes. hasObsolete is set if there are other entries: those of
// another collation, or those that a corrupt document has left.
func readStoredIndexes(r Reader) (stored []storedIndex, hasObsolete bool, err error) {
	space := r.GetKeyspace()
	err = r.Scan(kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindIndexState)), func(key, value []byte) error {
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

// MarkObsolete makes the next pass of the builder start every index again.
func MarkObsolete(batch kv.Batch, space layout.Keyspace) {
	batch.Set(space.AppendPrefix(nil, layout.KindIndexState), nil)
}

// HasCompleteIndex reports whether the snapshot has the entry of every document in definition.
func HasCompleteIndex(r Reader, definition *index.Definition) (bool, error) {
	value, err := r.ReadValue(r.GetKeyspace().AppendIndexPrefix(nil, layout.KindIndexState, uint64(definition.ID)))
	decoder := binread.Decoder{Data: value}
	return value != nil && len(decoder.ReadField()) == 0, err
}

// isQueryable reports whether queries and indexes include the document h, which exists.
func isQueryable(id string, h *layout.Header) bool {
	return h.Flags&(layout.FlagDeleted|layout.FlagEvicted|layout.FlagHidden) == 0 && !document.IsDesignID(id)
}

// appendWinnerJSON appends the document that indexes see. The result is nil unless it isQueryable.
func appendWinnerJSON(r Reader, dst []byte, id string, h *layout.Header, winner *revtree.Leaf) (_ []byte, err error) {
	if !isQueryable(id, h) || winner.Deleted {
		return nil, nil
	}
	loaded := *winner
	if loaded.Body, err = r.LoadBody(id, winner); err != nil {
		return nil, err
	}
	return document.AppendJSON(dst, id, &loaded, document.RenderOptions{}), nil
}

func appendIndexKey(dst []byte, space layout.Keyspace, definition *index.Definition, values index.Values, id string) []byte {
	return definition.AppendStoredPosition(space.AppendIndexPrefix(dst, layout.KindIndexEntry, uint64(definition.ID)), values, id)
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
		return 0, nil, fmt.Errorf("%w: index entry of %d bytes has an id of %d bytes", kv.ErrCorruption, len(position), length)
	}
	return int(length), decoder.Data, nil
}
