// Package dump reads the documents out of the exports of CouchDB, PouchDB, their tools and Coppice.
//
// An export is a sequence of JSON values. Each is a document, an array of documents, or a wrapper
// that holds documents (wrapperFormats). An object with _id is always a document.
package dump

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

const (
	// MaxDocumentBytes limits one document or row with its inline attachments, and allows the largest attachment. An export has no limit.
	MaxDocumentBytes = 1536 << 20
	// getLine scans the input that the decoder holds beyond its position, so reads are short unless a value is long.
	minReadBytes, maxReadBytes = 8 << 10, 256 << 10
)

var errTooLarge = fmt.Errorf("one document or row exceeds %d bytes", MaxDocumentBytes)

// Record is one valid document of an export.
type Record struct {
	// Line is where the document, or the row that holds it, begins.
	Line     int
	Text     []byte
	ID       string // "" if the document has none
	Revision revtree.RevisionID
	// HasHistory tells that the document has _revisions.
	HasHistory bool
	// IsFeedRow tells that the document is from a row of _changes, which a later row of its id supersedes.
	IsFeedRow bool
	// Retention, if set, replaces the document. Only Line is set with it.
	Retention *Retention
}

// Summary describes an export as a whole.
type Summary struct {
	// OmittedCount is the number of revisions that the export names but does not hold.
	OmittedCount int
	// SupersededCount is the number of rows that ReadLatest has skipped.
	SupersededCount int
	// IsReplicated tells that a wrapper has "new_edits":false.
	IsReplicated bool
}

// Error reports invalid input.
type Error struct {
	Line  int
	Cause error
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

func (e *Error) Unwrap() error { return e.Cause }

type reader struct {
	source  source
	decoder *jsontext.Decoder
	summary *Summary
	visit   func(Record) error
	// hasReadWrapper is set after the first wrapper.
	hasReadWrapper bool
	depth          int // of the wrappers around the current element
	isInFeedRow    bool
}

// element is a JSON value and the line on which it begins.
type element struct {
	line  int
	value jsontext.Value
}

// Read visits the documents of input, which is UTF-8, in order and updates summary as it goes. It stops
// at the first invalid one with an *Error. Its memory is bounded by the largest document.
func Read(input io.Reader, summary *Summary, visit func(Record) error) error {
	r := &reader{source: newSource(input), summary: summary, visit: visit}
	r.decoder = jsontext.NewDecoder(&r.source)
	for {
		var err error
		switch r.decoder.PeekKind() {
		case '[':
			err = r.readArray(func(e element) error { return r.unwrapElement(e, "") })
		case '{':
			err = r.readObject()
		default:
			var e element
			if e, err = r.readElement(); err == nil {
				err = r.unwrapElement(e, "")
			}
		}
		if err == io.EOF { //nolint:errorlint // only an unwrapped io.EOF is the end of the input
			return nil
		} else if errors.Is(err, errResumed) {
			r.source.byteCount, r.source.err = 0, nil
			r.decoder.Reset(&r.source)
		} else if err != nil {
			return err
		}
	}
}

func (r *reader) getLine() int {
	return 1 + r.source.lineBreakCount - countLineBreaks(r.decoder.UnreadBuffer())
}

// locateError converts an error of the decoder.
func (r *reader) locateError(err error) error {
	if errors.Is(err, errResumed) {
		return errResumed
	}
	unread := r.decoder.UnreadBuffer()
	if errors.Is(err, errTooLarge) {
		return &Error{1 + r.source.lineBreakCount - countLineBreaks(bytes.TrimLeft(unread, ", \t\r\n")), errTooLarge}
	}
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		length := min(max(syntaxError.ByteOffset-r.decoder.InputOffset(), 0), int64(len(unread)))
		return &Error{r.getLine() + countLineBreaks(unread[:length]), document.NewSyntaxError(err)}
	}
	return err
}

func (r *reader) skipToken() error {
	_, err := r.decoder.ReadToken()
	return r.locateError(err)
}

// readElement returns the next value, which is valid until the next read.
func (r *reader) readElement() (element, error) {
	value, err := r.decoder.ReadValue()
	if err != nil {
		return element{}, r.locateError(err)
	}
	r.source.byteCount = 0
	return element{r.getLine() - countLineBreaks(value), value}, nil
}

func (r *reader) readArray(visit func(element) error) error {
	if err := r.skipToken(); err != nil {
		return err
	}
	for r.decoder.PeekKind() != ']' {
		e, err := r.readElement()
		if err == nil {
			err = visit(e)
		}
		if err != nil {
			return err
		}
	}
	return r.skipToken()
}

