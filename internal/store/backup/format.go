// Package backup writes a snapshot of all databases and their blobs as one stream, and reads such a stream.
// Package store supplies the Snapshot and the Destination, and owns the locks and the directory.
package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A backup is magic followed by one checksummed zstd stream of items, each led by its type.
const magic = "coppice backup 1\n"

const (
	itemKey       = 'k' // key and value, each with a uvarint length
	itemBlob      = 'b' // uvarint keyspace, SHA-256, uvarint length, content
	itemReference = 'o' // uvarint keyspace, blob.Reference
	itemEnd       = 'e'
)

const maxFieldBytes = 1 << 31

func buildTimeKey() []byte { return layout.Catalog.AppendPrefix(nil, layout.KindBackupTime) }

func buildLossKey() []byte { return append(buildTimeKey(), "loss"...) }

// openItems returns the items of the backup in source. The caller closes the result.
func openItems(source io.Reader) (*zstd.Decoder, error) {
	start := make([]byte, len(magic))
	if _, err := io.ReadFull(source, start); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("read the backup: %w", err)
	} else if string(start) != magic {
		return nil, fmt.Errorf("%w: the input does not start with %q", kv.ErrUnsupportedFormat, magic)
	}
	return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
}

// Verify reads source to its end, and fails unless it is a whole backup with the right checksum.
func Verify(source io.Reader) error {
	items, err := openItems(source)
	if err != nil {
		return err
	}
	defer items.Close()
	// Only a backup that has succeeded ends its stream.
	byteCount, err := io.Copy(io.Discard, items)
	if err == nil && byteCount == 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// readField grows field only as data arrives, so a damaged length allocates nothing.
func readField(source *bufio.Reader, field *bytes.Buffer) error {
	field.Reset()
	length, err := binary.ReadUvarint(source)
	if err != nil {
		return err
	}
	if length >= maxFieldBytes {
		return fmt.Errorf("field of %d bytes", length)
	}
	_, err = io.CopyN(field, source, int64(length))
	return err
}

func appendKeyItem(dst, key, value []byte) []byte {
	return layout.AppendField(layout.AppendField(append(dst, itemKey), key), value)
}
