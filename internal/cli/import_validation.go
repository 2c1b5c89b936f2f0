package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/dump"
)

const (
	// minSectionBytes is also the length within which a section's final line break must be found.
	minSectionBytes = 1 << 20
	maxSectionCount = 8
)

// openRegularFile returns the rest of input, or nil if input is not a regular file.
func openRegularFile(input io.Reader) (*io.SectionReader, error) {
	file, ok := input.(*os.File)
	if !ok {
		return nil, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	start, err := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, start, info.Size()-start), err
}

// spoolStream copies input to a temporary file, which release deletes.
func spoolStream(input io.Reader) (export *io.SectionReader, release func(), err error) {
	file, err := os.CreateTemp("", "coppice-import-")
	if err != nil {
		return nil, nil, err
	}
	release = func() { _, _ = file.Close(), os.Remove(file.Name()) }
	byteCount, err := io.Copy(file, input)
	if err != nil {
		release()
		return nil, nil, err
	}
	return io.NewSectionReader(file, 0, byteCount), release, nil
}

// validateExport validates up to sectionCount runs of lines in parallel. An export is a sequence of JSON
// values, so it is valid if each section is. If one is not, it may begin inside an indented value; a
// serial pass then decides, and finds the line number.
func validateExport(ctx context.Context, export *io.SectionReader, sectionCount int) (isReplicated bool, err error) {
	if boundaries := findSectionBoundaries(export, sectionCount); len(boundaries) > 2 {
		if isReplicated, err := validateSections(ctx, export, boundaries); err == nil {
			return isReplicated, nil
		}
	}
	return validateSections(ctx, export, []int64{0, export.Size()})
}

// findSectionBoundaries returns increasing offsets: 0, starts of lines that begin a value, and the size of export.
func findSectionBoundaries(export *io.SectionReader, sectionCount int) []int64 {
	boundaries, window := []int64{0}, make([]byte, minSectionBytes)
	step := max(export.Size()/int64(sectionCount), minSectionBytes)
	for offset := step; offset+minSectionBytes <= export.Size(); offset += step {
		length, _ := export.ReadAt(window, offset) // the validation reports an error
		index := bytes.IndexByte(window[:length], '\n') + 1
		if index > 0 && index < length && (window[index] == '{' || window[index] == '[') {
			boundaries = append(boundaries, offset+int64(index))
		}
	}
	return append(boundaries, export.Size())
}

func validateSections(ctx context.Context, export *io.SectionReader, boundaries []int64) (isReplicated bool, err error) {
	group, ctx := errgroup.WithContext(ctx)
	summaries := make([]dump.Summary, len(boundaries)-1)
	for index := range summaries {
		section := io.NewSectionReader(export, boundaries[index], boundaries[index+1]-boundaries[index])
		group.Go(func() error {
			return readImport(ctx, dump.Read, section, &summaries[index], func(dump.Record) error { return nil })
		})
	}
	err = group.Wait()
	return slices.ContainsFunc(summaries, func(summary dump.Summary) bool { return summary.IsReplicated }), err
}
