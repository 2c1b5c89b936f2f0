package replicate

import (
	"bytes"
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

func TestInvalidCompressedTransfersAreRefused(t *testing.T) {
	body := bytes.Repeat([]byte("a"), codebook.MaxBodyBytes)
	book := codebook.Train([][]byte{body})
	// A whole transfer of one leaf, whose flags omit its dots and channels, with an empty body.
	empty := append(revtree.AppendRevisionID([]byte{0, 0, 0, 1}, revtree.NewHashedRevisionID(1, [16]byte{})), 12, 0, 0, 1)
	buildTransfer := func(compressed []byte) []byte {
		transfer, err := revtree.ConvertTransferBodies(nil, empty, func(dst, _ []byte) ([]byte, error) { return append(dst, compressed...), nil })
		if err != nil {
			t.Fatal(err)
		}
		return transfer
	}
	compressed := book.Compress(nil, body)
	valid := buildTransfer(compressed)
	for name, test := range map[string]struct {
		codebook, transfer []byte
		documentCount      int
	}{
		"valid":              {book.Bytes(), valid, 200},
		"no codebook":        {nil, valid, 1},
		"truncated codebook": {book.Bytes()[:100], valid, 1},
		"truncated transfer": {book.Bytes(), valid[:100], 1},
		"truncated body":     {book.Bytes(), buildTransfer(compressed[:100]), 1},
		"too much expansion": {book.Bytes(), valid, 400},
	} {
		var r receiver
		var expandedBytes int
		var err error
		for index := 0; index < test.documentCount && err == nil; index++ {
			var transfer compressedTransfer
			if transfer, err = r.acceptCompressedTransfer(&protocol.Document{Codebook: test.codebook, Data: test.transfer}, &expandedBytes); err == nil {
				err = decompressTransfers([]store.Incoming{{Transfer: test.transfer}}, []compressedTransfer{transfer})
			}
		}
		if errors.Is(err, protocol.ErrMalformed) == (name == "valid") {
			t.Errorf("%s: error %v", name, err)
		}
	}
}
