package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/document"
)

const (
	// maxLineBytes bounds one document with its inline attachments.
	maxLineBytes = 60 << 20
	// A chunk is closed once it holds chunkBytes. Chunks are parsed in parallel.
	chunkBytes = 256 << 10
)

// importLine is one valid document of the input.
type importLine struct {
	number     int
	text       []byte
	id         string // "" if the server generates it
	revision   string
	hasHistory bool
}

// importChunk is a run of lines. After parsing, lines holds those before the first invalid one.
type importChunk struct {
	lines     []importLine
	byteCount int
	parsed    chan struct{}
	err       error
}

func (c *importChunk) parse() {
	defer close(c.parsed)
	for index := range c.lines {
		if c.err = c.lines[index].parse(); c.err != nil {
			c.lines = c.lines[:index]
			return
		}
	}
}

func (l *importLine) parse() error {
	parsed, err := document.Parse(l.text)
	if err != nil {
		return newExitError(exitUsage, "line %d: %w", l.number, err)
	}
	if document.IsLocalID(parsed.ID) || parsed.ID == "" && parsed.Path != nil {
		return newExitError(exitUsage, "line %d: _id is %q, expected the id of a replicated document", l.number, parsed.ID)
	}
	l.id, l.hasHistory = parsed.ID, parsed.Path != nil
	if !parsed.Revision.IsZero() {
		l.revision = parsed.Revision.String()
	}
	return nil
}

// importReader visits lines in input order while later chunks are being parsed.
type importReader struct {
	visit        func(importLine) error
	parsing      []*importChunk // oldest first
	parsingBytes int
}

// addChunk starts parsing c, and visits the oldest chunks until at most maxBytes remain.
func (r *importReader) addChunk(c *importChunk, maxBytes int) error {
	c.parsed = make(chan struct{})
	r.parsing, r.parsingBytes = append(r.parsing, c), r.parsingBytes+c.byteCount
	go c.parse()
	for r.parsingBytes > maxBytes {
		oldest := r.parsing[0]
		r.parsing[0], r.parsing, r.parsingBytes = nil, r.parsing[1:], r.parsingBytes-oldest.byteCount
		<-oldest.parsed
		for _, line := range oldest.lines {
			if err := r.visit(line); err != nil {
				return err
			}
		}
		if oldest.err != nil {
			return oldest.err
		}
	}
	return nil
}

// newLineSplitter is bufio.ScanLines in linear time. That function searches a partial line
// again after every read, and reads from a pipe or a transcoder are short.
func newLineSplitter() bufio.SplitFunc {
	searchedBytes := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searchedBytes:], '\n') < 0 {
			searchedBytes = len(data)
			return 0, nil, nil
		}
		searchedBytes = 0
		return bufio.ScanLines(data, atEOF)
	}
}

// scanImportLines visits each line that is not blank, up to the first invalid one.
func scanImportLines(ctx context.Context, input io.Reader, visit func(importLine) error) error {
	scanner := bufio.NewScanner(config.NewTextReader(input))
	scanner.Buffer(make([]byte, chunkBytes), maxLineBytes)
	scanner.Split(newLineSplitter())
	reader, chunk, number := importReader{visit: visit}, new(importChunk), 1
	for ; scanner.Scan() && ctx.Err() == nil; number++ {
		if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
			chunk.lines = append(chunk.lines, importLine{number: number, text: bytes.Clone(text)})
			chunk.byteCount += len(text)
		}
		if chunk.byteCount >= chunkBytes {
			if err := reader.addChunk(chunk, min(runtime.GOMAXPROCS(0), 8)*chunkBytes); err != nil {
				return err
			}
			chunk = new(importChunk)
		}
	}
	if err := reader.addChunk(chunk, 0); err != nil {
		return err
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return newExitError(exitUsage, "line %d: longer than %d bytes", number, maxLineBytes)
	}
	return errors.Join(scanner.Err(), ctx.Err())
}
