package revtree

import (
	"encoding/binary"
	"slices"
)

// The functions in this file replace the bodies in the encoding of a narrow state, for example
// with compressed ones. No function of this package interprets a body.

// A BodyConverter appends the replacement of body to dst.
type BodyConverter func(dst, body []byte) ([]byte, error)

// skipLeafHeader returns the leaf's id, and its encoded dots unless they are the summary.
func (d *decoder) skipLeafHeader() (id RevisionID, dots []byte) {
	id = d.readRevisionID()
	flags := d.readByte()
	if flags&flagDotsAreSummary == 0 {
		dots = d.skipDots()
	}
	if flags&flagChannelsAreHistory == 0 {
		d.skipChannels()
	}
	if flags&flagHasAttachments != 0 {
		d.readBytes(d.readUvarint())
	}
	return id, dots
}

// visitBodies passes each leaf's body, or nil, with the bytes between it and the previous one.
func visitBodies(encodedState []byte, visit func(preceding, body []byte) error) error {
	d := decoder{data: encodedState}
	d.skipDots()
	d.skipChannels()
	leafCount := d.readCount("leaf", maxNarrowLeaves, minLeafBytes)
	if leafCount == 0 {
		d.reportInvalid("a state without a leaf")
	}
	for range leafCount {
		d.skipLeafHeader()
		d.readUvarint()
		d.readBytes(d.readUvarint())
		preceding := encodedState[:len(encodedState)-len(d.data)]
		if err := visit(preceding, d.readBody()); err != nil {
			return err
		}
		encodedState = d.data
	}
	return d.checkEnd()
}

// VisitStateBodies visits the bodies in encodedState, in the order in which they are converted.
func VisitStateBodies(encodedState []byte, visit func(body []byte)) error {
	return visitBodies(encodedState, func(_, body []byte) error {
		if body != nil {
			visit(body)
		}
		return nil
	})
}

// ConvertStateBodies appends encodedState to dst, with each body replaced by convert.
func ConvertStateBodies(dst, encodedState []byte, convert BodyConverter) ([]byte, error) {
	err := visitBodies(encodedState, func(preceding, body []byte) (err error) {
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

func getWholeState(transfer []byte) ([]byte, error) {
	d := decoder{data: transfer}
	if d.readByte() != transferWhole {
		d.reportInvalid("expected the transfer of a whole state")
	}
	return d.data, d.err
}

// ConvertTransferBodies is ConvertStateBodies for the reply to a basis that is not a sketch.
func ConvertTransferBodies(dst, transfer []byte, convert BodyConverter) ([]byte, error) {
	encodedState, err := getWholeState(transfer)
	if err != nil {
		return nil, err
	}
	return ConvertStateBodies(append(dst, transferWhole), encodedState, convert)
}

// MeasureTransferBodies returns the sum of measure over the bodies in the reply to a basis that is
// not a sketch, and the length of the transfer from its first body on.
func MeasureTransferBodies(transfer []byte, measure func(body []byte) int) (sum, suffixLength int, err error) {
	encodedState, err := getWholeState(transfer)
	if err != nil {
		return 0, 0, err
	}
	err = visitBodies(encodedState, func(preceding, body []byte) error {
		var length [binary.MaxVarintLen64]byte
		if suffixLength > 0 {
			suffixLength += len(preceding) + binary.PutUvarint(length[:], uint64(len(body)+1))
		}
		if suffixLength += len(body); body != nil {
			sum += measure(body)
		}
		return nil
	})
	return sum, suffixLength, err
}

// IsSketch reports whether encodedBasis is valid and describes a wide state.
func IsSketch(encodedBasis []byte) bool {
	if len(encodedBasis) < sketchCellCount*sketchCellBytes {
		return false
	}
	decoded, err := decodeBasis(encodedBasis, nil, nil)
	return err == nil && decoded.sketch != nil
}
