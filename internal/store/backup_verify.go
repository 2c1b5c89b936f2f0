package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// openBackup returns the items of the backup in source. The caller closes the result.
func openBackup(source io.Reader) (*zstd.Decoder, error) {
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(source, magic); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("read the backup: %w", err)
	} else if string(magic) != backupMagic {
		return nil, fmt.Errorf("%w: the input does not start with %q", ErrUnsupportedFormat, backupMagic)
	}
	return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
}

// VerifyBackup reads source to its end, and fails unless it is a whole backup with the right checksum.
func VerifyBackup(source io.Reader) error {
	items, err := openBackup(source)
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
