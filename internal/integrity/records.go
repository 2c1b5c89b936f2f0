package integrity

import (
	"bytes"
	"errors"
	"io"
)

// Logs and manifests are sequences of records, split into chunks that do not cross a block boundary.
// Pebble's package record documents the format. Its reader cannot continue after a damaged chunk.
const (
	recordBlockLength = 32 << 10
	sectorLength      = 512

	// Offsets in a chunk header. The checksum comes first, and covers everything from the type on.
	chunkLengthOffset, chunkTypeOffset, chunkLogNumberOffset, chunkSyncedLengthOffset = 4, 6, 7, 11

	// logTrailerLength is the size of the header that ends a closed log.
	logTrailerLength = 11
)

// Chunk types, relative to recordFormat.firstChunkType.
const (
	chunkFull = iota
	chunkFirst
	chunkMiddle
	chunkLast
)

type recordFormat struct {
	headerLength   int
	firstChunkType byte
	// logNumber is 0 for a manifest. Chunks with another number are the old content of a recycled log.
	logNumber uint32
}

var manifestFormat = recordFormat{headerLength: 7, firstChunkType: 1}

// detectLogFormat returns the format of the first intact or correctable chunk. Pebble creates the first
// log of a directory before it raises its format version, so that log's headers have no synced length.
func (d Directory) detectLogFormat(number uint64) (recordFormat, error) {
	formats := [...]recordFormat{{19, 9, uint32(number)}, {chunkSyncedLengthOffset, 5, uint32(number)}}
	detected := formats[1]
	err := d.readStream(logFiles.formatName(number), func(source io.Reader) error {
		return visitBlocks(source, 0, func(data []byte, _ int64) (isDone bool) {
			for _, format := range formats {
				if format.findChunk(data) < len(data) {
					detected = format
					return true
				}
			}
			for _, format := range formats {
				if _, isCorrected := format.correctChunk(data); isCorrected {
					detected = format
					return true
				}
			}
			return bytes.HasPrefix(data, detected.buildTrailer())
		})
	})
	return detected, err
}

// visitBlocks reads source, which is a file from offset on.
func visitBlocks(source io.Reader, offset int64, visit func(data []byte, offset int64) (isDone bool)) error {
	for buffer := make([]byte, recordBlockLength); ; {
		count, err := io.ReadFull(source, buffer[:recordBlockLength-offset%recordBlockLength])
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if visit(buffer[:count], offset) || err != nil {
			return nil
		}
		offset += int64(count)
	}
}

// findChunk returns the index of the first intact chunk, or len(data).
func (f recordFormat) findChunk(data []byte) (index int) {
	for number := byteOrder.AppendUint32(nil, f.logNumber); index+f.headerLength <= len(data); index++ {
		if f.logNumber != 0 {
			distance := bytes.Index(data[index+chunkLogNumberOffset:], number)
			if distance < 0 {
				break
			}
			index += distance
		}
		if f.hasChunk(data[index:]) {
			return index
		}
	}
	return len(data)
}

func (f recordFormat) buildTrailer() []byte {
	return byteOrder.AppendUint32([]byte{0, 0, 0, 0, 0, 0, 5}, f.logNumber+1)
}

// hasHeader reports whether data starts with a chunk header of this file.
func (f recordFormat) hasHeader(data []byte) bool {
	return len(data) >= f.headerLength && data[chunkTypeOffset]-f.firstChunkType <= chunkLast &&
		(f.logNumber == 0 || byteOrder.Uint32(data[chunkLogNumberOffset:]) == f.logNumber)
}

func (f recordFormat) getChunkLength(data []byte) int {
	return f.headerLength + int(byteOrder.Uint16(data[chunkLengthOffset:]))
}

// hasChunk reports whether data starts with an intact chunk of this file.
func (f recordFormat) hasChunk(data []byte) bool {
	return f.hasHeader(data) && f.getChunkLength(data) <= len(data) &&
		byteOrder.Uint32(data) == computeChecksum(data[chunkTypeOffset:f.getChunkLength(data)])
}

// correctChunk makes data start with an intact chunk, if inverting one bit does that.
func (f recordFormat) correctChunk(data []byte) (flip bitFlip, isCorrected bool) {
	if len(data) < f.headerLength {
		return bitFlip{}, false
	}
	var candidates []bitFlip
	for index := range 16 {
		candidates = append(candidates, bitFlip{chunkLengthOffset + index/8, 1 << (index % 8)})
	}
	if flip, found := findBitFlip(data, chunkTypeOffset, min(f.getChunkLength(data), len(data)), 0); found {
		candidates = append(candidates, flip)
	}
	for _, flip := range candidates {
		flip.toggle(data)
		if f.hasChunk(data) {
			return flip, true
		}
		flip.toggle(data)
	}
	return bitFlip{}, false
}

