package replicate

import (
	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// documentBatch holds the bytes of the documents of one outgoing message.
type documentBatch struct {
	data, verbatim *protocol.Buffer
	// otherBytes counts owned transfers, and what decompressing the bodies will add.
	otherBytes int
}

func (b *documentBatch) countPlainBytes() int {
	return len(b.data.Data) + len(b.verbatim.Data) + b.otherBytes
}

// addPlainTransfer copies a transfer into the batch, unless it is owned, and decompresses its bodies.
func (b *documentBatch) addPlainTransfer(transfer *store.Transfer) (_ protocol.Document, err error) {
	if transfer.IsOwned {
		b.otherBytes += len(transfer.Data)
		return protocol.Document{Kind: protocol.KindTransfer, Data: transfer.Data}, nil
	}
	extended := b.data.Data
	if transfer.Codebook == nil {
		extended = append(extended, transfer.Data...)
	} else if extended, err = revtree.ConvertTransferBodies(extended, transfer.Data, transfer.Codebook.Decompress); err != nil {
		return protocol.Document{}, err
	}
	return protocol.Document{Kind: protocol.KindTransfer, Data: extendBuffer(b.data, extended)}, nil
}

// addCompressedTransfer packs a transfer that answers basis into the batch.
func (b *documentBatch) addCompressedTransfer(transfer *store.Transfer, basis []byte, slot *codebookSlot) (protocol.Document, error) {
	packed, err := revtree.PackTransfer(revtree.PackedTransfer{Structure: b.data.Data, Verbatim: b.verbatim.Data}, transfer.Data, basis,
		func(body []byte) { b.otherBytes += codebook.GetAddedLength(body) })
	if err != nil {
		return protocol.Document{}, err
	}
	document := protocol.Document{
		Kind: protocol.KindCompressedTransfer, CodebookSlot: slot.index,
		Data: extendBuffer(b.data, packed.Structure), Verbatim: extendBuffer(b.verbatim, packed.Verbatim),
	}
	if !slot.isSent {
		document.Codebook, slot.isSent = transfer.Codebook.Bytes(), true
	}
	return document, nil
}

// extendBuffer stores the result of appending to buffer, and returns the appended part.
func extendBuffer(buffer *protocol.Buffer, extended []byte) []byte {
	appended := extended[len(buffer.Data):]
	buffer.Data = extended
	return appended
}
