package replicate

import (
	"cmp"
	"context"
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

	// Bounds of the offline edits that are sent before any offer. The rest are offered.
	maxOfflineEdits      = 4096
	maxOfflineEditPages  = 16
	maxOfflineEditLeaves = 8
)

func (s *sender) handleRequest(m *protocol.Request) error {
	if len(s.requests) >= pageWindow+requestWindow || m.ForPage && len(s.unansweredPages) == 0 {
		return errWindow
	}
	var entries []store.Entry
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
			requests[i] = buildTransferRequest(&entries[item.Index])
		default:
			return fmt.Errorf("%w: index %d in a page of %d offers", protocol.ErrMalformed, item.Index, len(entries))
		}
		requests[i].Basis = item.Basis
	}
	s.requests = append(s.requests, requests)
	s.updateProgress(func(p *Progress) { p.Push.Total += int64(len(requests)) })
	return nil
}

func buildTransferRequest(entry *store.Entry) store.TransferRequest {
	return store.TransferRequest{ID: entry.ID, Partition: entry.Partition, Sequence: entry.Sequence}
}

// sendDocuments sends one frame of replies.
func (s *sender) sendDocuments(ctx context.Context) error {
	// Only a subscriber gets removals in place of documents that it may read.
	var scope []string
	if s.peer.Subscribed {
		scope = s.local.SentChannels
	}
	count, err := s.sendTransfers(ctx, s.requests[0], scope, false)
	if err != nil {
		return err
	}
	for _, request := range s.requests[0][:count] {
		s.queuedBytes.Add(-int64(len(request.Basis)))
	}
	if s.requests[0] = s.requests[0][count:]; len(s.requests[0]) == 0 {
		s.requests[0], s.requests = nil, s.requests[1:]
	}
	s.repliedSinceOffer = true
	s.updateProgress(func(p *Progress) { p.Push.Done += int64(count) })
	return nil
}

// sendTransfers sends one frame with the first count of the requested documents.
func (s *sender) sendTransfers(ctx context.Context, requests []store.TransferRequest, scope []string, unsolicited bool) (count int, err error) {
	frameBytes := s.engine.tuning.FrameBytes
	if s.connection.bytesWritten.Load() > priorityBytes && s.peer.Role != tabletRole {
		// A link that has carried this much loses little with a larger frame, which a server
		// merges on more processors.
		frameBytes *= bulkFrameFactor
	}
	var frame *protocol.Buffer
	var sent []SentDocument
	err = s.schedule(ctx, func() error {
		framer := &s.engine.framer
		batch := documentBatch{data: framer.GetBuffer(), verbatim: framer.GetBuffer()}
		defer framer.PutBuffer(batch.data)
		defer framer.PutBuffer(batch.verbatim)
		message := &protocol.Documents{Unsolicited: unsolicited, Documents: make([]protocol.Document, 0, min(len(requests), 128))}
		err := s.options.Handle.ReadTransfers(requests, scope, func(index int, transfer store.Transfer) bool {
			sent = s.appendSentDocument(sent, &requests[index], &transfer)
			document, err := s.convertTransfer(requests[index:], &transfer, &batch)
			if err != nil {
				document = protocol.Document{Kind: protocol.KindFailure, Data: []byte(err.Error())}
			}
			document.ID = requests[index].ID
			message.Documents = append(message.Documents, document)
			return batch.countPlainBytes() < frameBytes
		})
		if err != nil {
			return err
		}
		count = len(message.Documents)
		frame, err = s.connection.encodeFrame(message)
		return err
	})
	if err == nil {
		err = s.sendAttestations(ctx, sent)
	}
	// A session is cancelled before the subscription changes. What was read after that could be
	// the removal of a channel that the Hello still vouched for.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return 0, err
	}
	return count, s.connection.writeFrame(frame)
}

// convertTransfer returns the reply to the first of requests. Its data is in batch.
func (s *sender) convertTransfer(requests []store.TransferRequest, transfer *store.Transfer, batch *documentBatch) (protocol.Document, error) {
	switch {
	case transfer.Err != nil:
		return protocol.Document{}, transfer.Err
	case len(transfer.Data) > maxTransferBytes:
		return protocol.Document{}, fmt.Errorf("state of %d bytes exceeds the limit of %d", len(transfer.Data), maxTransferBytes)
	case transfer.Removal != nil:
		return s.encodeRemoval(requests[0].ID, transfer), nil
	// A client without a checkpoint offers many states that are merely old.
	case transfer.Data == nil, s.isClient && !s.local.Peer && revtree.IsSuperseded(requests[0].ID, transfer.Data, requests[0].Basis):
		return protocol.Document{Kind: protocol.KindAbsent}, nil
	}
	if slot := s.selectCodebookSlot(transfer.Codebook, requests); slot != nil {
		return batch.addCompressedTransfer(transfer, requests[0].Basis, slot)
	}
	return batch.addPlainTransfer(transfer)
}

// sendOfflineEdits sends local edits that no upstream has acknowledged, right behind the Hello.
// They exist nowhere else, and the server merges them before it answers any request, so its
// replies already include them. The ordinary offers follow and cover whatever fails here.
func (s *sender) sendOfflineEdits(ctx context.Context) error {
	if !s.options.Linked || !s.options.Push || s.options.Peer {
		return nil
	}
	var requests []store.TransferRequest
	cursors := []store.Cursor{{After: s.options.UploadedSequence}}
	for range maxOfflineEditPages {
		page, err := s.scanPage(ctx, cursors)
		if err != nil {
			return err
		}
		for i := range page.Entries {
			if entry := &page.Entries[i]; IsLocalEdit(entry) && entry.LeafCount <= maxOfflineEditLeaves {
				requests = append(requests, buildTransferRequest(entry))
			}
		}
		if page.Complete || len(requests) >= maxOfflineEdits {
			break
		}
	}
	for len(requests) > 0 {
		count, err := s.sendTransfers(ctx, requests[:min(len(requests), protocol.MaxPageOffers)], nil, true)
		if err != nil {
			return err
		}
		requests = requests[count:]
		s.updateProgress(func(p *Progress) { p.Push.Total, p.Push.Done = p.Push.Total+int64(count), p.Push.Done+int64(count) })
	}
	return nil
}

// IsLocalEdit tells whether the entry's state was produced on this node, so that no peer is
// known to hold it.
func IsLocalEdit(entry *store.Entry) bool { return entry.Origin == 0 && !entry.Dropped }
