package blob

import (
	"errors"
	"fmt"
	"io"
)

// Spool copies source to a temporary file, passes its content to use, and removes it.
func (s *Store) Spool(source io.Reader, use func(io.Reader) error) (err error) {
	file, err := s.createTemporaryFile()
	if err != nil {
		return fmt.Errorf("create spool file: %w", err)
	}
	defer file.release(false)
	defer func() { err = errors.Join(err, file.Close()) }()
	length, err := io.Copy(io.NewOffsetWriter(file, 0), source)
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, 0, length))
}
