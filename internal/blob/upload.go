package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
)

// uploadSyncBytes bounds the progress that a power loss costs an upload.
const uploadSyncBytes = 8 << 20

// Upload receives a blob of known digest and length, and can be resumed after a
// disconnection or a crash. It is not safe for concurrent use.
type Upload struct {
	store        *Store
	name, path   string
	sha          [32]byte
	length       int64
	writer       chunkWriter
	syncedOffset int64
	err          error // the first write error, or fs.ErrClosed
	isClosed     bool
}

// Resume opens the partial file of a blob, creating it if necessary. The caller
// writes the content from Offset onward and must call Commit or Close.
func (s *Store) Resume(sha [32]byte, length int64) (*Upload, error) {
	if length < 0 || length > MaxLength {
		return nil, fmt.Errorf("upload blob %x: %w: length %d is outside 0 to %d", sha, ErrTooLarge, length, MaxLength)
	}
	upload := &Upload{store: s, name: fmt.Sprintf("%x-%d%s", sha, length, partialSuffix), sha: sha, length: length}
	var err error
	if upload.path, err = s.reserveIncoming(upload.name); err != nil {
		return nil, fmt.Errorf("upload blob %x: %w", sha, err)
	}
	if upload.writer.file, err = s.fs.OpenReadWrite(upload.path, writeCategory); err != nil {
		s.releaseIncoming(upload.name)
		return nil, fmt.Errorf("upload blob %x: %w", sha, err)
	}
	if err := upload.skipValidChunks(); err != nil {
		return nil, fmt.Errorf("upload blob %x: %w", sha, errors.Join(err, upload.closeFile()))
	}
	return upload, nil
}

// skipValidChunks positions the writer after the longest intact prefix of the file.
func (u *Upload) skipValidChunks() error {
	info, err := u.writer.file.Stat()
	if err != nil {
		return err
	}
	storedLength := info.Size()/storedChunkBytes*chunkBytes + max(0, info.Size()%storedChunkBytes-checksumBytes)
	storedLength = min(storedLength, u.length)
	buffer := newChunkBuffer(storedLength)
	for u.Offset() < storedLength {
		content, err := readChunk(u.writer.file, buffer, u.writer.index, storedLength)
		if errors.Is(err, ErrCorruption) {
			break // a torn write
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

// Write appends content at Offset.
func (u *Upload) Write(content []byte) (int, error) {
	if u.err == nil && int64(len(content)) > u.length-u.Offset() {
		return 0, fmt.Errorf("upload blob %x: %w: content exceeds the declared length %d", u.sha, ErrTooLarge, u.length)
	}
	if u.err == nil {
		_, u.err = u.writer.Write(content)
	}
	if u.err == nil && u.Offset()-u.syncedOffset >= uploadSyncBytes {
		u.err = u.syncProgress()
	}
	if u.err != nil {
		return 0, fmt.Errorf("upload blob %x: %w", u.sha, u.err)
	}
	return len(content), nil
}

func (u *Upload) syncProgress() error {
	if err := u.writer.file.Sync(); err != nil {
		return err
	}
	u.syncedOffset = u.Offset()
	return u.store.syncDirectory(u.store.fs.PathDir(u.path))
}

// Commit verifies the digest, stores the blob durably, pins it until release is
// called, and closes the upload. Content that fails verification is discarded.
func (u *Upload) Commit() (release func(), err error) {
	if u.err != nil || u.Offset() != u.length {
		err = errors.Join(u.err, fmt.Errorf("received %d of %d bytes", u.Offset(), u.length), u.Close())
		return nil, fmt.Errorf("commit blob %x: %w", u.sha, err)
	}
	defer u.store.releaseIncoming(u.name)
	u.isClosed, u.err = true, fs.ErrClosed
	if err = errors.Join(u.finishFile(), u.writer.file.Close()); err == nil {
		release, err = u.store.publish(u.path, u.sha)
	}
	if err != nil {
		// After a failed sync the cached pages prove nothing about the disk.
		_ = u.store.fs.Remove(u.path)
		return nil, fmt.Errorf("commit blob %x: %w", u.sha, err)
	}
	return release, nil
}

func (u *Upload) finishFile() error {
	if err := u.writer.flush(); err != nil {
		return err
	}
	hash := sha256.New()
	if err := copyChunks(hash, u.writer.file, u.length); err != nil {
		return err
	}
	if actual := [32]byte(hash.Sum(nil)); actual != u.sha {
		return fmt.Errorf("%w: received content has SHA-256 %x", ErrDigestMismatch, actual)
	}
	return u.writer.finish(u.sha)
}

// Close keeps the content received so far for a later Resume. After Commit or
// Close it does nothing.
func (u *Upload) Close() error {
	if u.isClosed {
		return nil
	}
	var err error
	if u.err == nil {
		if u.err = u.writer.flush(); u.err == nil {
			u.err = u.syncProgress()
		}
		err = u.err
	}
	return errors.Join(err, u.closeFile())
}

// closeFile ends the upload. After a write error it removes the partial file,
// whose content on disk is unknown; on a full disk that also returns the space.
func (u *Upload) closeFile() error {
	defer u.store.releaseIncoming(u.name)
	err := u.writer.file.Close()
	if u.err != nil {
		_ = u.store.fs.Remove(u.path)
	}
	u.isClosed, u.err = true, fs.ErrClosed
	return err
}