// readObject reads a top-level object. Its last member may decide whether it is a document or a
// wrapper, so it is buffered, except for a list that is too large for a document.
func (r *reader) readObject() error {
	isFirst := r.decoder.InputOffset() == 0
	if name := peekFirstName(r.decoder.UnreadBuffer()); name != nil && !slices.Contains(streamedWrapperMembers, string(name)) {
		e, err := r.readElement()
		if err != nil {
			return err
		} else if isFirst {
			return r.unwrapFirstObject(object{element: e})
		}
		return r.unwrapElement(e, "")
	}
	if err := r.skipToken(); err != nil {
		return err
	}
	line, text, lists := r.getLine(), []byte{'{'}, map[string][]element{}
	var wasStreamed bool
	for r.decoder.PeekKind() != '}' {
		token, err := r.decoder.ReadToken()
		if err != nil {
			return r.locateError(err)
		}
		if len(text) > 1 {
			text = append(text, ',')
		}
		name := token.String()
		text = append(document.AppendString(text, name), ':')
		if slices.Contains(listMembers, name) && r.decoder.PeekKind() == '[' {
			elements, isStreamed, err := r.readList(element{line, slices.Concat(text, []byte("[]}"))}, name)
			if err != nil {
				return err
			}
			text, lists[name], wasStreamed = appendArray(text, elements), elements, wasStreamed || isStreamed
		} else {
			e, err := r.readElement()
			if err != nil {
				return err
			}
			text = append(text, e.value...)
		}
		if len(text) > MaxDocumentBytes {
			return &Error{line, errTooLarge}
		}
	}
	if err := r.skipToken(); err != nil {
		return err
	}
	r.source.byteCount = 0
	o := object{element: element{line, append(text, '}')}, lists: lists, mustBeWrapper: wasStreamed}
	if isFirst {
		return r.unwrapFirstObject(o)
	}
	return r.unwrapObject(o)
}

// readList reads the array member name of an object, which ends with that member in head. It returns the
// elements, unless they exceed the size of a document: then it visits them, and isStreamed is set.
func (r *reader) readList(head element, name string) (elements []element, isStreamed bool, err error) {
	byteCount := 0
	err = r.readArray(func(e element) error {
		if isStreamed {
			return r.unwrapElement(e, name)
		}
		elements = append(elements, element{e.line, e.value.Clone()})
		byteCount += len(e.value) + len(",")
		if byteCount <= document.MaxBodyBytes {
			return nil
		}
		pending := elements
		elements, isStreamed = nil, true
		return r.unwrapObject(object{element: head, lists: map[string][]element{name: pending}, mustBeWrapper: true})
	})
	return elements, isStreamed, err
}

func appendArray(dst []byte, elements []element) []byte {
	dst = append(dst, '[')
	for index, e := range elements {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, e.value...)
	}
	return append(dst, ']')
}

// peekFirstName returns the first member name of the object that text begins with, or nil if it is
// absent, incomplete or escaped.
func peekFirstName(text []byte) []byte {
	text, isString := bytes.CutPrefix(bytes.TrimLeft(text, "{ \t\r\n"), []byte(`"`))
	if end := bytes.IndexAny(text, `"\`); isString && end >= 0 && text[end] == '"' {
		return text[:end]
	}
	return nil
}

func (r *reader) visitDocument(e element) error {
	parsed, err := document.ParseValue(e.value)
	return r.visitParsed(e, &parsed, err)
}

// visitParsed takes both results of parsing e.
func (r *reader) visitParsed(e element, parsed *document.Parsed, err error) error {
	switch {
	case err != nil:
		if id := decodeString(decodeMembers(e.value)["_id"]); id != "" {
			err = fmt.Errorf("document %.200q: %w", id, err)
		}
	case document.IsLocalID(parsed.ID) || parsed.ID == "" && !parsed.Revision.IsZero():
		err = fmt.Errorf("_id is %q, expected the id of a replicated document", parsed.ID)
	case parsed.Path != nil && parsed.Routing == nil:
		if _, hasChecksum := findChecksum(e.value); hasChecksum {
			err = errHistoryWithoutRouting
		}
	}
	if err != nil {
		return &Error{e.line, err}
	}
	if bytes.Contains(e.value, []byte(`_conflicts"`)) {
		r.summary.OmittedCount += len(decodeArray(decodeMembers(e.value)["_conflicts"]))
	}
	return r.visit(Record{Line: e.line, Text: e.value.Clone(), ID: parsed.ID, Revision: parsed.Revision, HasHistory: parsed.Path != nil, IsFeedRow: r.isInFeedRow})
}
