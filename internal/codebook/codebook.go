// Package codebook compresses small, similar documents one at a time, so that a node can store
// each body in the form in which it sends it. journal/stored-compression.md compares it with zstd.
//
// A codebook is trained on a sample. It has up to 1,023 symbols: the 256 bytes, and strings that
// are frequent in the sample. A body is split into symbols by longest match, and each symbol is
// written with the prefix code of a context, which the preceding symbol selects.
package codebook

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
)

// MaxBodyBytes is the length of the longest body that a Codebook compresses.
const MaxBodyBytes = 16 << 10

const (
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

// A Codebook is immutable and safe for concurrent use. It builds its tables on first use.
type Codebook struct {
	encoding   []byte
	id         ID
	getEncoder func() *encoder
	getDecoder func() *decoder
}

// Parse validates the output of Codebook.Bytes, which may be untrusted. The result keeps encoding.
func Parse(encoding []byte) (*Codebook, error) {
	if _, err := parseDefinition(encoding); err != nil {
		return nil, err
	}
	return newCodebook(encoding), nil
}

func newCodebook(validEncoding []byte) *Codebook {
	getDefinition := func() *definition {
		parsed, err := parseDefinition(validEncoding)
		if err != nil {
			panic(fmt.Sprintf("parse a validated codebook: %v", err))
		}
		return parsed
	}
	return &Codebook{
		encoding:   validEncoding,
		id:         ComputeID(validEncoding),
		getEncoder: sync.OnceValue(func() *encoder { return newEncoder(getDefinition()) }),
		getDecoder: sync.OnceValue(func() *decoder { return newDecoder(getDefinition()) }),
	}
}

// Bytes returns the stored and transmitted form of c, which must not be modified.
func (c *Codebook) Bytes() []byte { return c.encoding }

// ID returns ComputeID(c.Bytes()).
func (c *Codebook) ID() ID { return c.id }

// Compress appends the compressed form of body to dst: its length as a uvarint, then its codes,
// most significant bit first. A body that would not shrink is a zero byte and the body itself.
func (c *Codebook) Compress(dst, body []byte) []byte {
	start := len(dst)
	if len(body) <= MaxBodyBytes {
		dst = c.getEncoder().appendCodes(binary.AppendUvarint(dst, uint64(len(body))), body)
		if len(dst)-start <= len(body) {
			return dst
		}
	}
	return append(append(dst[:start], 0), body...)
}

// Decompress appends the body that Compress turned into compressed, which may be untrusted.
func (c *Codebook) Decompress(dst, compressed []byte) ([]byte, error) {
	length, headerBytes := binary.Uvarint(compressed)
	switch {
	case headerBytes <= 0 || length > MaxBodyBytes:
		return nil, fmt.Errorf("%w: body length is truncated or above %d", ErrMalformed, MaxBodyBytes)
	case length == 0:
		return append(dst, compressed[headerBytes:]...), nil
	}
	return c.getDecoder().appendBody(dst, compressed[headerBytes:], int(length))
}

// GetAddedLength returns by how many bytes, if any, a valid body grows when it is decompressed.
func GetAddedLength(compressed []byte) int {
	length, _ := binary.Uvarint(compressed)
	return max(0, int(min(length, MaxBodyBytes))-len(compressed))
}
