package replicate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxTransferBytes leaves room for the other documents of a frame.
	maxTransferBytes = protocol.MaxMessageBytes - 4<<20

	bulkFrameFactor = 3
	tabletRole      = "tablet"

	firstSegmentBytes = 8 << 10
	// minInlineBytes applies if Tuning.FrameBytes is lowered.
	minInlineBytes = 512
)

func (s *sender) handleRequest(m *protocol.Request) error {
	if len(s.requests) >= pageWindow+requestWindow || m.ForPage && len(s.unansweredPages) == 0 {
		return errWindow
	}
	var entries []pageEntry
	if m.ForPage {
		entries, s.unansweredPages[0] = s.unansweredPages[0], nil
		s.unansweredPages = s.unansweredPages[1:]
	}
	if len(m.Items) == 0 {
		return nil
	}
	requests := make([]store.TransferRequest, len(m.Items))
	for i, item := range m.Items {
		switch {
		case !m.ForPage:
			requests[i].ID = item.ID
		case item.Index < uint64(len(entries)):
			requests[i] = store.TransferRequest{ID: entries[item.Index].ID, LocalityKey: entries[item.Index].LocalityKey, Sequence: entries[item.Index].Sequence}
		default:
			return fmt.Errorf("%w: index %d in a page of %d offers", protocol.ErrMalformed, item.Index, len(entries))
		}
		requests[i].HaveSet, requests[i].OmitsPaths = item.HaveSet, s.omitsPaths()
	}
	s.requests = append(s.requests, requests)
	s.requestedCount += len(requests)
	return nil
}

func (s *sender) omitsPaths() bool { return s.push != nil && s.push.OmitsPaths }

// queueReplies encodes one batch of replies.
func (s *sender) queueReplies(ctx context.Context) error {
	batch := s.newDocumentBatch(maxTransferBytes)
	defer batch.releaseBuffers(&s.engine.framer)
	if s.canResume() && s.connection.compress {
		batch.inlineBytes = s.computeInlineBytes()
	}
	err := s.schedule(ctx, func() error {
		if err := s.readDocuments(batch, s.requests[0], s.computeBatchBytes()); err != nil {
			return err
		}
		s.sentDocumentCount.Add(int64(len(batch.documents)))
		messages, sent := batch.listSegments()
		if !s.isResumed && (!s.canResume() || !s.connection.compress) {
			messages, sent = []protocol.Message{&protocol.Documents{Documents: batch.documents}}, [][]SentDocument{batch.sent}
		}
		return s.queueSegments(messages, sent, protocol.LevelFast)
	})
	// A session is cancelled before the subscription changes. What was read after that could be
	// the removal of a channel that the Hello still vouched for.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	for _, request := range s.requests[0][:len(batch.documents)] {
		s.queuedBytes.Add(-int64(len(request.HaveSet)))
	}
	s.requests[0] = s.requests[0][len(batch.documents):]
	if len(s.requests[0]) == 0 {
		s.requests[0], s.requests = nil, s.requests[1:]
	}
	s.repliedSinceOffer = true
	return nil
}

// queuedFrame holds one or more frames of documents.
type queuedFrame struct {
	frame *protocol.Buffer
	sent  []SentDocument
}

// getScope returns nil except for a subscriber, which gets removals in place of documents that it may read.
func (s *sender) getScope() []string {
	if s.servesSubscriber() {
		return s.local.SentChannels
	}
	return nil
}

// computeBatchBytes returns the size, before compression, of the documents that are read and compressed together.
func (s *sender) computeBatchBytes() int {
	switch batchBytes := s.engine.tuning.FrameBytes; {
	case s.isResumed:
		// Replies wait for the batch before them, which must leave room in a short connection.
		return min(batchBytes, s.getTransferLimits().windowBytes+int(s.connection.bytesWritten.Load()))
	case s.connection.bytesWritten.Load() > priorityBytes && s.peer.Role != tabletRole:
		return batchBytes * bulkFrameFactor // A server merges a larger batch on more processors.
	default:
		return batchBytes
	}
}

// computeInlineBytes returns the size above which a state is fetched as a staged transfer.
func (s *sender) computeInlineBytes() int {
	return min(s.getTransferLimits().inlineBytes, max(s.engine.tuning.FrameBytes, minInlineBytes))
}

// computeSegmentBytes returns the size, before compression, of the segment that follows index others in the next
// batch. The first segments of a session are the smallest, in case it is a short one. Each segment costs an entropy
// table and a commit, so a long transfer uses larger ones, of a small share of what it has sent.
func (s *sender) computeSegmentBytes(index int) int {
	sizes := s.getTransferLimits()
	size := max(sizes.segmentBytes, int(min(s.connection.bytesWritten.Load()/sizes.segmentDivisor, int64(s.computeBatchBytes()))))
	return min(size, firstSegmentBytes*(1+s.segmentCount+index))
}

