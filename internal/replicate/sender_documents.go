package replicate

import (
	"bytes"
	"fmt"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxTransferBytes leaves room for the other documents of a frame.
	maxTransferBytes = protocol.MaxMessageBytes - 4<<20

	bulkFrameFactor = 3
	tabletRole      = "tablet"
	depotRole       = "depot"

	firstSegmentBytes = 8 << 10
	// minInlineBytes applies if Tuning.FrameBytes is lowered.
	minInlineBytes = 512
)

// documentEncoder reads documents, and queues their frames.
type documentEncoder struct {
	*session
	// replyFrames goes before pushedFrames, even in the middle of a batch, so that no reply waits for a long one.
	replyFrames, pushedFrames []*protocol.Buffer
	segmentCount              int
}

// getScope returns nil unless the peer has named channels. It then gets no state outside them, even one that it may read.
func (s *session) getScope() []string {
	if s.servesSubscriber() || s.hasChannelFilter() {
		return s.local.SentChannels
	}
	return nil
}

// getPeerHandle returns the handle that merges the peer's states and reads those for it.
func (s *session) getPeerHandle() *store.Handle {
	handle := s.options.Handle
	if s.options.MayLackDocuments && s.servesSubscriber() {
		handle = handle.WithoutUnrecovered()
	}
	return handle
}

// computeBatchBytes returns the size, before compression, of the documents that are read and compressed together.
func (s *session) computeBatchBytes() int {
	switch batchBytes := s.engine.tuning.FrameBytes; {
	case s.isResumed:
		// A batch is acknowledged whole, and later replies wait for a batch of replies. It must fit a short connection.
		return min(batchBytes, s.getTransferLimits().windowBytes+int(s.connection.bytesWritten.Load()))
	case s.connection.bytesWritten.Load() > priorityBytes && s.peer.Role != tabletRole:
		return batchBytes * bulkFrameFactor // A server merges a larger batch on more processors.
	default:
		return batchBytes
	}
}

// computeInlineBytes returns the size above which a state is fetched as a staged transfer.
func (s *session) computeInlineBytes() int {
	return min(s.getTransferLimits().inlineBytes, max(s.engine.tuning.FrameBytes, minInlineBytes))
}

// computeSegmentBytes returns the size, before compression, of the segment that follows index others in the next
// batch. The first segments of a session are the smallest, in case it is a short one. Each segment costs an entropy
// table and a commit, so a long transfer uses larger ones, of a small share of what it has sent.
func (e *documentEncoder) computeSegmentBytes(index int) int {
	sizes := e.getTransferLimits()
	size := max(sizes.segmentBytes, int(min(e.connection.bytesWritten.Load()/sizes.segmentDivisor, int64(e.computeBatchBytes()))))
	return min(size, firstSegmentBytes*(1+e.segmentCount+index))
}

// readDocuments adds replies to batch until it has batchBytes, and at least one.
func (e *documentEncoder) readDocuments(batch *documentBatch, requests []store.TransferRequest, batchBytes int) error {
	batch.documents = make([]protocol.Document, 0, min(len(requests), 128))
	defer func() { e.reportUnconfirmedRemovals(batch.documents) }()
	return e.getPeerHandle().ReadTransfers(requests, e.getScope(), func(index int, transfer store.Transfer) bool {
		document, err := e.convertTransfer(&requests[index], &transfer, batch)
		if err != nil {
			document = protocol.Document{Kind: protocol.KindFailure, Data: []byte(err.Error())}
		} else if size := measureDocument(&document); size > batch.inlineBytes {
			document = protocol.Document{Kind: protocol.KindOversized, Length: uint64(size)}
		}
		document.ID = requests[index].ID
		if document.Kind == protocol.KindOversized {
			transfer.Data = nil
		}
		batch.appendDocument(&document, e.computeSegmentBytes(len(batch.boundaries)))
		return batch.plainBytes < batchBytes
	})
}

// encodeSegments returns the frames of one batch, which share one compressed stream if mayShareStream.
// It is safe for concurrent use.
func (s *session) encodeSegments(messages []protocol.Message, level protocol.Level, mayShareStream bool) (frames []*protocol.Buffer, err error) {
	framer := &s.engine.framer
	frame, ends := framer.GetBuffer(), []int(nil)
	if mayShareStream && s.connection.compress && (len(messages) > 1 || level == protocol.LevelDense) {
		frame.Data, ends, err = framer.AppendSegments(frame.Data, messages, level)
	} else {
		for index := 0; index < len(messages) && err == nil; index++ {
			frame.Data, err = framer.AppendFrame(frame.Data, messages[index], s.connection.compress)
			ends = append(ends, len(frame.Data))
		}
	}
	if err != nil || !s.isResumed {
		return []*protocol.Buffer{frame}, err
	}
	start := 0
	for _, end := range ends {
		frames, start = append(frames, &protocol.Buffer{Data: bytes.Clone(frame.Data[start:end])}), end
	}
	framer.PutBuffer(frame)
	return frames, nil
}

func (e *documentEncoder) queueFrames(queue *[]*protocol.Buffer, frames []*protocol.Buffer, segmentCount int) {
	*queue, e.segmentCount = append(*queue, frames...), e.segmentCount+segmentCount
}

func (e *documentEncoder) hasFrames() bool { return len(e.replyFrames)+len(e.pushedFrames) > 0 }

// isInPushedBatch tells that the peer may be decoding the stream of a batch. Only a resumed session writes its segments apart.
func (e *documentEncoder) isInPushedBatch() bool { return e.isResumed && len(e.pushedFrames) > 0 }

// convertTransfer returns the reply to request. Its data is in batch.
func (e *documentEncoder) convertTransfer(request *store.TransferRequest, transfer *store.Transfer, batch *documentBatch) (protocol.Document, error) {
	e.recordStaleState(request, transfer)
	switch {
	case transfer.Err != nil:
		return protocol.Document{}, transfer.Err
	case len(transfer.Data) > maxTransferBytes:
		return protocol.Document{}, fmt.Errorf("state of %d bytes exceeds the limit of %d", len(transfer.Data), maxTransferBytes)
	case transfer.Discarded != nil && e.canReportDiscard():
		document := protocol.Document{Kind: protocol.KindRemoval, VersionVector: transfer.Discarded, Discarded: true}
		if e.hasCapability(protocol.CapabilityVersion6) {
			document.KeptVersionVector = transfer.KeptVersionVector
		}
		return document, nil
	case transfer.Removal != nil && !e.hasChannelFilter():
		return e.encodeRemoval(request, transfer), nil
	// A client without a checkpoint offers many states that are merely old.
	case transfer.Data == nil, e.isClient && !e.local.Peer && revtree.IsSuperseded(request.ID, transfer.Data, request.HaveSet) &&
		!e.database.MayBeUnacknowledged(request.ID, transfer.Sequence):
		return protocol.Document{Kind: protocol.KindAbsent}, nil
	case len(transfer.Data) > batch.inlineBytes:
		return protocol.Document{Kind: protocol.KindOversized, Length: uint64(len(transfer.Data))}, nil
	}
	document, err := batch.addPlainTransfer(transfer)
	if e.listsUnuploadedBlobs() {
		document.UnuploadedBlobs = e.database.ListUnuploadedBlobs(request.ID)
	}
	return document, err
}
