package lzp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// ErrMalformed marks a segment whose length disagrees with its content. Other damage goes undetected.
var ErrMalformed = errors.New("malformed compressed segment")

// A Decoder expands the segments of one stream in order, and retains them. The zero value is ready.
type Decoder struct {
	model model
	// code is the offset of the input's value in an interval of width.
	code, width uint64
	input       []byte
	readCount   int
}

// Reset starts another stream.
func (d *Decoder) Reset() { d.model.history = d.model.history[:0] }

// DecodeSegment returns the plainLength bytes of an untrusted segment, in time linear in plainLength.
// The result is valid until Reset, and must not be modified. An error ends the stream.
func (d *Decoder) DecodeSegment(compressed []byte, plainLength int) ([]byte, error) {
	m := &d.model
	if len(m.history) == 0 {
		m.reset()
	}
	start := len(m.history)
	m.history, d.input, d.readCount = slices.Grow(m.history, plainLength)[:start+plainLength], compressed, 0
	d.code, d.width = d.readWord()<<32|d.readWord(), math.MaxUint64
	// The decoder is one word ahead of the encoder.
	expectedReadCount := len(compressed) + wordBytes
	for index := start; index < len(m.history) && d.readCount <= expectedReadCount; index++ {
		if flag := m.predict(index); flag != nil && d.decodeFlag(flag) {
			m.history[index] = m.history[m.match]
			m.extendMatch()
			continue
		}
		literal := m.endMatch(index)
		high := d.decodeNibble(&literal.high)
		m.history[index] = high<<4 | d.decodeNibble(&literal.low[high])
	}
	if d.readCount != expectedReadCount {
		return nil, fmt.Errorf("%w: %d bytes do not decode to %d bytes", ErrMalformed, len(compressed), plainLength)
	}
	return slices.Clip(m.history[start:]), nil
}

const wordBytes = 4

func (d *Decoder) readWord() uint64 {
	d.readCount += wordBytes
	if d.readCount > len(d.input) {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(d.input[d.readCount-wordBytes:]))
}

func (d *Decoder) decodeFlag(flag *flagModel) (isRight bool) {
	split := d.width >> probabilityBits * uint64(flag.probability)
	if isRight = d.code < split; isRight {
		d.narrow(0, split)
	} else {
		d.narrow(split, d.width-split)
	}
	flag.update(isRight)
	return isRight
}

func (d *Decoder) decodeNibble(nibble *nibbleModel) (value uint8) {
	unit := d.width >> probabilityBits
	for step := uint8(8); step > 0; step /= 2 {
		if nibble.getEnd(value+step-1)*unit <= d.code {
			value += step
		}
	}
	start, size := nibble.getInterval(value)
	d.narrow(start*unit, size*unit)
	nibble.update(value)
	return value
}

func (d *Decoder) narrow(offset, width uint64) {
	d.code, d.width = d.code-offset, width
	if width < minWidth {
		d.code, d.width = d.code<<32|d.readWord(), width<<32
	}
}
