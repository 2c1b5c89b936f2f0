package lzp

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The range coder keeps an interval of at least minWidth before each symbol, and moves 32 bits at a time.
const minWidth = 1 << 32

// An Encoder compresses the segments of one stream of up to 16 MiB, and retains them. A longer one compresses worse.
// The zero value is ready.
type Encoder struct {
	model      model
	low, width uint64
	output     []byte
}

// Reset starts another stream.
func (e *Encoder) Reset() { e.model.history = e.model.history[:0] }

// AppendSegment appends the compressed form of plain, which a Decoder expands after all earlier segments.
func (e *Encoder) AppendSegment(dst, plain []byte) []byte {
	m := &e.model
	if len(m.history) == 0 {
		m.reset()
	}
	start := len(m.history)
	m.history, e.low, e.width, e.output = append(m.history, plain...), 0, math.MaxUint64, dst
	for offset, value := range plain {
		if flag := m.predict(start + offset); flag != nil {
			isRight := m.history[m.match] == value
			e.encodeFlag(flag, isRight)
			if isRight {
				m.extendMatch()
				continue
			}
		}
		literal := m.endMatch(start + offset)
		e.encodeNibble(&literal.high, value>>4)
		e.encodeNibble(&literal.low[value>>4], value&15)
	}
	// The decoder reads zeros after the segment, so a multiple of minWidth inside the interval ends it.
	e.narrow(minWidth-1, 1)
	dst, e.output = e.output, nil
	return dst
}

func (e *Encoder) encodeFlag(flag *flagModel, isRight bool) {
	split := e.width >> probabilityBits * uint64(flag.probability)
	if isRight && split >= minWidth {
		e.width = split
	} else if isRight {
		e.narrow(0, split)
	} else {
		e.narrow(split, e.width-split)
	}
	flag.update(isRight)
}

func (e *Encoder) encodeNibble(nibble *nibbleModel, value uint8) {
	start, size := nibble.getInterval(value)
	unit := e.width >> probabilityBits
	e.narrow(start*unit, size*unit)
	nibble.update(value)
}

// narrow selects a part of the interval. A carry never passes the start of the segment, whose value is below 1.
func (e *Encoder) narrow(offset, width uint64) {
	var carry uint64
	e.low, carry = bits.Add64(e.low, offset, 0)
	for index := len(e.output) - 1; carry != 0; index-- {
		e.output[index]++
		if e.output[index] != 0 {
			break
		}
	}
	e.width = width
	if width < minWidth {
		e.output, e.low, e.width = binary.BigEndian.AppendUint32(e.output, uint32(e.low>>32)), e.low<<32, width<<32
	}
}
