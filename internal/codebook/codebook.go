// Package codebook decompresses the bodies that disk formats 1 and 2 stored. Nothing writes them any more.
//
// A codebook has up to 1,023 symbols: the 256 bytes, and frequent strings. A body is a sequence of
// symbols, each written with the prefix code of a context, which the preceding symbol selects.
package codebook

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	maxBodyBytes    = 16 << 10
	byteSymbolCount = 256
	symbolBits      = 10
	// escapeSymbol has a code in every context. The number of a symbol that has none follows it.
	escapeSymbol   = 1<<symbolBits - 1
	maxSymbolBytes = 32
	contextCount   = 32
	maxCodeBits    = 10
	// startSymbol selects the context of a body's first symbol.
	startSymbol = 0
)

// ErrMalformed marks an invalid codebook or compressed body.
var ErrMalformed = errors.New("malformed compressed data")

// An ID is a prefix of the SHA-256 of a codebook's bytes.
type ID [8]byte

// ComputeID returns the ID of the codebook with the given bytes.
func ComputeID(encoding []byte) ID {
	hash := sha256.Sum256(encoding)
	return ID(hash[:])
}

// A Codebook is immutable and safe for concurrent use.
type Codebook struct{ decoder *decoder }

// Parse validates a stored codebook and builds its tables.
func Parse(encoding []byte) (*Codebook, error) {
	parsed, err := parseDefinition(encoding)
	if err != nil {
		return nil, err
	}
	return &Codebook{newDecoder(parsed)}, nil
}

// Decompress appends a body to dst. compressed is its length as a uvarint and its codes, most
// significant bit first, or a zero byte and the body itself.
func (c *Codebook) Decompress(dst, compressed []byte) ([]byte, error) {
	length, headerBytes := binary.Uvarint(compressed)
	switch {
	case headerBytes <= 0 || length > maxBodyBytes:
		return nil, fmt.Errorf("%w: body length is truncated or above %d", ErrMalformed, maxBodyBytes)
	case length == 0:
		return append(dst, compressed[headerBytes:]...), nil
	}
	return c.decoder.appendBody(dst, compressed[headerBytes:], int(length))
}
