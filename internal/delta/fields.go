package delta

import (
	"encoding/binary"
)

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
