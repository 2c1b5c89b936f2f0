package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/revtree"
)

// The payload of a narrow state is its encoding, or else compressedMarker, a codebook.ID and its
// encoding with every body compressed. No encoding of a non-empty state starts with the marker.
const (
	compressedMarker      = 0
	compressedHeaderBytes = 1 + len(codebook.ID{})
)

// errUnsuitable leaves a payload uncompressed.
var errUnsuitable = errors.New("there is no codebook, a body is too long, or the bodies differ from the codebook's samples")

func isCompressed(narrowPayload []byte) bool {
	return len(narrowPayload) >= compressedHeaderBytes && narrowPayload[0] == compressedMarker
}

func (r *reader) getCodebook(id codebook.ID) (_ *codebook.Codebook, err error) {
	if r.codebook == nil || r.codebook.ID() != id {
		r.codebook, err = r.database.loadCodebook(id)
	}
	return r.codebook, err
}

// splitPayload returns the encoded state in a narrow payload, and the codebook of its bodies, if any.
func (r *reader) splitPayload(payload []byte) (encodedState []byte, book *codebook.Codebook, err error) {
	if !isCompressed(payload) {
		return payload, nil, nil
	}
	book, err = r.getCodebook(codebook.ID(payload[1:]))
	return payload[compressedHeaderBytes:], book, err
}

// compressedBodies holds bodies of a narrow state outside it.
type compressedBodies struct {
	codebook *codebook.Codebook
	bodies   []compressedBody
}

type compressedBody struct {
	revision revtree.RevisionID
	data     []byte
}

func (c *compressedBodies) find(leaf *revtree.Leaf) []byte {
	for _, body := range c.bodies {
		if body.revision == leaf.ID {
			return body.data
		}
	}
	return nil
}

// takeBody adds the body of leaf to received if it is compressed, and replaces it with the plain one.
// With isDeferred, it only verifies that the body decompresses, and leaves the rest to deferBodies.
func (t *transaction) takeBody(received *compressedBodies, leaf *revtree.Leaf, isDeferred bool) (err error) {
	if received.codebook == nil || leaf.Body == nil {
		return nil
	}
	if received.bodies = append(received.bodies, compressedBody{leaf.ID, leaf.Body}); isDeferred {
		t.bodyBuffer, err = received.codebook.Decompress(t.bodyBuffer[:0], leaf.Body)
	} else {
		leaf.Body, err = received.codebook.Decompress([]byte{}, leaf.Body)
	}
	return err
}

func (c *compressedBodies) canHold(book *codebook.Codebook) bool {
	return book != nil && (c.codebook == nil || c.usesCodebook(book.ID()))
}

// deferBodies moves the bodies in received from the leaves of state to c. It requires canHold.
func (c *compressedBodies) deferBodies(state *revtree.State, received compressedBodies) {
	c.codebook, c.bodies = received.codebook, append(c.bodies, received.bodies...)
	state.ReplaceBodies(func(leaf *revtree.Leaf) []byte {
		if received.find(leaf) != nil {
			return nil
		}
		return leaf.Body
	})
}

func (c *compressedBodies) usesCodebook(id codebook.ID) bool {
	return c.codebook != nil && c.codebook.ID() == id
}

// computePerMille returns the stored size of 1,000 bytes of these bodies.
func (c *compressedBodies) computePerMille() uint64 {
	compressedBytes, plainBytes := compressedHeaderBytes, 1
	for _, body := range c.bodies {
		compressedBytes += len(body.data)
		plainBytes += len(body.data) + codebook.GetAddedLength(body.data)
	}
	return 1000 * uint64(compressedBytes) / uint64(plainBytes)
}

// decompressInto gives each leaf of state that has no body its plain one.
func (c *compressedBodies) decompressInto(state *revtree.State) (totalBytes int, err error) {
	if c.codebook == nil {
		return 0, nil
	}
	state.ReplaceBodies(func(leaf *revtree.Leaf) []byte {
		body := leaf.Body
		if body == nil && err == nil {
			body, err = c.codebook.Decompress([]byte{}, c.find(leaf))
			totalBytes += len(body)
		}
		return body
	})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return totalBytes, nil
}

// decodeNarrowState returns a state that aliases payload. If deferred is not nil, it
// receives any compressed bodies, and their leaves have none.
func (r *reader) decodeNarrowState(payload []byte, deferred *compressedBodies) (*revtree.State, error) {
	encodedState, book, err := r.splitPayload(payload)
	if err != nil {
		return nil, err
	}
	state, err := revtree.DecodeState(encodedState)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	stored := compressedBodies{codebook: book}
	if book != nil {
		state.ReplaceBodies(func(leaf *revtree.Leaf) []byte {
			stored.bodies = append(stored.bodies, compressedBody{leaf.ID, leaf.Body})
			return nil
		})
	}
	if deferred != nil {
		*deferred = stored
		return state, nil
	}
	totalBytes, err := stored.decompressInto(state)
	r.loadedBytes += totalBytes
	return state, err
}

// appendCompressedPayload returns errUnsuitable unless the audience of the narrow c.state has a
// codebook that suits its bodies.
func (t *transaction) appendCompressedPayload(dst []byte, c *change) ([]byte, error) {
	a, err := t.findAudience(c)
	if err != nil {
		return nil, err
	}
	if err := t.database.adoptCodebook(a, &c.receivedBodies); err != nil {
		return nil, err
	}
	choice := a.choice.Load()
	compressed, err := t.compressBodies(c, choice)
	if errors.Is(err, errUnsuitable) || errors.Is(err, ErrCorruption) {
		err = cmp.Or(t.trainIfDue(a, c), errUnsuitable)
	}
	if err != nil {
		return nil, err
	}
	return revtree.AppendStateWithBodies(append(append(dst, compressedMarker), choice.id[:]...), c.state, compressed.find), nil
}

// compressBodies returns bodies that are valid until its next call.
func (t *transaction) compressBodies(c *change, choice *codebookChoice) (result compressedBodies, err error) {
	if choice.maxPerMille == 0 {
		return result, errUnsuitable
	}
	if result.codebook, err = t.reader.getCodebook(choice.id); err == nil && !c.storedBodies.usesCodebook(choice.id) {
		_, err = c.storedBodies.decompressInto(c.state)
	}
	if err != nil {
		return result, err
	}
	t.bodyBuffer = t.bodyBuffer[:0]
	for _, leaf := range c.state.Leaves() {
		var data []byte
		if leaf.Body == nil {
			data = c.storedBodies.find(leaf)
		} else if c.receivedBodies.usesCodebook(choice.id) {
			data = c.receivedBodies.find(leaf)
		}
		if len(leaf.Body) > codebook.MaxBodyBytes || leaf.Body == nil && data == nil {
			return result, errUnsuitable
		}
		if start := len(t.bodyBuffer); data == nil {
			t.bodyBuffer = result.codebook.Compress(t.bodyBuffer, leaf.Body)
			data = t.bodyBuffer[start:]
		}
		result.bodies = append(result.bodies, compressedBody{leaf.ID, data})
	}
	if result.computePerMille() > choice.maxPerMille {
		return result, errUnsuitable
	}
	return result, nil
}
