package blob

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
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
func (r *Reader) Close() error {
	r.source.mutex.Lock()
	defer r.source.mutex.Unlock()
	defer r.source.release()
	return r.source.file.Close()
}

// A contentFile has the bytes of a blob file: it is that file, or an object.
type contentFile interface {
	io.ReaderAt
	io.Closer
}

var errQuarantined = fmt.Errorf("%w: the file is quarantined", ErrCorruption)

// Open returns a reader of the blob. When Open or a read detects corruption that repairContent cannot
// correct, the file is quarantined: Pin then reports it absent, so a peer's copy can replace it.
func (s *Store) Open(sha [32]byte) (*Reader, error) {
	source := &chunkReader{store: s, sha: sha, cachedIndex: -1, release: s.protectObject(sha)}
	err := source.openContent()
	isRepairable := true
	if errors.Is(err, errQuarantined) {
		err = s.reinstateReference(sha)
		if isRepairable = err == nil; isRepairable {
			err = source.openContent()
		}
	}
	if isRepairable && errors.Is(err, ErrCorruption) {
		if err = s.repairContent(sha, err); err == nil {
			err = source.openContent()
		}
	}
	if err != nil {
		defer source.release()
		return nil, source.wrapError(err)
	}
	source.buffer = newChunkBuffer(source.length)
	return &Reader{SectionReader: io.NewSectionReader(source, 0, source.length), source: source}, nil
}

// protectObject is Protect for a reader. An open local file survives its removal, but an object does not.
func (s *Store) protectObject(sha [32]byte) (release func()) {
	if s.bucket == nil {
		return func() {}
	}
	return s.Protect(sha)
}

func (r *chunkReader) openContent() (err error) {
	shard := &r.store.shards[r.sha[0]]
	shard.mutex.Lock()
	r.generation = shard.generation
	shard.mutex.Unlock()
	r.file, r.length, err = r.store.openContent(r.sha)
	// readVerifiedChunk proves an object of one chunk before it returns a byte.
	if object, isObject := r.file.(*objectFile); isObject && err == nil && r.length > chunkBytes {
		if err = object.checkTrailer(Info{SHA256: r.sha, Length: r.length}); err != nil {
			_ = object.Close()
		}
	}
	return err
}

// repairAndReopen follows the corruption cause. A repaired object has another name.
func (r *chunkReader) repairAndReopen(cause error) error {
	if err := r.store.repairContent(r.sha, cause); err != nil {
		return err
	}
	previous, length := r.file, r.length
	if err := r.openContent(); err != nil {
		r.file, r.length = previous, length
		return err
	}
	return previous.Close()
}

func (s *Store) openContent(sha [32]byte) (contentFile, int64, error) {
	file, length, reference, err := s.openFile(sha)
	if reference == nil {
		return file, length, err
	}
	_ = file.Close()
	object, err := s.openObject(reference)
	return object, length, err
}

// openFile also returns the reference, if the file is one.
func (s *Store) openFile(sha [32]byte) (vfs.File, int64, *Reference, error) {
	path := s.getBlobPath(sha)
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := s.fs.Stat(path + quarantineSuffix); err == nil {
			return nil, 0, nil, errQuarantined
		}
		return nil, 0, nil, ErrNotFound
	}
	if err != nil {
		return nil, 0, nil, err
	}
	length, err := readTrailer(file, sha)
	if errors.Is(err, ErrCorruption) {
		if reference, readError := readReference(file); readError != nil {
			err = readError
		} else if reference != nil && reference.SHA256 == sha {
			return file, reference.Length, reference, nil
		}
	}
	if err != nil {
		return nil, 0, nil, errors.Join(err, file.Close())
	}
	return file, length, nil, nil
}

// Verify checks the blob's checksums and its SHA-256. It changes no file.
func (s *Store) Verify(sha [32]byte) (Info, error) { return s.CopyTo(io.Discard, sha) }

