package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A reference file takes the place of a blob file whose bytes are in an object. It holds two copies of
// referenceMagic, the fields of a Reference and their CRC-32C. Content cannot imitate one, because it
// would have to contain its own SHA-256.
const (
	referenceMagic = "coppice object 1"
	// ReferenceBytes is the length of an encoded Reference.
	ReferenceBytes     = len(referenceMagic) + 32 + 8 + 8 + 16 + checksumBytes
	referenceFileBytes = 2 * ReferenceBytes
)

// An ObjectID is random, so no two uploads share an object, and a delayed deletion cannot remove a later upload.
type ObjectID [16]byte

// A Reference names the object of a blob.
type Reference struct {
	SHA256 [32]byte
	Length int64
	// Uploader identifies the only data directory that may delete the object.
	Uploader [8]byte
	ID       ObjectID
}

func (r *Reference) getObjectName() string {
	return fmt.Sprintf("objects/%x/%x-%x", r.Uploader, r.SHA256, r.ID)
}

// Encode returns ReferenceBytes bytes.
func (r *Reference) Encode() []byte {
	encoded, _ := binary.Append([]byte(referenceMagic), binary.BigEndian, r) // The type has a fixed size.
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli)))
}

// DecodeReference returns nil unless encoded is a result of Encode.
func DecodeReference(encoded []byte) *Reference {
	r := new(Reference)
	_, err := binary.Decode(bytes.TrimPrefix(encoded, []byte(referenceMagic)), binary.BigEndian, r)
	if err != nil || !bytes.Equal(r.Encode(), encoded) || r.Length < 0 || r.Length > MaxLength {
		return nil
	}
	return r
}

// readReference returns nil if file is not a reference file, or has no intact copy.
func readReference(file vfs.File) (*Reference, error) {
	info, err := file.Stat()
	if err != nil || info.Size() != int64(referenceFileBytes) {
		return nil, err
	}
	content := make([]byte, referenceFileBytes)
	if err := readFull(file, content, 0); err != nil {
		return nil, err
	}
	for encoded := range slices.Chunk(content, ReferenceBytes) {
		if reference := DecodeReference(encoded); reference != nil {
			return reference, nil
		}
	}
	return nil, nil
}

// loadReference is readReference for a path, which may be absent.
func loadReference(fileSystem vfs.FS, path string) (*Reference, error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return readReference(file)
}

// loadBlobReference is loadReference for a file that is named after sha.
func (s *Store) loadBlobReference(path string, sha [32]byte) (*Reference, error) {
	reference, err := loadReference(s.fs, path)
	if reference == nil || reference.SHA256 != sha {
		return nil, err
	}
	return reference, nil
}

// FindReference returns nil unless the blob is in an object.
func (s *Store) FindReference(sha [32]byte) (*Reference, error) {
	return s.loadBlobReference(s.getBlobPath(sha), sha)
}

// PutReference durably stores a reference from a backup. It does not contact the object store.
func (s *Store) PutReference(reference *Reference) error {
	file, err := s.createTemporaryFile()
	if err != nil {
		return err
	}
	defer file.release(false)
	if err := writeReference(file, reference); err != nil {
		return err
	}
	return s.renameDurably(file.path, reference.SHA256)
}

// writeReference syncs and closes file.
func writeReference(file vfs.File, reference *Reference) error {
	_, err := file.WriteAt(bytes.Repeat(reference.Encode(), 2), 0)
	return errors.Join(err, file.Sync(), file.Close())
}
