package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reader reads one blob. Every byte is verified before it is returned. ReadAt is
// safe for concurrent use; Size returns the content length.
type Reader struct {
	*io.SectionReader
	source *chunkReader
}

// Close releases the file.
func (r *Reader) Close() error { return r.source.file.Close() }

// Open returns a reader of the blob. When Open or a read detects corruption that repairFile cannot
// correct, the file is quarantined: Pin then reports it absent, so a peer's copy can replace it.
func (s *Store) Open(sha [32]byte) (*Reader, error) {
	source := &chunkReader{store: s, sha: sha, cachedIndex: -1}
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	source.generation = shard.generation
	shard.mutex.Unlock()
	var err error
	if source.file, source.length, err = s.openFile(sha); errors.Is(err, ErrCorruption) && s.repairFile(sha) {
		source.file, source.length, err = s.openFile(sha)
	}
	if err != nil {
		return nil, source.wrapError(err)
	}
	source.buffer = newChunkBuffer(source.length)
	return &Reader{SectionReader: io.NewSectionReader(source, 0, source.length), source: source}, nil
}

func (s *Store) openFile(sha [32]byte) (vfs.File, int64, error) {
	path := s.getBlobPath(sha)
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := s.fs.Stat(path + quarantineSuffix); err == nil {
			return nil, 0, fmt.Errorf("%w: the file is quarantined", ErrCorruption)
		}
		return nil, 0, ErrNotFound
	}
	if err != nil {
		return nil, 0, err
	}
	length, err := readTrailer(file, sha)
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, length, nil
}

// Verify checks the blob's checksums and its SHA-256. It changes no file.
func (s *Store) Verify(sha [32]byte) (Info, error) { return s.CopyTo(io.Discard, sha) }

// CopyTo writes the blob's content to destination and verifies it as Verify does.
func (s *Store) CopyTo(destination io.Writer, sha [32]byte) (Info, error) {
	file, length, err := s.openFile(sha)
	if err != nil {
		return Info{}, fmt.Errorf("read blob %x: %w", sha, err)
	}
	defer func() { _ = file.Close() }()
	hash := sha256.New()
	if err := copyChunks(io.MultiWriter(hash, destination), file, length); err != nil {
		return Info{}, fmt.Errorf("read blob %x: %w", sha, err)
	}
	if actual := [32]byte(hash.Sum(nil)); actual != sha {
		return Info{}, fmt.Errorf("read blob %x: %w: content has SHA-256 %x", sha, ErrCorruption, actual)
	}
	return Info{SHA256: sha, Length: length}, nil
}

// chunkReader serves ReadAt from a one-chunk cache.
type chunkReader struct {
	store      *Store
	sha        [32]byte
	generation uint64 // of the shard, before the file was opened
	file       vfs.File
	length     int64

	mutex       sync.Mutex
	buffer      []byte
	cached      []byte
	cachedIndex int64
}

// ReadAt relies on io.SectionReader to keep the range within the content.
func (r *chunkReader) ReadAt(destination []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for count < len(destination) {
		position := offset + int64(count)
		if index := position / chunkBytes; index != r.cachedIndex {
			r.cachedIndex = -1
			content, err := readChunk(r.file, r.buffer, index, r.length)
			if errors.Is(err, ErrCorruption) && r.store.repairFile(r.sha) {
				content, err = readChunk(r.file, r.buffer, index, r.length)
			}
			if err != nil {
				return count, r.wrapError(err)
			}
			r.cached, r.cachedIndex = content, index
		}
		count += copy(destination[count:], r.cached[position%chunkBytes:])
	}
	return count, nil
}

// wrapError names the blob in err and quarantines a corrupt file, unless a
// publication may have replaced the file since it was opened.
func (r *chunkReader) wrapError(err error) error {
	if errors.Is(err, ErrCorruption) {
		shard := &r.store.shards[r.sha[0]]
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		if shard.generation == r.generation {
			path := r.store.getBlobPath(r.sha)
			_ = r.store.fs.Rename(path, path+quarantineSuffix) // The next read retries on failure.
		}
	}
	return fmt.Errorf("read blob %x: %w", r.sha, err)
}
