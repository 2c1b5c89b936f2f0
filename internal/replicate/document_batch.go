package replicate

import (
	"crypto/sha256"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// documentBatch holds outgoing documents that are read and compressed together.
type documentBatch struct {
	// A larger reply than inlineBytes is replaced by its length.
	inlineBytes int

	documents []protocol.Document
	// boundaries lists where each segment but the first begins. segmentBytes measures the last one.
	boundaries   []int
	segmentBytes int

	data *protocol.Buffer
	// plainBytes measures all documents, before compression.
	plainBytes int
}

func (e *documentEncoder) newDocumentBatch(inlineBytes int) *documentBatch {
	return &documentBatch{inlineBytes: inlineBytes, data: e.engine.framer.GetBuffer()}
}

func (b *documentBatch) releaseBuffers(framer *protocol.Framer) { framer.PutBuffer(b.data) }

func measureDocument(document *protocol.Document) int {
	const dotBytes = 10
	size := len(document.Data) + sha256.Size*len(document.UnuploadedBlobs) + dotBytes*len(document.VersionVector)
	for _, channel := range document.Channels {
		size += len(channel)
	}
	return size
}

// appendDocument starts a new segment if document would take the current one beyond maxSegmentBytes.
func (b *documentBatch) appendDocument(document *protocol.Document, maxSegmentBytes int) {
	// The estimate allows for an id.
	const overheadBytes = 64
	size := measureDocument(document)
	weight := size + overheadBytes
	if b.segmentBytes > 0 && b.segmentBytes+weight > maxSegmentBytes {
		b.boundaries, b.segmentBytes = append(b.boundaries, len(b.documents)), 0
	}
	b.documents, b.segmentBytes, b.plainBytes = append(b.documents, *document), b.segmentBytes+weight, b.plainBytes+size
}

// listSegments returns the message of each segment.
func (b *documentBatch) listSegments() (messages []protocol.Message) {
	start := 0
	for _, end := range append(b.boundaries, len(b.documents)) {
		messages, start = append(messages, &protocol.Documents{Documents: b.documents[start:end]}), end
	}
	return messages
}

// addPlainTransfer copies a transfer into the batch, unless it is owned.
func (b *documentBatch) addPlainTransfer(transfer *store.Transfer) (protocol.Document, error) {
	if transfer.IsOwned {
		return protocol.Document{Kind: protocol.KindTransfer, Data: transfer.Data}, nil
	}
	return protocol.Document{Kind: protocol.KindTransfer, Data: extendBuffer(b.data, append(b.data.Data, transfer.Data...))}, nil
}

// extendBuffer stores the result of appending to buffer, and returns the appended part.
func extendBuffer(buffer *protocol.Buffer, extended []byte) []byte {
	appended := extended[len(buffer.Data):]
	buffer.Data = extended
	return appended
}
