package replicate

import (
	"context"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Bounds of the offline edits that are sent before any offer. The rest are offered, so that the
// pull does not wait for them.
const (
	maxOfflineEdits      = protocol.MaxPageOffers
	maxOfflineEditPages  = 16
	maxOfflineEditLeaves = 8
	maxOfflineEditBytes  = 128 << 10
)

// sendOfflineEdits sends local edits that no upstream has acknowledged, right behind the Hello.
// They exist nowhere else, and the server merges them before it answers any request, so its
// replies already include them. The ordinary offers follow and cover whatever fails here.
//
// A resumed session sends none, because only the server's checkpoint tells which have arrived.
func (s *sender) sendOfflineEdits(ctx context.Context) error {
	if !s.options.Linked || !s.options.Push || s.options.Peer || s.isResumed {
		return nil
	}
	requests, err := s.listOfflineEdits(ctx)
	if err == nil && s.isHelloSent && len(requests) > 0 {
		// The server's Hello follows its upgrade response at once, and tells whether it takes segments.
		err = waitUntilClosed(ctx, s.established)
	}
	for remainingBytes := maxOfflineEditBytes; err == nil && len(requests) > 0 && remainingBytes > 0; {
		batch := s.newDocumentBatch(s.getPacing().segmentBytes)
		batch.isUnsolicited = true
		if err := s.encodeDocuments(ctx, batch, requests, min(remainingBytes, s.engine.tuning.FrameBytes)); err != nil {
			return err
		}
		requests, remainingBytes = requests[len(batch.documents):], remainingBytes-batch.plainBytes
		s.hasUnsentEdits = s.hasUnsentEdits || batch.hasOversized
		s.requestedCount += len(batch.documents)
		err = s.sendDocuments(ctx)
	}
	s.hasUnsentEdits = s.hasUnsentEdits || len(requests) > 0
	return err
}

// sendLeadingDocuments sends a few documents unasked, ahead of a first page so large that it and
// its request could use up a short connection.
func (s *sender) sendLeadingDocuments(ctx context.Context) error {
	const minOfferCount, maxDocumentCount, maxBytes = 128, 16, 2 << 10
	if s.sentPageCount > 0 || s.requestedCount > 0 && s.isClient || len(s.unsentEntries) < minOfferCount || !s.expectsRequests || s.isResumed || !s.canResume() {
		return nil
	}
	var requests []store.TransferRequest
	for i := range maxDocumentCount {
		if entry := &s.unsentEntries[i]; isReconcilable(entry) && entry.LeafCount == 1 {
			requests = append(requests, buildTransferRequest(entry))
		}
	}
	batch := s.newDocumentBatch(firstSegmentBytes)
	batch.isUnsolicited = true
	if err := s.encodeDocuments(ctx, batch, requests, maxBytes); err != nil {
		return err
	}
	return s.sendDocuments(ctx)
}

func (s *sender) listOfflineEdits(ctx context.Context) (requests []store.TransferRequest, _ error) {
	cursors := []store.Cursor{{After: s.options.UploadedSequence}}
	for range maxOfflineEditPages {
		page, err := s.scanPage(ctx, cursors)
		if err != nil {
			return nil, err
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
	return requests[:min(len(requests), maxOfflineEdits)], nil
}

// IsLocalEdit tells whether the entry's state was produced on this node, so that no peer is
// known to hold it.
func IsLocalEdit(entry *store.Entry) bool { return entry.Origin == 0 && !entry.Dropped }
