package replicate

import (
	"bytes"
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
)

func TestInvalidCompressedTransfersAreRefused(t *testing.T) {
	body := bytes.Repeat([]byte("a"), codebook.MaxBodyBytes)
	book := codebook.Train([][]byte{body})
	// A whole transfer of one leaf, whose flags omit its dots and channels, with an empty body.
	empty := append(revtree.AppendRevisionID([]byte{0, 0, 0, 1}, revtree.NewHashedRevisionID(1, [16]byte{})), 12, 0, 0, 1)
	valid, err := revtree.ConvertTransferBodies(nil, empty, func(dst, _ []byte) ([]byte, error) { return book.Compress(dst, body), nil })
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		codebook, transfer []byte
		documentCount      int
		slot               uint64
	}{
		"valid":              {book.Bytes(), valid, 200, 15},
		"no codebook":        {nil, valid, 1, 15},
		"truncated codebook": {book.Bytes()[:100], valid, 1, 15},
		"truncated transfer": {book.Bytes(), valid[:100], 1, 15},
		"slot out of range":  {book.Bytes(), valid, 1, 16},
		"too much expansion": {book.Bytes(), valid, 400, 15},
	} {
		r := receiver{session: &session{local: &protocol.Hello{CodebookSlotCount: 16}}}
		var expandedBytes int
		var err error
		for index := 0; index < test.documentCount && err == nil; index++ {
			_, err = r.resolveCodebook(&protocol.Document{
				Kind: protocol.KindCompressedTransfer, CodebookSlot: test.slot, Codebook: test.codebook, Data: test.transfer,
			}, &expandedBytes)
		}
		if errors.Is(err, protocol.ErrMalformed) == (name == "valid") {
			t.Errorf("%s: error %v", name, err)
		}
	}
}
