package integrity

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// WatermarkName is the file that records how much of each log and manifest was durable. It sorts
// first, so that rsync copies it before the files that it describes, and it stays a lower bound for them.
const WatermarkName = "000000.watermark"

var byteOrder = binary.LittleEndian

// A watermark is written only after the fsync that it describes, so each of its values is a lower
// bound even if a power loss leaves an older watermark. It fits in one sector, which a disk writes atomically.
type watermark struct {
	// minLogNumber is the oldest log that is not known to be flushed.
	minLogNumber uint64
	// options holds a checksum instead of a length.
	options fileLength
	// The newest files come first. Pebble stops writes long before this many logs are unflushed.
	manifests [2]fileLength
	logs      [24]fileLength
	// bootID is the result of readBootID in the process that last synced a log.
	bootID uint64
}

// BootIDPath is the file in which Linux identifies the current boot.
const BootIDPath = "/proc/sys/kernel/random/boot_id"

// readBootID returns 0 on a system that has no readable BootIDPath.
func (d Directory) readBootID() uint64 {
	if content, err := (Directory{FS: d.FS}).ReadFile(BootIDPath); err == nil && len(content) > 0 {
		return xxh3.Hash(content)
	}
	return 0
}

type fileLength struct{ number, length uint64 }

// setLength evicts the last of files if number is new.
func setLength(files []fileLength, number uint64, length int64) {
	index := 0
	for index < len(files)-1 && files[index].number != number {
		index++
	}
	copy(files[1:], files[:index])
	files[0] = fileLength{number, uint64(length)}
}

// getLength returns 0 for an unknown number.
func getLength(files []fileLength, number uint64) int64 {
	for _, file := range files {
		if file.number == number {
			return int64(file.length)
		}
	}
	return 0
}

func (w *watermark) visitFields(visit func(*uint64)) {
	visit(&w.bootID)
	visit(&w.minLogNumber)
	visit(&w.options.number)
	visit(&w.options.length)
	for _, files := range [][]fileLength{w.manifests[:], w.logs[:]} {
		for index := range files {
			visit(&files[index].number)
			visit(&files[index].length)
		}
	}
}

// encode reuses buffer.
func (w *watermark) encode(buffer []byte) []byte {
	buffer = buffer[:0]
	w.visitFields(func(field *uint64) { buffer = byteOrder.AppendUint64(buffer, *field) })
	return byteOrder.AppendUint32(buffer, computeChecksum(buffer))
}

// decodeWatermark returns the zero watermark, which claims nothing, for invalid data.
func decodeWatermark(data []byte) (w watermark, isValid bool) {
	end := len(w.encode(nil)) - checksumLength
	if len(data) < end+checksumLength || byteOrder.Uint32(data[end:]) != computeChecksum(data[:end]) {
		return w, false
	}
	w.visitFields(func(field *uint64) { *field, data = byteOrder.Uint64(data), data[8:] })
	return w, true
}

func (d Directory) readWatermark() (w watermark, isValid bool, err error) {
	data, err := d.ReadFile(WatermarkName)
	w, isValid = decodeWatermark(data)
	return w, isValid, err
}
