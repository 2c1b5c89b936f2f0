package revtree

import (
	"encoding/binary"
	"slices"
)

// The functions in this file replace the bodies of a state or a transfer, for example
// with compressed ones. No function of this package interprets a body.

// ReplaceBodies sets the body of each leaf to the result of replace, which may be nil.
func (s *State) ReplaceBodies(replace func(*Leaf) []byte) {
	for _, b := range s.branches {
		b.Body = replace(&b.Leaf)
	}
}

// A BodyConverter appends the replacement of body to dst.
type BodyConverter func(dst, body []byte) ([]byte, error)

// visitBodies passes each leaf's body, or nil, with the bytes between it and the previous one.
func visitBodies(transfer []byte, visit func(preceding, body []byte) error) error {
	d := decoder{data: transfer}
	for range d.skipTransferHeader() {
		d.readRevisionID()
		d.skipLeafFields()
		d.readUvarint()
		d.readBytes(d.readUvarint())
		preceding := transfer[:len(transfer)-len(d.data)]
		if err := visit(preceding, d.readBody()); err != nil {
			return err
		}
		transfer = d.data
	}
	return d.checkEnd()
}

// ConvertTransferBodies appends transfer to dst, with each body replaced by convert. The transfer
// must be of a narrow state, and answer a basis that is not a sketch.
func ConvertTransferBodies(dst, transfer []byte, convert BodyConverter) ([]byte, error) {
	err := visitBodies(transfer, func(preceding, body []byte) (err error) {
		if dst = append(append(dst, preceding...), 0); body == nil {
			return nil
		}
		// Most lengths take two bytes, and then the body does not move.
		start := len(dst) - 1
		if dst, err = convert(append(dst, 0), body); err == nil {
			var length [binary.MaxVarintLen64]byte
			dst = slices.Replace(dst, start, start+2, binary.AppendUvarint(length[:0], uint64(len(dst)-start-1))...)
		}
		return err
	})
	return dst, err
}

// MeasureTransferBodies returns the sum of measure over the bodies in a transfer that
// ConvertTransferBodies accepts.
func MeasureTransferBodies(transfer []byte, measure func(body []byte) int) (sum int, err error) {
	err = visitBodies(transfer, func(_, body []byte) error {
		if body != nil {
			sum += measure(body)
		}
		return nil
	})
	return sum, err
}

// IsSketch reports whether encodedBasis is valid and describes a wide state.
func IsSketch(encodedBasis []byte) bool {
	if len(encodedBasis) < sketchCellCount*sketchCellBytes {
		return false
	}
	decoded, err := decodeBasis(encodedBasis, nil, nil)
	return err == nil && decoded.sketch != nil
}
