// Package integrity detects and repairs damage to the files of a Pebble directory.
//
// Pebble takes a damaged log or manifest for a torn write, and then deletes what it no longer
// knows. A Recorder therefore keeps evidence of what was durable, and Directory.Inspect compares the
// files with it before Pebble opens them. Inspection.Correct repairs what redundancy allows, and
// Inspection.Salvage reads what is left otherwise. See journal/damage-detection.md.
package integrity

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Directory holds the files of one Pebble instance.
type Directory struct {
	FS   vfs.FS
	Path string
	// Options are those with which Pebble opens the directory, after EnsureDefaults.
	Options *pebble.Options
	// IsValid verifies a key and its value by a checksum or an encoding of their own. It guards
	// against the false correction of a bit.
	IsValid func(key, value []byte) bool
	// MustExist is set if an instance is known to have been created, so that an empty directory is damage.
	MustExist bool
}

// A fileKind is the text around the number in a file's name.
type fileKind struct{ prefix, suffix string }

var (
	logFiles      = fileKind{suffix: ".log"}
	tableFiles    = fileKind{suffix: ".sst"}
	manifestFiles = fileKind{prefix: "MANIFEST-"}
	optionsFiles  = fileKind{prefix: "OPTIONS-"}
	// A mirror is a copy of the durable part of the manifest with its number.
	mirrorFiles = fileKind{prefix: "MIRROR-"}
)

// damagedPrefix starts the name under which a replaced file is kept. Pebble ignores such names.
const damagedPrefix = "damaged-"

func (k fileKind) formatName(number uint64) string {
	return fmt.Sprintf("%s%06d%s", k.prefix, number, k.suffix)
}

func (k fileKind) parseName(name string) (number uint64, isMatch bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, k.prefix), k.suffix), 10, 64)
	return number, err == nil && name == k.formatName(number)
}

// listNumbers returns the numbers of the matching names in ascending order.
func (k fileKind) listNumbers(names []string) (numbers []uint64) {
	for _, name := range names {
		if number, isMatch := k.parseName(name); isMatch {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (d Directory) joinPath(name string) string { return d.FS.PathJoin(d.Path, name) }

// readStream treats an absent file as an empty one.
func (d Directory) readStream(name string, read func(io.Reader) error) error {
	file, err := d.FS.Open(d.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(read(file), file.Close())
}

// ReadFile returns nil for an absent file.
func (d Directory) ReadFile(name string) (content []byte, err error) {
	err = d.readStream(name, func(source io.Reader) (err error) {
		content, err = io.ReadAll(source)
		return err
	})
	return content, err
}

// patchFile durably overwrites a part of a file, which it creates if necessary.
func (d Directory) patchFile(name string, offset int64, content []byte) error {
	file, err := d.FS.OpenReadWrite(d.joinPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Sync(), file.Close(), d.sync())
}

// ReplaceFile durably and atomically gives a file new content.
func (d Directory) ReplaceFile(name string, content []byte) error {
	return d.ReplaceStream(name, func(w io.Writer) error {
		_, err := w.Write(bytes.Clone(content)) // A vfs.File may modify its argument.
		return err
	})
}

// ReplaceStream is ReplaceFile for the content that write produces. Its writer may modify the slices that it gets.
func (d Directory) ReplaceStream(name string, write func(io.Writer) error) error {
	temporaryPath := d.joinPath("new-" + name)
	file, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	if err := errors.Join(cmp.Or(write(buffered), buffered.Flush()), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(d.FS.Rename(temporaryPath, d.joinPath(name)), d.sync())
}

// quarantineFile hides a file from Pebble, if it exists.
func (d Directory) quarantineFile(name string) error {
	if err := d.FS.Rename(d.joinPath(name), d.joinPath(damagedPrefix+name)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, d.sync())
	}
	return nil
}

// RemoveQuarantinedFiles deletes the damaged files that Inspection.Correct has replaced.
func (d Directory) RemoveQuarantinedFiles() error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if strings.HasPrefix(name, damagedPrefix) {
			err = errors.Join(err, d.FS.Remove(d.joinPath(name)))
		}
	}
	return err
}

func (d Directory) sync() error { return SyncDirectory(d.FS, d.Path) }

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
