package replicate

import (
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// documentBatch holds outgoing documents that are read and compressed together.
type documentBatch struct {
	// A larger reply than inlineBytes is replaced by its length.
	inlineBytes int

	documents []protocol.Document
	sent      []SentDocument
	// boundaries lists where each segment but the first begins. segmentBytes measures the last one.
	boundaries   []segmentBoundary
	segmentBytes int

	data *protocol.Buffer
	// plainBytes measures all documents, before compression.
	plainBytes int
}

// segmentBoundary holds indexes in documentBatch.documents and documentBatch.sent.
type segmentBoundary struct{ documentIndex, sentIndex int }

func (e *documentEncoder) newDocumentBatch(inlineBytes int) *documentBatch {
	return &documentBatch{inlineBytes: inlineBytes, data: e.engine.framer.GetBuffer()}
}

func (b *documentBatch) releaseBuffers(framer *protocol.Framer) { framer.PutBuffer(b.data) }

func measureDocument(document *protocol.Document) int {
	const dotBytes = 10
	size := len(document.Data) + dotBytes*len(document.VersionVector)
	for _, channel := range document.Channels {
		size += len(channel)
	}
	return size
}

// appendDocument starts a new segment if document would take the current one beyond maxSegmentBytes.
func (b *documentBatch) appendDocument(document *protocol.Document, maxSegmentBytes int) {
	// The estimate allows for an id or an attestation.
	const overheadBytes = 64
	size := measureDocument(document)
	weight := size + overheadBytes
	if b.segmentBytes > 0 && b.segmentBytes+weight > maxSegmentBytes {
		b.boundaries, b.segmentBytes = append(b.boundaries, segmentBoundary{len(b.documents), len(b.sent)}), 0
	}
	b.documents, b.segmentBytes, b.plainBytes = append(b.documents, *document), b.segmentBytes+weight, b.plainBytes+size
}

// listSegments returns the message of each segment, and what an Attestor needs to know about it.
func (b *documentBatch) listSegments() (messages []protocol.Message, sent [][]SentDocument) {
	var start segmentBoundary
	for _, end := range append(b.boundaries, segmentBoundary{len(b.documents), len(b.sent)}) {
		messages = append(messages, &protocol.Documents{Documents: b.documents[start.documentIndex:end.documentIndex]})
		sent, start = append(sent, b.sent[start.sentIndex:end.sentIndex]), end
	}
	return messages, sent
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
