package replicate

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Each direction of a session has one current codebook, which any document may replace.

const (
	// defaultCodebookRun is the number of documents from which sending a codebook and their stored
	// bodies takes fewer bytes than sending the plain bodies through zstd.
	defaultCodebookRun = 48
	// maxExpandedBytes bounds the compressed bodies of one message, once decompressed.
	maxExpandedBytes = 4 << 20
)

// attachCodebook prepares a document whose Data ends buffer and has bodies that book compressed.
// requests starts with the document's own. It returns the bytes that decompression will add.
func (s *sender) attachCodebook(document *protocol.Document, book *codebook.Codebook, requests []store.TransferRequest, buffer *protocol.Buffer) (expandedBytes int, err error) {
	if book != s.codebook {
		if run := s.engine.tuning.CodebookRun; len(requests) < run || requests[0].Sequence == 0 || requests[0].Partition != requests[run-1].Partition {
			end := len(buffer.Data)
			extended, err := revtree.ConvertTransferBodies(buffer.Data, document.Data, book.Decompress)
			if err != nil {
				return 0, err
			}
			start := end - len(document.Data)
			buffer.Data = slices.Delete(extended, start, end)
			document.Data = buffer.Data[start:]
			return 0, nil
		}
		document.Codebook = book.Bytes()
	}
	document.Kind = protocol.KindCompressedTransfer
	if expandedBytes, document.SuffixLength, err = revtree.MeasureTransferBodies(document.Data, codebook.GetAddedLength); err == nil {
		s.codebook = book
	}
	return expandedBytes, err
}

// A compressedTransfer is the work left before a received transfer can be merged.
type compressedTransfer struct {
	codebook    *codebook.Codebook
	addedLength int
}

// acceptCompressedTransfer adds the bytes that decompressing the document will take to expandedBytes.
func (r *receiver) acceptCompressedTransfer(document *protocol.Document, expandedBytes *int) (transfer compressedTransfer, err error) {
	if document.Codebook != nil {
		// The copy lets the frame be collected.
		r.codebook, err = codebook.Parse(bytes.Clone(document.Codebook))
	}
	if transfer.codebook = r.codebook; err == nil {
		transfer.addedLength, _, err = revtree.MeasureTransferBodies(document.Data, codebook.GetAddedLength)
	}
	switch *expandedBytes += transfer.addedLength; {
	case err != nil:
		err = fmt.Errorf("%w: document %q: %w", protocol.ErrMalformed, document.ID, err)
	case r.codebook == nil:
		err = fmt.Errorf("%w: document %q is compressed, but no codebook precedes it", protocol.ErrMalformed, document.ID)
	case *expandedBytes > maxExpandedBytes:
		err = fmt.Errorf("%w: compressed bodies expand by more than %d bytes", protocol.ErrMalformed, maxExpandedBytes)
	}
	return transfer, err
}

// decompressTransfers replaces each transfer that has a codebook at its index in compressed.
func decompressTransfers(documents []store.Incoming, compressed []compressedTransfer) (err error) {
	totalBytes := 0
	for index, transfer := range compressed {
		if transfer.codebook != nil {
			totalBytes += len(documents[index].Transfer) + transfer.addedLength + codebook.SpareBytes
		}
	}
	buffer := make([]byte, 0, totalBytes)
	for index, transfer := range compressed {
		if document, start := &documents[index], len(buffer); transfer.codebook != nil {
			if buffer, err = revtree.ConvertTransferBodies(buffer, document.Transfer, transfer.codebook.Decompress); err != nil {
				return fmt.Errorf("%w: document %q: %w", protocol.ErrMalformed, document.ID, err)
			}
			document.Transfer = buffer[start:]
		}
	}
	return nil
}
