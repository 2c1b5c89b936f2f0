package integrity

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/valblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tableFile reads a table block by block, so that it needs neither the footer nor the index.
type tableFile struct {
	vfs.File
	directory Directory
	size      int64
	// readError is the first I/O error. It may be transient, and so is not treated as damage.
	readError error
}

// An entry is one version of a key.
type entry struct {
	key   pebble.InternalKey
	value []byte
}

func (d Directory) openTable(number uint64) (*tableFile, error) {
	file, err := d.FS.Open(d.joinPath(tableFiles.formatName(number)))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &tableFile{File: file, directory: d, size: info.Size()}, nil
}

func (t *tableFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(data, offset)
	if t.readError == nil && offset >= 0 && offset+int64(len(data)) <= t.size && count < len(data) {
		t.readError = err
	}
	return count, err
}

// borrowedTable keeps an sstable.Reader from closing the file.
type borrowedTable struct{ *tableFile }

func (borrowedTable) Close() error { return nil }

// readMetadata returns what the footer leads to. layout is nil if it or the index is damaged.
func (t *tableFile) readMetadata() (layout *sstable.Layout, deletions []rangeDeletion, err error) {
	readable, err := sstable.NewSimpleReadable(borrowedTable{t})
	if err != nil {
		t.readError = err
		return nil, nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, t.directory.Options.MakeReaderOptions())
	if err != nil {
		return nil, nil, err
	}
	layout, layoutError := reader.Layout()
	deletions, err = readRangeDeletions(reader)
	return layout, deletions, errors.Join(layoutError, err, reader.Close())
}

func readRangeDeletions(reader *sstable.Reader) (deletions []rangeDeletion, err error) {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return nil, err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		deletions = append(deletions, rangeDeletion{slices.Clone(span.Start), slices.Clone(span.End), span.LargestSeqNum()})
	}
	return deletions, err
}

// readBlock returns a block with its trailer, or nil if that cannot be read.
func (t *tableFile) readBlock(handle block.Handle) []byte {
	data := make([]byte, handle.Length+block.TrailerLen)
	if count, _ := t.ReadAt(data, int64(handle.Offset)); count < len(data) { // ReadAt records the error
		return nil
	}
	return data
}

func isIntactBlock(data []byte) bool {
	end := len(data) - checksumLength
	return end > 0 && byteOrder.Uint32(data[end:]) == computeChecksum(data[:end])
}

// findDataBlocks returns the intact data blocks at the start of a table that has no usable index.
// A block ends where the next four bytes are the checksum of those before.
func (t *tableFile) findDataBlocks() (handles []block.Handle, isComplete bool) {
	data := make([]byte, t.size)
	_, _ = t.ReadAt(data, 0) // ReadAt records the error
	start, crc := 0, uint32(0)
	for end := 1; end+checksumLength <= len(data); end++ {
		if crc = crc32.Update(crc, castagnoliTable, data[end-1:end]); maskChecksum(crc) != byteOrder.Uint32(data[end:]) ||
			block.CompressionIndicator(data[end-1]) > block.MinLZCompressionIndicator {
			continue
		}
		// All data blocks precede the other kinds.
		if _, isDataBlock := t.directory.decodeDataBlock(data[start : end+checksumLength]); !isDataBlock {
			return handles, true
		}
		handles = append(handles, block.Handle{Offset: uint64(start), Length: uint64(end - 1 - start)})
		end += checksumLength
		start, crc = end, 0
	}
	return handles, false
}

// decodeDataBlock takes a block with its trailer. It omits values that are stored outside the
// block, which Pebble does only for a version that a newer one in the same table supersedes.
func (d Directory) decodeDataBlock(data []byte) (entries []entry, isValid bool) {
	if data == nil {
		return nil, false
	}
	// Package colblk reports a malformed block by panicking.
	defer func() { isValid = recover() == nil && isValid }()
	content := data[:len(data)-block.TrailerLen]
	compression := block.CompressionIndicator(data[len(content)])
	length, err := block.DecompressedLen(compression, content)
	if err != nil {
		return nil, false
	}
	decompressed := make([]byte, length)
	if block.DecompressInto(compression, content, decompressed) != nil {
		return nil, false
	}
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	schema := d.Options.KeySchemas[d.Options.KeySchema]
	decoder.Init(schema, decompressed)
	iterator.InitOnce(schema, d.Options.Comparer, new(valblk.Reader))
	if iterator.Init(&decoder, block.NoTransforms) != nil {
		return nil, false
	}
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		if pair.V.IsInPlaceValue() {
			entries = append(entries, entry{pair.K.Clone(), pair.InPlaceValue()})
		}
	}
	return entries, iterator.Close() == nil
}

// correctDataBlock makes data an intact data block, if inverting one bit does that.
func (d Directory) correctDataBlock(data []byte) (flip bitFlip, isCorrected bool) {
	if data == nil {
		return bitFlip{}, false
	}
	end := len(data) - checksumLength
	flip, found := findBitFlip(data, 0, end, end)
	if !found {
		return bitFlip{}, false
	}
	flip.toggle(data)
	entries, isValid := d.decodeDataBlock(data)
	return flip, isValid &&
		slices.IsSortedFunc(entries, compareEntries) &&
		!slices.ContainsFunc(entries, func(e entry) bool { return isSet(e.key.Kind()) && !d.IsValid(e.key.UserKey, e.value) })
}

// IsIntactBlock reports whether data is a block of a table, with its trailer and the right checksum.
func IsIntactBlock(data []byte) bool { return isIntactBlock(data) }
