package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A blob file is a sequence of chunks followed by a trailer:
//
//	chunk    up to chunkBytes of content, then CRC-32C(content) seeded with the chunk's index plus one
//	trailer  content length (8 bytes), SHA-256 (32 bytes)
//
// Only the last chunk may be short. A partial upload has the same layout
// without the trailer. The chunk checksums let a range read verify what it
// returns without hashing the whole blob.
const (
	chunkBytes       = 64 << 10
	checksumBytes    = 4
	storedChunkBytes = chunkBytes + checksumBytes
	trailerBytes     = 8 + 32
	// After each writebackChunkCount chunks the kernel is told to start writing, so that the disk
	// works while content arrives and the next sync finds little to do.
	writebackChunkCount = 32
)

const writeCategory vfs.DiskWriteCategory = "blob"

func computeChecksum(index int64, content []byte) uint32 {
	return crc32.Update(uint32(index+1), crc32.MakeTable(crc32.Castagnoli), content)
}

// computeTrailerOffset returns the size of the chunks that hold length bytes of content.
func computeTrailerOffset(length int64) int64 {
	return length + (length+chunkBytes-1)/chunkBytes*checksumBytes
}

// readFull fills buffer from file at offset. A short file is corruption.
func readFull(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: file ends before offset %d", ErrCorruption, offset+int64(len(buffer)))
	}
	return err
}

// readChunk returns the verified content of chunk index of a blob of the given
// length. The result aliases buffer.
func readChunk(file io.ReaderAt, buffer []byte, index, length int64) ([]byte, error) {
	size := min(chunkBytes, length-index*chunkBytes)
	stored := buffer[:size+checksumBytes]
	if err := readFull(file, stored, index*storedChunkBytes); err != nil {
		return nil, err
	}
	actual, expected := computeChecksum(index, stored[:size]), binary.BigEndian.Uint32(stored[size:])
	if actual != expected {
		return nil, fmt.Errorf("%w: chunk %d has checksum %08x, expected %08x", ErrCorruption, index, actual, expected)
	}
	return stored[:size], nil
}

// findIntactPrefix returns the longest short chunk that stored, the bytes at chunk index, begins with.
// It may match by chance, which the digest of the whole blob reveals.
func findIntactPrefix(index int64, stored []byte) (content []byte) {
	checksum, table := computeChecksum(index, nil), crc32.MakeTable(crc32.Castagnoli)
	for length := 1; length < min(chunkBytes, len(stored)-checksumBytes+1); length++ {
		if checksum = crc32.Update(checksum, table, stored[length-1:length]); checksum == binary.BigEndian.Uint32(stored[length:]) {
			content = stored[:length]
		}
	}
	return content
}

// copyChunks writes the verified content of the chunks of file to destination.
func copyChunks(destination io.Writer, file io.ReaderAt, length int64) error {
	buffer := newChunkBuffer(length)
	for index := int64(0); index*chunkBytes < length; index++ {
		content, err := readChunk(file, buffer, index, length)
		if err != nil {
			return err
		}
		if _, err := destination.Write(content); err != nil {
			return err
		}
	}
	return nil
}

func newChunkBuffer(length int64) []byte {
	return make([]byte, min(length, chunkBytes)+checksumBytes)
}

// readTrailer checks that file is a complete blob named sha and returns its content length.
func readTrailer(file vfs.File, sha [32]byte) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	offset := info.Size() - trailerBytes
	if offset < 0 {
		return 0, fmt.Errorf("%w: file of %d bytes has no trailer", ErrCorruption, info.Size())
	}
	var trailer [trailerBytes]byte
	if err := readFull(file, trailer[:], offset); err != nil {
		return 0, err
	}
	length := int64(binary.BigEndian.Uint64(trailer[:]))
	if length < 0 || length > MaxLength || computeTrailerOffset(length) != offset || [32]byte(trailer[8:]) != sha {
		return 0, fmt.Errorf("%w: trailer does not match the file's name and size", ErrCorruption)
	}
	return length, nil
}

// chunkWriter appends content to a blob file. After an error it must be discarded.
type chunkWriter struct {
	file    vfs.File
	index   int64  // of the chunk in pending
	pending []byte // always shorter than chunkBytes between calls
	// flushedBytes is the prefix of pending that the file holds.
	flushedBytes int
}

func (w *chunkWriter) getLength() int64 { return w.index*chunkBytes + int64(len(w.pending)) }

func (w *chunkWriter) Write(content []byte) (int, error) {
	for rest := content; len(rest) > 0; {
		count := min(len(rest), chunkBytes-len(w.pending))
		w.pending = append(w.pending, rest[:count]...)
		rest = rest[count:]
		if len(w.pending) == chunkBytes {
			if err := w.flush(); err != nil {
				return 0, err
			}
			w.index, w.pending, w.flushedBytes = w.index+1, w.pending[:0], 0
			if w.index%writebackChunkCount == 0 {
				if _, err := w.file.SyncTo(w.index * storedChunkBytes); err != nil {
					return 0, err
				}
			}
		}
	}
	return len(content), nil
}

// flush writes the pending chunk. The checksum of a short chunk is overwritten once that has grown.
func (w *chunkWriter) flush() error {
	if len(w.pending) == w.flushedBytes {
		return nil
	}
	stored := binary.BigEndian.AppendUint32(w.pending, computeChecksum(w.index, w.pending))
	w.pending = stored[:len(w.pending)]
	_, err := w.file.WriteAt(stored[w.flushedBytes:], w.index*storedChunkBytes+int64(w.flushedBytes))
	w.flushedBytes = len(w.pending)
	return err
}

// finish writes the pending chunk and the trailer.
func (w *chunkWriter) finish(sha [32]byte) error {
	if err := w.flush(); err != nil {
		return err
	}
	_, err := w.file.WriteAt(encodeTrailer(w.getLength(), sha), computeTrailerOffset(w.getLength()))
	return err
}

func encodeTrailer(length int64, sha [32]byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(length)), sha[:]...)
}
