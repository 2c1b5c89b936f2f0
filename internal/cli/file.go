package cli

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/privatefile"
)

// getArgument returns arguments[index], or "-" if it is absent.
func getArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return "-"
}

// openInput opens path, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, &exitError{exitUsage, err}
	}
	return file, nil
}

// writeOutput streams write to standard output for "-". Any other path must not exist, and
// appears with mode 0600 only once it is complete and on disk.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		return write(command.OutOrStdout())
	}
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return newExitError(exitUsage, "output file %s already exists or cannot be examined", path)
	}
	return privatefile.WriteStream(path, write)
}

// writeSecretOutput redirects the command's output to a new private file, if path is set. The
// file is created before run, so that no token is issued that cannot be saved.
func writeSecretOutput(command *cobra.Command, path string, run func() error) error {
	if path == "" {
		return run()
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return newExitError(exitUsage, "--output: %w", err)
	}
	command.SetOut(file)
	if err := run(); err != nil {
		return errors.Join(err, file.Close(), os.Remove(path))
	}
	return errors.Join(file.Sync(), file.Close())
}

// A countingWriter counts the bytes that Writer has accepted, and remembers its error.
type countingWriter struct {
	io.Writer
	byteCount int64
	err       error
}

func (w *countingWriter) Write(data []byte) (count int, err error) {
	count, w.err = w.Writer.Write(data)
	w.byteCount += int64(count)
	return count, w.err
}
