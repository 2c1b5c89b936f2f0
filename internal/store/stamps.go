package store

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
)

// The payload of a narrow state is its encoding, or else stampedMarker, the length of its encoding
// as 32 bits, its encoding, and its stamps. The marker is an overlong varint, with which no state starts.
const (
	stampedMarker      = "\x80\x00"
	stampedHeaderBytes = len(stampedMarker) + 4
)

var stampers = sync.Pool{New: func() any { return new(delta.Stamper) }}

// splitPayload returns a document that aliases a narrow payload.
func splitPayload(id string, sequence uint64, payload []byte) delta.Document {
	document := delta.Document{ID: id, Sequence: sequence, State: payload}
	if len(payload) >= stampedHeaderBytes && bytes.HasPrefix(payload, []byte(stampedMarker)) {
		content := payload[stampedHeaderBytes:]
		length := min(uint64(binary.LittleEndian.Uint32(payload[len(stampedMarker):])), uint64(len(content)))
		document.State, document.Stamps = content[:length:length], content[length:]
	}
	return document
}

func getEncodedState(narrowPayload []byte) []byte { return splitPayload("", 0, narrowPayload).State }

// appendNarrowPayload stores no stamps for a document that some of its readers have not held before,
// so that everything counts as changed by this commit.
func (c *change) appendNarrowPayload(dst []byte) []byte {
	previous := splitPayload(c.id, c.previous.Sequence, c.previousPayload)
	if c.previousPayload == nil || c.isReplaced || c.next.Partition != c.previous.Partition || !c.isModified && previous.Stamps == nil {
		return revtree.AppendState(dst, c.state)
	}
	start := len(dst) + stampedHeaderBytes
	dst = revtree.AppendState(append(append(dst, stampedMarker...), 0, 0, 0, 0), c.state)
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	if !c.isModified {
		return append(dst, previous.Stamps...) // Only paths have changed.
	}
	stamper := stampers.Get().(*delta.Stamper)
	defer stampers.Put(stamper)
	return stamper.AppendStamps(dst, &previous, dst[start:])
}
