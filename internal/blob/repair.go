package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
)

// repairContent follows the corruption cause. It corrects one flipped bit in each chunk, and any damage to the checksums and
// the trailer. The blob may exist on no other node. Its SHA-256 proves the result. It returns nil if the blob is now
// intact, cause if it is not, and another error if that is unknown.
func (s *Store) repairContent(sha [32]byte, cause error) error {
	file, err := s.fs.Open(s.getBlobPath(sha))
	if err != nil {
		return cause
	}
	reference, _ := readReference(file)
	patches := findPatches(file, sha)
	_ = file.Close()
	wasDamaged := true
	if reference != nil && reference.SHA256 == sha && s.bucket != nil {
		wasDamaged, err = s.repairObject(reference, cause)
	} else if patches == nil || s.patchFile(sha, patches) != nil {
		err = cause
	}
	if wasDamaged && s.OnDamage != nil {
		s.OnDamage(sha, err == nil)
	}
	return err
}

// repairObject is repairContent for an object: it corrects a copy, and uploads that as a new object. The blob must be pinned.
func (s *Store) repairObject(reference *Reference, cause error) (wasDamaged bool, err error) {
	file, err := s.createTemporaryFile()
	if err != nil {
		return false, err
	}
	defer file.release(false)
	defer file.Close()
	object := &objectFile{bucket: s.bucket, name: reference.getObjectName()}
	defer object.Close()
	info := Info{SHA256: reference.SHA256, Length: reference.Length}
	var patches map[int64][]byte
	trailerOffset := computeTrailerOffset(info.Length)
	_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(object, 0, trailerOffset))
	if err == nil {
		_, err = file.WriteAt(encodeTrailer(info.Length, info.SHA256), trailerOffset)
	}
	if err == nil {
		if copyVerified(io.Discard, file, info) == nil {
			if err := object.checkTrailer(info); !errors.Is(err, ErrCorruption) {
				return false, err // Without an error, only the earlier response was wrong.
			}
		}
		patches = findPatches(file, info.SHA256)
	} else if !errors.Is(err, ErrCorruption) {
		return false, err
	}
	if patches == nil {
		if err := s.bucket.runRequest(s.bucket.checkProbeAbsent); err != nil {
			return false, err
		}
		return true, cause
	}
	if err = writePatches(file, patches); err == nil {
		err = s.uploadObject(file, info)
	}
	return err == nil, err
}

func (s *Store) patchFile(sha [32]byte, patches map[int64][]byte) error {
	file, err := s.openForPatching(sha)
	if err != nil {
		return err
	}
	return errors.Join(writePatches(file, patches), file.Sync(), file.Close())
}

func writePatches(file io.WriterAt, patches map[int64][]byte) (err error) {
	for _, offset := range slices.Sorted(maps.Keys(patches)) {
		_, writeError := file.WriteAt(patches[offset], offset)
		err = errors.Join(err, writeError)
	}
	return err
}

// openForPatching does not recreate a file that has been removed.
func (s *Store) openForPatching(sha [32]byte) (vfs.File, error) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, err := s.fs.Stat(s.getBlobPath(sha)); err != nil {
		return nil, err
	}
	return s.fs.OpenReadWrite(s.getBlobPath(sha), writeCategory)
}

// inferLength returns the content length without the trailer's help: that at which the last chunk
// is intact, or else that of a file with a whole trailer.
func inferLength(file vfs.File, fileBytes int64, buffer []byte) int64 {
	computeLength := func(trailerOffset int64) int64 {
		return max(0, trailerOffset-(trailerOffset+storedChunkBytes-1)/storedChunkBytes*checksumBytes)
	}
	for offset := fileBytes - trailerBytes; offset <= fileBytes; offset++ {
		if length := computeLength(offset); length > 0 {
			if _, err := readChunk(file, buffer, (length-1)/chunkBytes, length); err == nil {
				return length
			}
		}
	}
	return computeLength(fileBytes - trailerBytes)
}

// findPatches returns the bytes to write by their offset, or nil if that would not restore the content.
func findPatches(file vfs.File, sha [32]byte) map[int64][]byte {
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	buffer, hash := newChunkBuffer(chunkBytes), sha256.New()
	length := inferLength(file, info.Size(), buffer)
	patches := map[int64][]byte{computeTrailerOffset(length): encodeTrailer(length, sha)}
	for index := int64(0); index*chunkBytes < length; index++ {
		start, size := index*storedChunkBytes, min(chunkBytes, length-index*chunkBytes)
		if readFull(file, buffer[:size+checksumBytes], start) != nil {
			return nil
		}
		content := buffer[:size]
		if syndrome := computeChecksum(index, content) ^ binary.BigEndian.Uint32(buffer[size:]); syndrome != 0 {
			offset, mask := integrity.LocateBitFlip(syndrome, len(content))
			content[offset] ^= mask
			patches[start+int64(offset)] = []byte{content[offset]}
			patches[start+size] = binary.BigEndian.AppendUint32(nil, computeChecksum(index, content))
		}
		hash.Write(content)
	}
	if [32]byte(hash.Sum(nil)) != sha {
		return nil
	}
	return patches
}
