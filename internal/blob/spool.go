package blob

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Spool copies source to a temporary file, passes its content to use, and removes it.
func (s *Store) Spool(source io.Reader, use func(io.Reader) error) (err error) {
	name := strconv.FormatUint(s.temporaryCount.Add(1), 10) + temporarySuffix
	path, err := s.reserveIncoming(name)
	if err != nil {
		return fmt.Errorf("create spool file: %w", err)
	}
	defer s.releaseIncoming(name)
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create spool file: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close(), s.fs.Remove(path)) }()
	length, err := io.Copy(file, source)
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, 0, length))
}
