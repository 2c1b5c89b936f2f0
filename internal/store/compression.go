package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/revtree"
)

// The payload of a narrow state is its encoding, or else compressedMarker, a codebookID and its
// encoding with every body compressed. No encoding of a non-empty state starts with the marker.
const (
	compressedMarker      = 0
	compressedHeaderBytes = 1 + len(codebookID{})

	// typicalCompressionRatio sizes buffers.
	typicalCompressionRatio = 5
)

// errUnsuitable leaves a payload uncompressed.
var errUnsuitable = errors.New("there is no codebook, a body is too long, or the bodies differ from the codebook's samples")

func isCompressed(narrowPayload []byte) bool {
	return len(narrowPayload) >= compressedHeaderBytes && narrowPayload[0] == compressedMarker
}

func (r *reader) getCodebook(id codebookID) (_ *codebook.Codebook, err error) {
	if r.codebook == nil || r.codebookID != id {
		r.codebookID = id
		r.codebook, err = r.database.loadCodebook(id)
	}
	return r.codebook, err
}

// splitPayload returns the encoded state in a narrow payload, and the codebook of its bodies, if any.
func (r *reader) splitPayload(payload []byte) (encodedState []byte, book *codebook.Codebook, err error) {
	if !isCompressed(payload) {
		return payload, nil, nil
	}
	book, err = r.getCodebook(codebookID(payload[1:]))
	return payload[compressedHeaderBytes:], book, err
}

// A decompressedBody spares a transaction the compression of a body that it keeps.
type decompressedBody struct {
	codebook         *codebook.Codebook
	body, compressed []byte
}

// decodeNarrowState returns a state that does not alias payload, and sets r.decompressedBodies.
func (r *reader) decodeNarrowState(payload []byte) (state *revtree.State, err error) {
	encodedState, book, err := r.splitPayload(bytes.Clone(payload))
	if r.decompressedBodies = r.decompressedBodies[:0]; err != nil {
		return nil, err
	}
	if book != nil {
		plain := make([]byte, 0, typicalCompressionRatio*len(payload))
		encodedState, err = revtree.ConvertStateBodies(plain, encodedState, func(dst, compressed []byte) ([]byte, error) {
			r.decompressedBodies = append(r.decompressedBodies, decompressedBody{codebook: book, compressed: compressed})
			return book.Decompress(dst, compressed)
		})
		r.loadedBytes += len(encodedState)
	}
	if index := 0; book != nil && err == nil {
		err = revtree.VisitStateBodies(encodedState, func(body []byte) {
			r.decompressedBodies[index].body = body
			index++
		})
	}
	if err == nil {
		state, err = revtree.DecodeState(encodedState)
	}
	if err != nil {
		r.decompressedBodies = nil
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return state, nil
}

// appendNarrowPayload compresses the bodies of c.state if its audience has a codebook that suits them.
func (t *transaction) appendNarrowPayload(dst []byte, c *change) ([]byte, error) {
	start := len(dst)
	dst = revtree.AppendState(dst, c.state)
	a, err := t.findAudience(c)
	if a == nil {
		return dst, err
	}
	extended, err := t.appendCompressedPayload(dst, dst[start:], a.choice.Load(), c.decompressedBodies)
	switch {
	case err == nil:
		return append(extended[:start], extended[len(dst):]...), nil
	case errors.Is(err, errUnsuitable), errors.Is(err, ErrCorruption):
		return dst, t.trainIfDue(a, c)
	default:
		return nil, err
	}
}

func (t *transaction) appendCompressedPayload(dst, encodedState []byte, choice *codebookChoice, known []decompressedBody) ([]byte, error) {
	if choice.maxPerMille == 0 {
		return nil, errUnsuitable
	}
	book, err := t.reader.getCodebook(choice.id)
	if err != nil {
		return nil, err
	}
	start, plainBytes := len(dst), 0
	dst = append(append(dst, compressedMarker), choice.id[:]...)
	dst, err = revtree.ConvertStateBodies(dst, encodedState, func(dst, body []byte) ([]byte, error) {
		if plainBytes += len(body); len(body) > codebook.MaxBodyBytes {
			return nil, errUnsuitable
		}
		for _, kept := range known {
			if kept.codebook == book && bytes.Equal(kept.body, body) {
				return append(dst, kept.compressed...), nil
			}
		}
		return book.Compress(dst, body), nil
	})
	metadataBytes := len(encodedState) - plainBytes
	if err == nil && 1000*int64(len(dst)-start-metadataBytes) > int64(choice.maxPerMille)*int64(plainBytes) {
		return nil, errUnsuitable
	}
	return dst, err
}
