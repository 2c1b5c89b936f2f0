package replicate

import (
	"bytes"
	"fmt"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Each direction of a session has a table of codebooks, whose slots the sender assigns.

const (
	// defaultCodebookRun is the number of documents from which sending a codebook and their stored
	// bodies takes fewer bytes than sending the plain bodies through zstd.
	defaultCodebookRun = 48
	// maxExpandedBytes bounds the compressed bodies of one message, once decompressed.
	maxExpandedBytes = 4 << 20

	minCodebookSlotCount, maxCodebookSlotCount = 16, 8192
)

// chooseCodebookSlotCount lets only a trusted peer of a server use much memory.
func chooseCodebookSlotCount(options *Options) uint64 {
	if options.Role == tabletRole || !options.Handle.Access().IsFull() {
		return minCodebookSlotCount
	}
	return maxCodebookSlotCount
}

type codebookSlot struct {
	index         uint64
	documentCount int
	isSent        bool
}

// assignCodebookSlot returns nil if the peer keeps no codebooks. A full table is cleared.
func (s *sender) assignCodebookSlot(id codebook.ID) *codebookSlot {
	if s.codebookSlots[id] == nil && s.peer.CodebookSlotCount > 0 {
		if s.codebookSlots == nil || uint64(len(s.codebookSlots)) == min(s.peer.CodebookSlotCount, maxCodebookSlotCount) {
			s.codebookSlots = make(map[codebook.ID]*codebookSlot)
		}
		s.codebookSlots[id] = &codebookSlot{index: uint64(len(s.codebookSlots))}
	}
	return s.codebookSlots[id]
}

// isWorthSending counts a document, and reports whether enough have been sent or are about to be.
func (c *codebookSlot) isWorthSending(requests []store.TransferRequest, minCount int) bool {
	c.documentCount++
	last := minCount - c.documentCount
	return c.isSent || last <= 0 || last < len(requests) && requests[0].Sequence != 0 && requests[0].Partition == requests[last].Partition
}

// selectCodebookSlot returns the slot under which the first of requests is sent with its
// compressed bodies, or nil if it is sent with plain ones.
func (s *sender) selectCodebookSlot(book *codebook.Codebook, requests []store.TransferRequest) *codebookSlot {
	if book == nil || !notify.IsClosed(s.established) {
		return nil
	}
	if slot := s.assignCodebookSlot(book.ID()); slot != nil && slot.isWorthSending(requests, s.engine.tuning.CodebookRun) {
		return slot
	}
	return nil
}

// resolveCodebook returns the codebook of a transfer, if any, and adds the bytes that
// decompressing it will take to expandedBytes.
func (r *receiver) resolveCodebook(document *protocol.Document, expandedBytes *int) (*codebook.Codebook, error) {
	if document.Kind != protocol.KindCompressedTransfer {
		return nil, nil
	}
	addedLength, err := revtree.MeasureTransferBodies(document.Data, codebook.GetAddedLength)
	if err == nil && document.Codebook != nil && document.CodebookSlot < r.local.CodebookSlotCount {
		if r.codebooks == nil {
			r.codebooks = make(map[uint64]*codebook.Codebook)
		}
		// The copy lets the frame be collected.
		r.codebooks[document.CodebookSlot], err = codebook.Parse(bytes.Clone(document.Codebook))
	}
	book := r.codebooks[document.CodebookSlot]
	switch *expandedBytes += addedLength; {
	case err != nil:
		err = fmt.Errorf("%w: document %q: %w", protocol.ErrMalformed, document.ID, err)
	case book == nil:
		err = fmt.Errorf("%w: document %q refers to the empty codebook slot %d", protocol.ErrMalformed, document.ID, document.CodebookSlot)
	case *expandedBytes > maxExpandedBytes:
		err = fmt.Errorf("%w: compressed bodies expand by more than %d bytes", protocol.ErrMalformed, maxExpandedBytes)
	}
	return book, err
}
