package replicate

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Each direction of a session has a table of codebooks, whose slots the sender assigns.

const (
	// defaultCodebookRun is the number of documents from which sending a codebook and their stored
	// bodies takes fewer bytes than sending the plain bodies through zstd.
	defaultCodebookRun = 48
	resumedCodebookRun = 4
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
	if book == nil {
		return nil
	}
	minCount := s.engine.tuning.CodebookRun
	if s.isResumed {
		// Requests are short, so the offers tell what follows. Some documents go before the codebook in any case.
		if minCount < len(s.unsentEntries) && requests[0].Partition == s.unsentEntries[minCount].Partition {
			minCount = min(minCount, resumedCodebookRun)
		}
		requests = nil
	}
	if slot := s.assignCodebookSlot(book.ID()); slot != nil && slot.isWorthSending(requests, minCount) {
		return slot
	}
	return nil
}

// restoreCodebookSlots starts the table with the codebooks that the peer has kept.
func (s *sender) restoreCodebookSlots(ids [][8]byte) {
	for index, id := range ids {
		if slot := s.assignCodebookSlot(id); slot != nil && slot.index == uint64(index) {
			slot.isSent = true
		}
	}
}

const codebookGroup = "codebooks"

func buildCodebookKey(index int) store.StagedKey {
	return store.StagedKey{Group: codebookGroup, Name: strconv.Itoa(index)}
}

// keepCodebook saves a later session from receiving the codebook in slot again. It may fail.
func (r *receiver) keepCodebook(slot uint64) {
	if book := r.codebooks[slot]; book != nil && r.canResume() {
		_ = r.options.Handle.WriteStaged(buildCodebookKey(r.keptCodebookCount%protocol.MaxKeptCodebooks), 0, book.Bytes())
		r.keptCodebookCount++
	}
}

// restoreCodebooks fills the first slots with what keepCodebook has saved, and returns their IDs.
func (r *receiver) restoreCodebooks() (ids [][8]byte) {
	r.codebooks = make(map[uint64]*codebook.Codebook)
	for ; r.keptCodebookCount < protocol.MaxKeptCodebooks; r.keptCodebookCount++ {
		encoding, _, _ := r.options.Handle.ReadStaged(buildCodebookKey(r.keptCodebookCount), largeFrameBytes)
		book, err := codebook.Parse(encoding)
		if err != nil {
			break
		}
		if id := [8]byte(book.ID()); !slices.Contains(ids, id) {
			r.codebooks[uint64(len(ids))] = book
			ids = append(ids, id)
		}
	}
	return ids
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
		if err == nil && r.isResumed {
			r.keepCodebook(document.CodebookSlot)
		}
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
