package dump

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// resumeMarker is the end of the line at which a couchbackup was interrupted. The resumed run repeats that line's batch.
const resumeMarker = `{"marker":"@cloudant/couchbackup:resume"}`

// errResumed ends the JSON value, if any, that precedes a resumeMarker.
var errResumed = errors.New("the backup was resumed")

// source counts the line breaks of an input, and bounds the bytes read between two resets of byteCount.
// An error is returned again until err is reset.
type source struct {
	input                     *bufio.Reader
	lineBreakCount, byteCount int
	err                       error
}

func newSource(input io.Reader) source {
	return source{input: bufio.NewReaderSize(input, 2*maxReadBytes)}
}

func (s *source) Read(buffer []byte) (int, error) {
	if s.byteCount > MaxDocumentBytes {
		s.err = errTooLarge
	}
	if s.err != nil {
		return 0, s.err
	}
	length := min(len(buffer), max(s.byteCount, minReadBytes), maxReadBytes)
	window, err := s.input.Peek(length + len(resumeMarker) + 1)
	if len(window) == 0 || err != nil && !errors.Is(err, io.EOF) {
		s.err = err
	}
	length = min(length, findResumeMarker(window))
	if length == 0 && len(window) > 0 {
		_, _ = s.input.Discard(len(resumeMarker)) // cannot fail for peeked bytes
		s.err = errResumed
		return 0, s.err
	}
	_, _ = s.input.Discard(copy(buffer, window[:length]))
	s.byteCount += length
	s.lineBreakCount += countLineBreaks(buffer[:length])
	return length, s.err
}

// findResumeMarker returns the offset of the first resumeMarker that ends a line or window, or len(window).
func findResumeMarker(window []byte) int {
	for offset := 0; ; {
		index := bytes.Index(window[offset:], []byte(resumeMarker))
		if index < 0 {
			return len(window)
		}
		offset += index + len(resumeMarker)
		if offset == len(window) || window[offset] == '\n' || window[offset] == '\r' {
			return offset - len(resumeMarker)
		}
	}
}

func countLineBreaks(data []byte) int { return bytes.Count(data, []byte{'\n'}) }
