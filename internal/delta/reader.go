package delta

import (
	"bytes"
	"encoding/binary"
)

// A reader consumes untrusted bytes. After its first failure it is empty and returns zeros.
type reader struct {
	data      []byte
	hasFailed bool
}

func (r *reader) fail() { r.data, r.hasFailed = nil, true }

func (r *reader) isConsumed() bool { return len(r.data) == 0 && !r.hasFailed }

func (r *reader) readUvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		value := r.data[0]
		r.data = r.data[1:]
		return uint64(value)
	}
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

// readCount fails for a value above limit.
func (r *reader) readCount(limit int) int {
	value := r.readUvarint()
	if value > uint64(limit) {
		r.fail()
		return 0
	}
	return int(value)
}

func (r *reader) readBytes(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.fail()
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

func (r *reader) readField() []byte { return r.readBytes(r.readCount(len(r.data))) }

// readFixed reads the output of appendFixed.
func (r *reader) readFixed(byteCount int) uint64 {
	var buffer [8]byte
	copy(buffer[:], r.readBytes(byteCount))
	return binary.LittleEndian.Uint64(buffer[:])
}

// readText reads up to a zero byte.
func (r *reader) readText() []byte {
	text := r.readBytes(bytes.IndexByte(r.data, 0))
	r.readBytes(1)
	return text
}

// appendFixed appends the low byteCount bytes of value.
func appendFixed(dst []byte, value uint64, byteCount int) []byte {
	return binary.LittleEndian.AppendUint64(dst, value)[:len(dst)+byteCount]
}

func appendCount(dst []byte, count int) []byte { return binary.AppendUvarint(dst, uint64(count)) }

func appendField(dst, field []byte) []byte { return append(appendCount(dst, len(field)), field...) }

// resize returns a slice of length elements, which keep the buffers that those of list had.
func resize[T any](list []T, length int) []T {
	if length > cap(list) {
		return append(list[:cap(list)], make([]T, length-cap(list))...)
	}
	return list[:length]
}
