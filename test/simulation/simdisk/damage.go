package simdisk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A FileFault is a kind of damage to a file.
type FileFault string

// The kinds of FileFault.
const (
	FlipBit         FileFault = "flip a bit"
	OverwriteSector FileFault = "overwrite a sector"
	TruncateFile    FileFault = "truncate"
	RemoveFile      FileFault = "remove"
)

// DamageRandomFile durably applies fault to one file of image whose path contains pattern, and
// describes that. The description is empty if no file changed.
func DamageRandomFile(image *vfs.MemFS, random *rand.Rand, pattern string, fault FileFault) (description string, err error) {
	var paths []string
	err = visitPaths(image, "/", func(path string, _ vfs.File, isDirectory bool) error {
		if !isDirectory && strings.Contains(path, pattern) {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		return "", err
	}
	// The last file of a kind is the most likely to be in use.
	slices.Sort(paths)
	path := paths[min(random.IntN(2*len(paths)), len(paths)-1)]
	content, err := image.UnsafeGetFileDataBuffer(path)
	usedLength := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedLength == 0 && fault != RemoveFile {
		return "", err
	}
	content = bytes.Clone(content)
	offset := random.IntN(max(usedLength, 1))
	switch fault {
	case FlipBit:
		content[offset] ^= 1 << random.IntN(8)
	case OverwriteSector:
		offset &^= 511
		copy(content[offset:], bytes.Repeat([]byte{byte(0xff * random.IntN(2))}, 512))
	case TruncateFile:
		content = content[:offset]
	case RemoveFile:
		content = nil
	}
	return fmt.Sprintf("%s: %s at offset %d", path, fault, offset), replaceFile(image, path, content)
}

// replaceFile removes the file if content is nil.
func replaceFile(image *vfs.MemFS, path string, content []byte) error {
	if err := image.Remove(path); err != nil {
		return err
	}
	if content != nil {
		file, err := image.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	directory, err := image.OpenDir(image.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
