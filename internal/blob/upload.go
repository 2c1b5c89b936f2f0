package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// uploadSyncBytes bounds the progress that a power loss costs an upload.
const uploadSyncBytes = 8 << 20

// Upload receives a blob of known digest and length, and can be resumed after a
// disconnection or a crash. It is not safe for concurrent use.
type Upload struct {
	// OnVerified, if set, runs in Commit once the content matches its digest, before the blob is published.
	OnVerified func()

	partial        Partial
	file           *incomingFile
	writer         chunkWriter
	syncedOffset   int64
	remainingBytes int64 // the share of Store.remainingBytes
	err            error // the first write error, or fs.ErrClosed
	isClosed       bool
}

// ResumePartial opens the partial file of a blob, creating it if necessary. The caller
// writes the content from Offset onward and must call Commit or Close.
func (s *Store) ResumePartial(partial Partial) (*Upload, error) {
	if partial.Length < 0 || partial.Length > MaxLength {
		return nil, fmt.Errorf("upload blob %x: %w: length %d is outside 0 to %d", partial.SHA256, ErrTooLarge, partial.Length, MaxLength)
	}
	file, err := s.openIncoming(partial.getName(), func(path string) (vfs.File, error) { return s.fs.OpenReadWrite(path, writeCategory) })
	if err != nil {
		return nil, fmt.Errorf("upload blob %x: %w", partial.SHA256, err)
	}
	upload := &Upload{partial: partial, file: file, writer: chunkWriter{file: file}}
	if err := upload.skipValidChunks(); err != nil {
		return nil, fmt.Errorf("upload blob %x: %w", partial.SHA256, errors.Join(err, upload.closeFile()))
	}
	upload.setRemainingBytes(partial.Length - upload.Offset())
	return upload, nil
}

func (u *Upload) setRemainingBytes(byteCount int64) {
	u.file.store.addRemainingBytes(u.partial.Owner, byteCount-u.remainingBytes)
	u.remainingBytes = byteCount
}

// skipValidChunks positions the writer after the longest intact prefix of the file.
func (u *Upload) skipValidChunks() error {
	info, err := u.writer.file.Stat()
	if err != nil {
		return err
	}
	storedLength := info.Size()/storedChunkBytes*chunkBytes + max(0, info.Size()%storedChunkBytes-checksumBytes)
	storedLength = min(storedLength, u.partial.Length)
	buffer := newChunkBuffer(storedLength)
	for u.Offset() < storedLength {
		content, err := readChunk(u.writer.file, buffer, u.writer.index, storedLength)
		if errors.Is(err, ErrCorruption) {
			// The file keeps the size that a torn write gave it, so later uploads may have ended before its end.
			stored := buffer[:min(chunkBytes, storedLength-u.Offset())+checksumBytes]
			u.writer.pending = findIntactPrefix(u.writer.index, stored)
			break
		}
		if err != nil {
			return err
		}
		if len(content) == chunkBytes {
			u.writer.index++
		} else {
			u.writer.pending = content
		}
	}
	u.syncedOffset = u.Offset()
	return nil
}

// Offset returns the number of content bytes received so far.
func (u *Upload) Offset() int64 { return u.writer.getLength() }

// Write appends content at Offset. It survives the end of the process, but not a power loss.
func (u *Upload) Write(content []byte) (int, error) {
	if u.err == nil && int64(len(content)) > u.partial.Length-u.Offset() {
		return 0, fmt.Errorf("upload blob %x: %w: content exceeds the declared length %d", u.partial.SHA256, ErrTooLarge, u.partial.Length)
	}
	if u.err == nil {
		_, u.err = u.writer.Write(content)
	}
	if u.err == nil {
		u.err = u.writer.flush()
		u.setRemainingBytes(u.partial.Length - u.Offset())
	}
	if u.err == nil && u.Offset()-u.syncedOffset >= uploadSyncBytes {
		u.err = u.syncProgress()
	}
	if u.err != nil {
		return 0, fmt.Errorf("upload blob %x: %w", u.partial.SHA256, u.err)
	}
	return len(content), nil
}

// Sync makes the content received so far survive a power loss.
func (u *Upload) Sync() error {
	if u.err == nil {
		u.err = u.syncProgress()
	}
	return u.err
}

func (u *Upload) syncProgress() error {
	if err := u.writer.file.Sync(); err != nil {
		return err
	}
	u.syncedOffset = u.Offset()
	return u.file.store.syncDirectory(u.file.store.fs.PathDir(u.file.path))
}

// Commit verifies the digest, stores the blob durably, pins it until release is
// called, and closes the upload. Content that fails verification is discarded.
func (u *Upload) Commit() (release func(), err error) {
	if u.err != nil || u.Offset() != u.partial.Length {
		err = errors.Join(u.err, fmt.Errorf("received %d of %d bytes", u.Offset(), u.partial.Length), u.Close())
		return nil, fmt.Errorf("commit blob %x: %w", u.partial.SHA256, err)
	}
	// After a failed sync the cached pages prove nothing about the disk, so only a failure of the object store keeps the file.
	defer func() { u.file.release(errors.Is(err, ErrUnavailable)) }()
	u.isClosed, u.err = true, fs.ErrClosed
	if err := u.finishFile(); err != nil {
		return nil, fmt.Errorf("commit blob %x: %w", u.partial.SHA256, errors.Join(err, u.file.Close()))
	}
	if u.OnVerified != nil {
		u.OnVerified()
	}
	if release, err = u.file.store.publish(u.file, Info{SHA256: u.partial.SHA256, Length: u.partial.Length}); err != nil {
		return nil, fmt.Errorf("commit blob %x: %w", u.partial.SHA256, err)
	}
	return release, nil
}

func (u *Upload) finishFile() error {
	if err := u.writer.flush(); err != nil {
		return err
	}
	hash := sha256.New()
	if err := copyChunks(hash, u.writer.file, u.partial.Length); err != nil {
		return err
	}
	if actual := [32]byte(hash.Sum(nil)); actual != u.partial.SHA256 {
		return fmt.Errorf("%w: received content has SHA-256 %x", ErrDigestMismatch, actual)
	}
	return u.writer.finish(u.partial.SHA256)
}

// Close keeps the content received so far for a later ResumePartial. After Commit or
// Close it does nothing.
func (u *Upload) Close() error {
	if u.isClosed {
		return nil
	}
	var err error
	if u.err == nil {
		err = u.Sync()
	}
	return errors.Join(err, u.closeFile())
}

// closeFile ends the upload. After a write error it removes the partial file,
// whose content on disk is unknown; on a full disk that also returns the space.
func (u *Upload) closeFile() error {
	err := u.file.Close()
	u.file.release(u.err == nil)
	u.setRemainingBytes(0)
	u.isClosed, u.err = true, fs.ErrClosed
	return err
}