// VerifyOrRepair is Verify, but treats damage as a Reader does: it corrects or quarantines the file.
func (s *Store) VerifyOrRepair(sha [32]byte) (Info, error) {
	info, err := s.Verify(sha)
	if !errors.Is(err, ErrCorruption) {
		return info, err
	}
	reader, err := s.Open(sha)
	if err != nil {
		return Info{}, err
	}
	defer reader.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, reader); err != nil {
		return Info{}, err
	}
	if actual := [32]byte(hash.Sum(nil)); actual != sha {
		return Info{}, reader.source.wrapError(fmt.Errorf("%w: content has SHA-256 %x", ErrCorruption, actual))
	}
	return Info{SHA256: sha, Length: reader.Size()}, nil
}

// CopyTo writes the blob's content to destination and verifies it as Verify does.
func (s *Store) CopyTo(destination io.Writer, sha [32]byte) (Info, error) {
	defer s.protectObject(sha)()
	file, length, err := s.openContent(sha)
	info := Info{SHA256: sha, Length: length}
	if err == nil {
		err = copyVerified(destination, file, info)
		_ = file.Close()
		if _, isObject := file.(*objectFile); isObject && errors.Is(err, ErrCorruption) {
			err = cmp.Or(s.bucket.runRequest(s.bucket.checkProbeAbsent), err)
		}
	}
	if err != nil {
		return Info{}, fmt.Errorf("read blob %x: %w", sha, err)
	}
	return info, nil
}

func copyVerified(destination io.Writer, file io.ReaderAt, info Info) error {
	hash := sha256.New()
	if err := copyChunks(io.MultiWriter(hash, destination), file, info.Length); err != nil {
		return err
	}
	if actual := [32]byte(hash.Sum(nil)); actual != info.SHA256 {
		return fmt.Errorf("%w: content has SHA-256 %x", ErrCorruption, actual)
	}
	return nil
}

// chunkReader serves ReadAt from a one-chunk cache.
type chunkReader struct {
	store      *Store
	sha        [32]byte
	generation uint64 // of the shard, before the file was opened
	file       contentFile
	length     int64
	release    func()

	mutex       sync.Mutex
	buffer      []byte
	cached      []byte
	cachedIndex int64
	// hash covers the first hashedCount chunks of an object.
	hash        hash.Hash
	hashedCount int64
}

// readVerifiedChunk also withholds the last chunk of an object that was read from its start, unless the content has its SHA-256.
// The checksums of chunks fit any blob, and each response of a bucket may be that of another object.
func (r *chunkReader) readVerifiedChunk(index int64) ([]byte, error) {
	content, err := readChunk(r.file, r.buffer, index, r.length)
	if _, isObject := r.file.(*objectFile); !isObject || err != nil {
		return content, err
	}
	if index == 0 {
		r.hash, r.hashedCount = sha256.New(), 0
	}
	if index != r.hashedCount {
		return content, nil
	}
	isLast := (index+1)*chunkBytes >= r.length
	if !isLast {
		r.hash.Write(content)
		r.hashedCount++
		return content, nil
	}
	// A copy of the state keeps a repeated read of this chunk verified.
	complete, err := r.hash.(hash.Cloner).Clone()
	if err != nil {
		return nil, err
	}
	complete.Write(content)
	if actual := [32]byte(complete.Sum(nil)); actual != r.sha {
		return nil, fmt.Errorf("%w: content has SHA-256 %x", ErrCorruption, actual)
	}
	return content, nil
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
			content, err := r.readVerifiedChunk(index)
			if errors.Is(err, ErrCorruption) {
				if err = r.repairAndReopen(err); err == nil {
					if content, err = r.readVerifiedChunk(index); errors.Is(err, ErrCorruption) && r.hashedCount == index && index > 0 {
						err = wrapUnavailable(err) // The object is intact, so an earlier response was wrong.
					}
				}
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