// readDocuments adds replies to batch until it has batchBytes, and at least one.
func (s *sender) readDocuments(batch *documentBatch, requests []store.TransferRequest, batchBytes int) error {
	batch.documents = make([]protocol.Document, 0, min(len(requests), 128))
	defer func() { s.reportUnconfirmedRemovals(batch.documents) }()
	return s.options.Handle.ReadTransfers(requests, s.getScope(), func(index int, transfer store.Transfer) bool {
		document, err := s.convertTransfer(&requests[index], &transfer, batch)
		if err != nil {
			document = protocol.Document{Kind: protocol.KindFailure, Data: []byte(err.Error())}
		} else if size := measureDocument(&document); size > batch.inlineBytes {
			document = protocol.Document{Kind: protocol.KindOversized, Length: uint64(size)}
		}
		document.ID = requests[index].ID
		if document.Kind == protocol.KindOversized {
			transfer.Data = nil
		}
		batch.appendDocument(&document, s.computeSegmentBytes(len(batch.boundaries)))
		if transfer.Data != nil {
			batch.sent = s.appendSentDocument(batch.sent, requests[index].ID, &transfer, s.includesAssignment(requests[index].HaveSet, &transfer))
		}
		return batch.plainBytes < batchBytes
	})
}

// queueSegments queues the frames of one batch. sent parallels messages.
func (s *sender) queueSegments(messages []protocol.Message, sent [][]SentDocument, level protocol.Level) (err error) {
	framer := &s.engine.framer
	s.segmentCount += len(messages)
	frame, ends := framer.GetBuffer(), []int(nil)
	if s.canResume() && s.connection.compress && (len(messages) > 1 || level == protocol.LevelDense) {
		frame.Data, ends, err = framer.AppendSegments(frame.Data, messages, level)
	} else {
		for index := 0; index < len(messages) && err == nil; index++ {
			frame.Data, err = framer.AppendFrame(frame.Data, messages[index], s.connection.compress)
			ends = append(ends, len(frame.Data))
		}
	}
	if err != nil || !s.isResumed {
		s.queuedFrames = append(s.queuedFrames, queuedFrame{frame, slices.Concat(sent...)})
		return err
	}
	start := 0
	for index, end := range ends {
		s.queuedFrames = append(s.queuedFrames, queuedFrame{&protocol.Buffer{Data: bytes.Clone(frame.Data[start:end])}, sent[index]})
		start = end
	}
	framer.PutBuffer(frame)
	return nil
}

// sendDocuments writes the next frame of documents. Replies go before pushed pages, because they complete earlier ones.
func (s *sender) sendDocuments(ctx context.Context) error {
	if len(s.queuedFrames) == 0 {
		var err error
		if len(s.requests) > 0 {
			err = s.queueReplies(ctx)
		} else {
			err = s.queueChanges(ctx, s.selectPushedPage())
		}
		// A client may end the session after these replies, so a notice that they caused goes first.
		for err == nil && len(s.outbox) > 0 {
			err = s.forwardMessage(<-s.outbox)
		}
		if err != nil {
			return err
		}
	}
	next := s.queuedFrames[0]
	s.queuedFrames = slices.Delete(s.queuedFrames, 0, 1)
	if err := s.sendAttestations(ctx, next.sent); err != nil {
		return err
	}
	s.chunkCredit = min(s.chunkCredit, 0) + len(next.frame.Data)/documentWeight
	return s.writeBulkFrame(next.frame, s.isResumed && s.canResume())
}

// convertTransfer returns the reply to request. Its data is in batch.
func (s *sender) convertTransfer(request *store.TransferRequest, transfer *store.Transfer, batch *documentBatch) (protocol.Document, error) {
	s.recordStaleState(request, transfer)
	switch {
	case transfer.Err != nil:
		return protocol.Document{}, transfer.Err
	case len(transfer.Data) > maxTransferBytes:
		return protocol.Document{}, fmt.Errorf("state of %d bytes exceeds the limit of %d", len(transfer.Data), maxTransferBytes)
	case transfer.Discarded != nil && s.canReportDiscard():
		return protocol.Document{Kind: protocol.KindRemoval, VersionVector: transfer.Discarded, Discarded: true}, nil
	case transfer.Removal != nil:
		return s.encodeRemoval(request.ID, transfer), nil
	// A client without a checkpoint offers many states that are merely old.
	case transfer.Data == nil, s.isClient && !s.local.Peer && revtree.IsSuperseded(request.ID, transfer.Data, request.HaveSet):
		return protocol.Document{Kind: protocol.KindAbsent}, nil
	case len(transfer.Data) > batch.inlineBytes:
		return protocol.Document{Kind: protocol.KindOversized, Length: uint64(len(transfer.Data))}, nil
	}
	return batch.addPlainTransfer(transfer)
}