// A defect is a position at which Pebble would stop reading.
type defect struct {
	// offset is the start of the chunk, and recordOffset that of the record that it belongs to.
	offset, recordOffset int64
	// patch, if not nil, holds the correct bytes at patchOffset.
	patch       []byte
	patchOffset int64
	// isBitFlip is set if no torn write can explain the defect.
	isBitFlip bool
	// hasRemains is set if bytes of this file lie at or after offset.
	hasRemains bool
}

// A recordScanner reads every intact record of a file, also those after damage.
type recordScanner struct {
	format recordFormat
	// visit receives a record and the offset after it. It returns false to reject a record in which
	// a bit was corrected. The record is valid only during the call.
	visit func(record []byte, end int64, isCorrected bool) (isValid bool)

	defects []defect
	// end is the offset after the last record, or after the trailer.
	end        int64
	hasTrailer bool
	// syncedLength is the greatest length that a chunk header states as durable.
	syncedLength int64

	record                  []byte
	isInRecord, isCorrected bool
	// isInGap is set from an uncorrectable defect to the next intact chunk.
	isInGap bool
}

// scan reads source, which is the file from offset on.
func (s *recordScanner) scan(source io.Reader, offset int64) error {
	s.end = offset
	return visitBlocks(source, offset, func(data []byte, offset int64) bool {
		s.scanBlock(data, offset)
		return s.hasTrailer
	})
}

func (s *recordScanner) scanBlock(data []byte, offset int64) {
	for len(data) > 0 && !s.hasTrailer {
		length := 1
		switch {
		case s.format.skipPadding(offset) > offset:
			if length = len(data); !s.isInGap && bytes.Count(data, []byte{0}) < length {
				s.defects = append(s.defects, defect{offset: offset, recordOffset: s.end, patch: make([]byte, length), patchOffset: offset})
			}
		case s.format.hasChunk(data) || !s.isInGap && s.correctChunk(data, offset):
			length = s.format.getChunkLength(data)
			s.addChunk(data[:length], offset)
		case s.isInGap:
			length = s.format.findChunk(data)
		case s.format.logNumber != 0 && !s.isInRecord && bytes.HasPrefix(data, s.format.buildTrailer()):
			s.hasTrailer, s.end = true, offset+logTrailerLength
		default:
			s.defects = append(s.defects, defect{offset: offset, recordOffset: s.end, hasRemains: s.format.hasHeader(data)})
			s.isInGap, s.isInRecord, s.isCorrected = true, false, false
		}
		data, offset = data[length:], offset+int64(length)
	}
}

// skipPadding returns the first offset from offset on at which a chunk can start.
func (f recordFormat) skipPadding(offset int64) int64 {
	if remaining := recordBlockLength - offset%recordBlockLength; remaining < int64(f.headerLength) {
		return offset + remaining
	}
	return offset
}

func (s *recordScanner) correctChunk(data []byte, offset int64) bool {
	flip, isCorrected := s.format.correctChunk(data)
	if !isCorrected {
		return false
	}
	// A torn write leaves the chunk's whole part of a sector unwritten. That can differ from the old
	// content by one bit, but only if the part is short and lacks the header.
	const minDistinctiveByteCount = 16
	patchOffset := offset + int64(flip.offset)
	sectorStart := flip.offset - int(patchOffset%sectorLength)
	part := data[max(0, sectorStart):min(sectorStart+sectorLength, s.format.getChunkLength(data))]
	s.defects = append(s.defects, defect{
		offset: offset, recordOffset: s.end, patch: []byte{data[flip.offset]}, patchOffset: patchOffset, hasRemains: true,
		isBitFlip: sectorStart <= 0 && len(part) >= s.format.headerLength || len(part)-bytes.Count(part, []byte{0}) >= minDistinctiveByteCount,
	})
	s.isCorrected = true
	return true
}

func (s *recordScanner) addChunk(chunk []byte, offset int64) {
	if s.isInGap {
		s.isInGap, s.defects[len(s.defects)-1].hasRemains = false, true
	}
	if s.format.headerLength > chunkSyncedLengthOffset && !s.isCorrected {
		s.syncedLength = max(s.syncedLength, int64(byteOrder.Uint64(chunk[chunkSyncedLengthOffset:])))
	}
	position := chunk[chunkTypeOffset] - s.format.firstChunkType
	if position == chunkFull || position == chunkFirst {
		s.record, s.isInRecord = s.record[:0], true
	}
	if !s.isInRecord {
		return
	}
	s.record = append(s.record, chunk[s.format.headerLength:]...)
	if position == chunkFirst || position == chunkMiddle {
		return
	}
	s.end = offset + int64(len(chunk))
	if !s.visit(s.record, s.end, s.isCorrected) && s.isCorrected {
		s.defects[len(s.defects)-1].patch = nil
	}
	s.isInRecord, s.isCorrected = false, false
}

// getIntactLength returns the length of the prefix that Pebble would read.
func (s *recordScanner) getIntactLength() int64 {
	if len(s.defects) > 0 {
		return s.defects[0].recordOffset
	}
	return s.end
}
