package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/notify"
)

// uploadSyncBytes bounds the progress that a power loss costs an upload.
const uploadSyncBytes = 8 << 20

// Upload receives a blob of known digest and length, and can be resumed after a
// disconnection or a crash. Only the methods in takeover.go, and Offset, are safe for concurrent use.
// It holds a file descriptor only during a call, so a sender that is slow or has many uploads costs none.
type Upload struct {
	// OnVerified, if set, runs in Commit once the content matches its digest, before the blob is published.
	OnVerified func()

	partial Partial
	offset  atomic.Int64
	// released is set once ResumePartial can open the file again.
	released      *notify.Latch
	onInterrupt   atomic.Pointer[func()]
	isInterrupted atomic.Bool

	// semaphore, which is held across disk writes, guards the fields below.
	semaphore      chan struct{}
	file           *incomingFile
	writer         chunkWriter
	syncedOffset   int64
	remainingBytes int64 // the share of Store.remainingBytes
	err            error // the first write error, ErrInterrupted or fs.ErrClosed
	isClosed       bool
}

// ResumePartial opens the partial file of a blob, creating it if necessary. The caller
// writes the content from Offset onward and must call Commit or Close. It returns a BusyError while another Upload has the file.
func (s *Store) ResumePartial(partial Partial) (*Upload, error) {
	if partial.Length < 0 || partial.Length > MaxLength {
		return nil, fmt.Errorf("upload blob %x: %w: length %d is outside 0 to %d", partial.SHA256, ErrTooLarge, partial.Length, MaxLength)
	}
	upload := &Upload{partial: partial, released: notify.NewLatch(), semaphore: make(chan struct{}, 1)}
	defer upload.lock()()
	file, err := s.openIncoming(partial.getName(), upload, s.openPartialFile)
	if err != nil {
		upload.released.Set(err)
		return nil, fmt.Errorf("upload blob %x: %w", partial.SHA256, err)
	}
	upload.file, upload.writer = file, chunkWriter{file: file}
	if err := errors.Join(upload.skipValidChunks(), file.Close()); err != nil {
		upload.endUpload()
		return nil, fmt.Errorf("upload blob %x: %w", partial.SHA256, err)
	}
	upload.recordProgress()
	return upload, nil
}

func (s *Store) openPartialFile(path string) (vfs.File, error) {
	return s.fs.OpenReadWrite(path, writeCategory)
}

func (u *Upload) openFile() (err error) {
	u.file.File, err = u.file.store.openPartialFile(u.file.path)
	return err
}

// useFile opens the file for operation, unless u has failed. It sets u.err.
func (u *Upload) useFile(operation func() error) {
	if u.err == nil {
		u.err = u.openFile()
	}
	if u.err == nil {
		u.err = errors.Join(operation(), u.file.Close())
	}
}

func (u *Upload) lock() (unlock func()) {
	u.semaphore <- struct{}{}
	return func() { <-u.semaphore }
}

func (u *Upload) recordProgress() {
	u.offset.Store(u.writer.getLength())
	u.setRemainingBytes(u.partial.Length - u.Offset())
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
	for u.writer.getLength() < storedLength {
		content, err := readChunk(u.writer.file, buffer, u.writer.index, storedLength)
		if errors.Is(err, ErrCorruption) {
			// The file keeps the size that a torn write gave it, so later uploads may have ended before its end.
			stored := buffer[:min(chunkBytes, storedLength-u.writer.getLength())+checksumBytes]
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
	u.syncedOffset = u.writer.getLength()
	return nil
}

// Offset returns the number of content bytes received so far.
func (u *Upload) Offset() int64 { return u.offset.Load() }

// Write appends content at Offset. It survives the end of the process, but not a power loss.
func (u *Upload) Write(content []byte) (int, error) {
	defer u.lock()()
	if u.err == nil && int64(len(content)) > u.partial.Length-u.Offset() {
		return 0, fmt.Errorf("upload blob %x: %w: content exceeds the declared length %d", u.partial.SHA256, ErrTooLarge, u.partial.Length)
	}
	u.useFile(func() error { return u.appendContent(content) })
	if u.err != nil {
		return 0, fmt.Errorf("upload blob %x: %w", u.partial.SHA256, u.err)
	}
	return len(content), nil
}

func (u *Upload) appendContent(content []byte) error {
	if _, err := u.writer.Write(content); err != nil {
		return err
	}
	err := u.writer.flush()
	u.recordProgress()
	if err == nil && u.Offset()-u.syncedOffset >= uploadSyncBytes {
		return u.syncProgress()
	}
	return err
}

// Sync makes the content received so far survive a power loss.
func (u *Upload) Sync() error {
	defer u.lock()()
	u.useFile(u.syncProgress)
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
	if err := u.startCommit(); err != nil {
		return nil, fmt.Errorf("commit blob %x: %w", u.partial.SHA256, err)
	}
	// After a failed sync the cached pages prove nothing about the disk, so only a failure of the object store keeps the file.
	defer func() { u.releaseFile(errors.Is(err, ErrUnavailable)) }()
	if err := u.openFile(); err != nil {
		return nil, fmt.Errorf("commit blob %x: %w", u.partial.SHA256, err)
	}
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

// startCommit closes u for all other methods, so that none waits for the object store.
func (u *Upload) startCommit() error {
	defer u.lock()()
	if u.err != nil || u.Offset() != u.partial.Length {
		return errors.Join(u.err, fmt.Errorf("received %d of %d bytes", u.Offset(), u.partial.Length), u.syncAndClose())
	}
	u.isClosed, u.err = true, fs.ErrClosed
	return nil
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
	defer u.lock()()
	return u.syncAndClose()
}

func (u *Upload) syncAndClose() error {
	if u.isClosed {
		return nil
	}
	var err error
	if u.err == nil {
		u.useFile(u.syncProgress)
		err = u.err
	}
	u.endUpload()
	return err
}

// endUpload removes the partial file after a write error, because its content
// on disk is unknown; on a full disk that also returns the space.
func (u *Upload) endUpload() {
	u.setRemainingBytes(0)
	u.releaseFile(u.err == nil)
	u.isClosed, u.err = true, fs.ErrClosed
}

func (u *Upload) releaseFile(isKept bool) {
	u.file.release(isKept)
	u.released.Set(fs.ErrClosed)
}
