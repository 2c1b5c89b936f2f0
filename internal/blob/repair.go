package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
)

// repairFile corrects in place one flipped bit in each chunk, and any damage to the checksums and
// the trailer. The blob may exist on no other node. Its SHA-256 proves the result.
func (s *Store) repairFile(sha [32]byte) (isRepaired bool) {
	path := s.getBlobPath(sha)
	file, err := s.fs.Open(path)
	if err != nil {
		return false
	}
	patches := findPatches(file, sha)
	isRepaired = file.Close() == nil && patches != nil && s.applyPatches(sha, patches) == nil
	if s.OnDamage != nil {
		s.OnDamage(sha, isRepaired)
	}
	return isRepaired
}

func (s *Store) applyPatches(sha [32]byte, patches map[int64][]byte) error {
	file, err := s.openForPatching(sha)
	if err != nil {
		return err
	}
	for _, offset := range slices.Sorted(maps.Keys(patches)) {
		_, writeError := file.WriteAt(patches[offset], offset)
		err = errors.Join(err, writeError)
	}
	return errors.Join(err, file.Sync(), file.Close())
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
	patches := map[int64][]byte{computeTrailerOffset(length): append(binary.BigEndian.AppendUint64(nil, uint64(length)), sha[:]...)}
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
