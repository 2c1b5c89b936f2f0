// Package privatefile writes files that hold secrets.
package privatefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Write atomically and durably replaces path with data, with mode 0600. It
// creates missing directories with mode 0700.
func Write(path string, data []byte) error {
	return WriteStream(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteStream is Write for the content that write produces. If write fails, path is unchanged.
func WriteStream(path string, write func(io.Writer) error) error {
	if err := replaceFile(path, write); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, write func(io.Writer) error) error {
	directoryPath := filepath.Dir(path)
	if err := os.MkdirAll(directoryPath, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directoryPath, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	directory, err := vfs.Default.OpenDir(directoryPath) // portable directory sync
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
