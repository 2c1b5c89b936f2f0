package blob

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
)

// An objectFile reads an object, with one request for each run of adjacent reads. It is not safe for concurrent use.
type objectFile struct {
	bucket *Bucket
	name   string
	body   io.ReadCloser
	offset int64 // of body
}

func (f *objectFile) seekTo(offset int64) error {
	if f.body != nil && f.offset == offset {
		return nil
	}
	_ = f.Close()
	body, err := f.bucket.client.GetObject(f.bucket.lifetime, f.name, offset)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: the bucket has no object %s", ErrCorruption, f.name)
	} else if err == nil {
		f.body, f.offset = body, offset
	}
	return err
}

// maxEmptyResponseCount is the number of consecutive responses without a byte after which an object counts as damaged.
const maxEmptyResponseCount = 4

// ReadAt fills buffer or fails. It repeats a failed request once.
func (f *objectFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for range 2 {
		if err = f.bucket.runRequest(func() error { return f.readOnce(buffer, offset) }); err == nil {
			return len(buffer), nil
		}
		_ = f.Close()
	}
	return 0, err
}

// readOnce resumes a response that breaks. A server ends one that a slow reader left idle, and every
// one at the offset at which its own checksum fails.
func (f *objectFile) readOnce(buffer []byte, offset int64) error {
	for emptyResponseCount := 0; len(buffer) > 0; {
		if err := f.seekTo(offset); err != nil {
			return err
		}
		count, err := f.body.Read(buffer)
		if count > 0 {
			buffer, offset, f.offset, emptyResponseCount = buffer[count:], offset+int64(count), offset+int64(count), 0
		}
		switch {
		case len(buffer) == 0 || err == nil:
		case err == io.EOF:
			return fmt.Errorf("%w: object %s ends at offset %d", ErrCorruption, f.name, offset)
		case errors.Is(err, io.ErrUnexpectedEOF):
			_ = f.Close()
			if err := f.bucket.checkProbeAbsent(); err != nil {
				return err
			} else if emptyResponseCount++; emptyResponseCount == maxEmptyResponseCount {
				return fmt.Errorf("%w: the server ends every response for object %s at offset %d", ErrCorruption, f.name, offset)
			}
		default:
			return err
		}
	}
	return nil
}

func (f *objectFile) Close() error {
	if f.body != nil {
		_ = f.body.Close() // Nothing was written.
	}
	f.body = nil
	return nil
}

// checkTrailer verifies that the object is that of info, with a request of its own.
func (f *objectFile) checkTrailer(info Info) error {
	object, trailer := &objectFile{bucket: f.bucket, name: f.name}, make([]byte, trailerBytes)
	defer object.Close()
	if _, err := object.ReadAt(trailer, computeTrailerOffset(info.Length)); err != nil {
		return err
	}
	if !bytes.Equal(trailer, encodeTrailer(info.Length, info.SHA256)) {
		return fmt.Errorf("%w: the trailer of object %s does not match its name and length", ErrCorruption, f.name)
	}
	return nil
}

// openObject starts to read, so that a failure precedes the caller's response.
func (s *Store) openObject(reference *Reference) (*objectFile, error) {
	if s.bucket == nil {
		return nil, fmt.Errorf("%w: the content is in an object, and the configuration has no object_storage section", ErrUnavailable)
	}
	file := &objectFile{bucket: s.bucket, name: reference.getObjectName()}
	return file, s.bucket.runRequest(func() error { return file.seekTo(0) })
}

// uploadObject stores the bytes of a blob file as a new object, and makes the blob refer to it. The blob must be pinned.
func (s *Store) uploadObject(file io.ReaderAt, info Info) error {
	b := s.bucket
	if err := b.CheckAvailable(); err != nil {
		return err
	}
	reference := &Reference{SHA256: info.SHA256, Length: info.Length, Uploader: b.getIdentity().Uploader}
	rand.Read(reference.ID[:])
	// The object starts out retired, so that a crash or an ambiguous failure leaves none that is unknown.
	path, err := s.writeRetired(reference)
	if err != nil {
		return err
	}
	content := io.NewSectionReader(file, 0, computeTrailerOffset(info.Length)+trailerBytes)
	if err := b.putVerified(b.lifetime, reference.getObjectName(), content); err != nil {
		return err
	}
	if err := s.ledger.RecordBlob(info.SHA256, int64(referenceFileBytes)); err != nil {
		return err
	}
	return s.renameDurably(path, info.SHA256)
}

// Migrate moves the content of a local file into an object, while the blob stays readable. It requires a Bucket.
// A file that is absent or a reference is left as it is.
func (s *Store) Migrate(sha [32]byte) (info Info, isMoved bool, err error) {
	defer s.Protect(sha)()
	if reference, err := s.FindReference(sha); reference != nil || err != nil {
		return info, false, err
	}
	// A Reader corrects a flipped bit, or quarantines the file.
	reader, err := s.Open(sha)
	if errors.Is(err, ErrNotFound) {
		return info, false, nil
	} else if err != nil {
		return info, false, err
	}
	defer reader.Close()
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return info, false, err
	}
	info = Info{SHA256: sha, Length: reader.Size()}
	err = s.uploadObject(reader.source.file, info)
	return info, err == nil, err
}

// ReinstateObject ends the quarantine of a blob whose object has returned. It fails only if that cannot be determined.
func (s *Store) ReinstateObject(sha [32]byte) error {
	if s.bucket == nil || !s.IsAbsent(sha) {
		return nil
	}
	defer s.Protect(sha)()
	if err := s.reinstateReference(sha); !errors.Is(err, ErrCorruption) {
		return err
	}
	return nil
}

// reinstateReference ends the quarantine of a reference whose object can be corrected or proves intact, as after a
// wrong prefix or a store that had not loaded its data.
func (s *Store) reinstateReference(sha [32]byte) error {
	path := s.getBlobPath(sha)
	reference, err := s.loadBlobReference(path+quarantineSuffix, sha)
	if reference == nil {
		return errors.Join(errQuarantined, err)
	}
	file, err := s.openObject(reference)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = copyVerified(io.Discard, file, Info{SHA256: sha, Length: reference.Length}); errors.Is(err, ErrCorruption) {
		_, err = s.repairObject(reference, err)
	}
	if err != nil {
		return err
	}
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if !s.IsAbsent(sha) {
		return nil
	}
	shard.generation++
	if err := s.fs.Rename(path+quarantineSuffix, path); err != nil {
		return err
	}
	return s.syncShard(sha[0])
}

// HasBucket reports whether storing or reading content may need the network.
func (s *Store) HasBucket() bool { return s.bucket != nil }
