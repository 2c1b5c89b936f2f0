// Package binread decodes the primitive fields of every binary format: varints, little-endian integers and byte strings.
package binread

import (
	"bytes"
	"encoding/binary"
)

// A Decoder consumes untrusted bytes from the front of Data. After its first failure Data is empty,
// so every later read returns a zero value, and a caller checks HasFailed once.
type Decoder struct {
	Data      []byte
	HasFailed bool
}

// Fail rejects the input.
func (d *Decoder) Fail() { d.Data, d.HasFailed = nil, true }

// IsConsumed tells that all bytes were read without a failure.
func (d *Decoder) IsConsumed() bool { return len(d.Data) == 0 && !d.HasFailed }

// ReadUvarint reads the output of binary.AppendUvarint.
func (d *Decoder) ReadUvarint() uint64 {
	value, length := binary.Uvarint(d.Data)
	if length <= 0 {
		d.Fail()
		return 0
	}
	d.Data = d.Data[length:]
	return value
}

// ReadCount reads a varint, and fails if it is above limit.
func (d *Decoder) ReadCount(limit int) int {
	value := d.ReadUvarint()
	if value > uint64(max(limit, 0)) {
		d.Fail()
		return 0
	}
	return int(value)
}

// ReadBytes returns an alias of the next length bytes, without spare capacity.
func (d *Decoder) ReadBytes(length uint64) []byte {
	if length > uint64(len(d.Data)) {
		d.Fail()
		return nil
	}
	field := d.Data[:length:length]
	d.Data = d.Data[length:]
	return field
}

// ReadField reads a varint length and that many bytes.
func (d *Decoder) ReadField() []byte { return d.ReadBytes(d.ReadUvarint()) }

// ReadTerminated reads up to a zero byte, and skips that.
func (d *Decoder) ReadTerminated() []byte {
	text := d.ReadBytes(uint64(bytes.IndexByte(d.Data, 0)))
	d.ReadBytes(1)
	return text
}

// ReadFixed reads a little-endian integer of byteCount bytes, at most 8.
func (d *Decoder) ReadFixed(byteCount int) uint64 {
	var buffer [8]byte
	copy(buffer[:], d.ReadBytes(uint64(byteCount)))
	return binary.LittleEndian.Uint64(buffer[:])
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadBytes(1); len(field) == 1 {
		return field[0]
	}
	return 0
}

// ReadUint32 reads a little-endian integer.
func (d *Decoder) ReadUint32() uint32 {
	if field := d.ReadBytes(4); len(field) == 4 {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads a little-endian integer.
func (d *Decoder) ReadUint64() uint64 {
	if field := d.ReadBytes(8); len(field) == 8 {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}
