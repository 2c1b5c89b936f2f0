package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Each codebook also has a file, because the loss of its table would otherwise make the records in
// intact tables unreadable. A second key would often be in the same table. The files are among the
// blobs of their database, and are deleted with them.
const codebookDirectoryName = "codebooks"

func (s *Store) getCodebookDirectory(space layout.Keyspace) string {
	return s.joinPath(blobDirectoryName, space.String(), codebookDirectoryName)
}

func (s *Store) getCodebookPath(key codebookKey) string {
	return s.options.FS.PathJoin(s.getCodebookDirectory(key.space), hex.EncodeToString(key.id[:]))
}

// ensureCodebookFile durably writes the file of a codebook. An intact file may or may not be
// durable, so it is overwritten in place.
func (s *Store) ensureCodebookFile(space layout.Keyspace, encoding []byte) error {
	key := codebookKey{space, codebook.ComputeID(encoding)}
	fs, directory, path := s.options.FS, s.getCodebookDirectory(space), s.getCodebookPath(key)
	defer s.pathLocks.unlock(s.pathLocks.lock([]string{path}))
	if err := fs.MkdirAll(directory, kv.DirectoryMode); err != nil {
		return kv.ClassifyError(err)
	}
	var file vfs.File
	var err error
	if content, _ := s.readCodebookFile(key); content != nil {
		file, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return kv.ClassifyError(err)
	}
	_, err = file.Write(bytes.Clone(encoding)) // A vfs.File may modify its argument.
	err = errors.Join(err, file.Sync(), file.Close())
	for _, ancestor := range []string{directory, fs.PathDir(directory), s.joinPath(blobDirectoryName), s.joinPath()} {
		err = errors.Join(err, integrity.SyncDirectory(fs, ancestor))
	}
	return kv.ClassifyError(err)
}

// readCodebookFile returns nil and no error if the file is absent or damaged.
func (s *Store) readCodebookFile(key codebookKey) ([]byte, error) {
	file, err := s.options.FS.Open(s.getCodebookPath(key))
	if isNotExist(err) {
		return nil, nil
	} else if err != nil {
		return nil, kv.ClassifyError(err)
	}
	encoding, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil || codebook.ComputeID(encoding) != key.id {
		return nil, kv.ClassifyError(err)
	}
	return encoding, nil
}

func (s *Store) listCodebookFiles(space layout.Keyspace) (keys []codebookKey, err error) {
	names, err := s.options.FS.List(s.getCodebookDirectory(space))
	if isNotExist(err) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		if id, err := hex.DecodeString(name); err == nil && len(id) == len(codebook.ID{}) {
			keys = append(keys, codebookKey{space, codebook.ID(id)})
		}
	}
	return keys, kv.ClassifyError(err)
}
