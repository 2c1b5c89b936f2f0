package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// PouchDB sends every attachment of a document inline with each edit, and a JSON decoder buffers a whole string.

const (
	// minStreamedDataBytes is the length of base64 from which an attachment bypasses the decoder.
	minStreamedDataBytes = 16 << 10
	// The depths of the objects in {"docs":[{"_attachments":{"NAME":{"data":""}}}]}.
	requestDepth, documentDepth, attachmentsDepth, attachmentDepth = 1, 3, 4, 5
	// maxQuotedNameBytes fits the longest attachment name, with every byte escaped.
	maxQuotedNameBytes = 6*document.MaxAttachmentNameBytes + 2
)

// An inlineKey locates an attachment in a _bulk_docs request.
type inlineKey struct {
	documentIndex int
	name          string
}

// A streamedContent has only the digests and the length of its attachment. err is nil, store.ErrForbidden or blob.ErrUnavailable.
type streamedContent struct {
	attachment revtree.Attachment
	err        error
}

// An inlineExtractor copies a _bulk_docs request, but stores each long `data` of an attachment and leaves an
// empty string in its place. It follows only the nesting of the text, which the decoder validates.
type inlineExtractor struct {
	writer   *documentWriter
	source   *bufio.Reader
	streamed map[inlineKey]streamedContent
	// extractedBytes has the length of the text that was left out of each document, by its index.
	extractedBytes map[int]int64

	depth, documentIndex int
	// names holds the quoted name of the current member at each depth, and text the start of the last string.
	names               [attachmentDepth + 1]string
	text                []byte
	isString, isEscaped bool
	// isValue is set from a colon to the end of that member, and startsData once the quote of a `data` was copied.
	isValue, startsData bool
}

func newInlineExtractor(writer *documentWriter, body io.Reader) *inlineExtractor {
	return &inlineExtractor{writer: writer, source: bufio.NewReaderSize(body, bulkReadBytes), streamed: map[inlineKey]streamedContent{}, extractedBytes: map[int]int64{}, documentIndex: -1}
}

func (x *inlineExtractor) Read(buffer []byte) (int, error) {
	if x.startsData {
		x.startsData = false
		if err := x.extractData(); err != nil {
			return 0, new(classifyError(err)) // Any other type would be reported as invalid input.
		}
	}
	if _, err := x.source.Peek(1); err != nil {
		return 0, err
	}
	chunk, _ := x.source.Peek(min(len(buffer), x.source.Buffered()))
	count := 0
	for ; count < len(chunk) && !x.startsData; count++ {
		x.scanByte(chunk[count])
	}
	return x.source.Read(buffer[:count])
}

func (x *inlineExtractor) scanByte(character byte) {
	if x.isString {
		if !x.isValue && len(x.text) < maxQuotedNameBytes {
			x.text = append(x.text, character)
		}
		x.isString, x.isEscaped = x.isEscaped || character != '"', !x.isEscaped && character == '\\'
		return
	}
	hasName := x.depth >= 0 && x.depth < len(x.names)
	switch character {
	case '"':
		x.isString, x.text = true, append(x.text[:0], '"')
		x.startsData = x.isValue && x.depth == attachmentDepth && x.names[attachmentDepth] == `"data"` &&
			x.names[documentDepth] == `"_attachments"` && x.names[requestDepth] == `"docs"`
	case ':':
		if x.isValue = true; hasName && x.names[x.depth] != string(x.text) {
			x.names[x.depth] = string(x.text)
		}
	case ',':
		x.isValue = false
	case '{', '[':
		x.depth, x.isValue = x.depth+1, false
		if x.depth >= 0 && x.depth < len(x.names) {
			x.names[x.depth] = ""
		}
		if x.depth == documentDepth && x.names[requestDepth] == `"docs"` {
			x.documentIndex++
		}
	case '}', ']':
		x.depth--
	}
}

// extractData stores the string whose opening quote was read last, if it is long. The closing quote stays unread.
func (x *inlineExtractor) extractData() error {
	start, err := x.source.Peek(minStreamedDataBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	name, nameError := jsontext.AppendUnquote(nil, x.names[attachmentsDepth])
	if err != nil || nameError != nil || bytes.IndexByte(start, '"') >= 0 {
		return nil //nolint:nilerr // The decoder reads the string, and reports what is wrong.
	}
	text := &stringReader{source: x.source}
	content := &limitedReader{
		source: base64.NewDecoder(base64.StdEncoding, text),
		limit:  document.MaxAttachmentBytes, description: "The data of attachment " + strconv.Quote(string(name)),
	}
	attachment, storeError := x.writer.storeBlob(&document.AttachmentInput{Name: string(name)}, content)
	if errors.Is(storeError, store.ErrForbidden) {
		_, err = io.Copy(io.Discard, content)
	} else if !errors.Is(storeError, blob.ErrUnavailable) {
		err = storeError
	}
	x.extractedBytes[x.documentIndex] += text.consumedBytes
	x.streamed[inlineKey{x.documentIndex, string(name)}] = streamedContent{attachment, storeError}
	return err
}

// takeStreamed adds to target the inputs of a document whose content is stored already, and returns the others.
func (x *inlineExtractor) takeStreamed(documentIndex int, target *store.Edit, inputs []document.AttachmentInput) (others []document.AttachmentInput, err error) {
	for _, input := range inputs {
		key := inlineKey{documentIndex, input.Name}
		content, isStreamed := x.streamed[key]
		delete(x.streamed, key)
		if !isStreamed || input.Stub || input.Follows {
			others = append(others, input)
			continue
		}
		attachment := content.attachment
		attachment.ContentType, attachment.RevisionPosition = input.ContentType, input.RevisionPosition
		target.Attachments, err = append(target.Attachments, attachment), cmp.Or(err, x.writer.reuseDocumentBlob(target.ID, &attachment, content.err))
	}
	return others, err
}

// A stringReader reads a JSON string of base64 up to its closing quote, unescaped and without white space.
type stringReader struct {
	source        *bufio.Reader
	consumedBytes int64
}

func (r *stringReader) Read(buffer []byte) (count int, err error) {
	for count == 0 && len(buffer) > 0 {
		if _, err := r.source.Peek(1); errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		chunk, _ := r.source.Peek(min(len(buffer), r.source.Buffered()))
		for count < len(chunk) && chunk[count] > ' ' && chunk[count] != '"' && chunk[count] != '\\' {
			count++
		}
		if count > 0 {
			r.consumedBytes += int64(count)
			return r.source.Read(buffer[:count])
		} else if chunk[0] == '"' {
			return 0, io.EOF
		}
		text, err := r.readEscape()
		if err != nil {
			return 0, err
		}
		count = copy(buffer, bytes.Trim(text, " \t\r\n"))
	}
	return count, nil
}

// readEscape unquotes the next byte, or the escape sequence that it starts.
func (r *stringReader) readEscape() ([]byte, error) {
	next, _ := r.source.Peek(len(`\u0000`)) // A truncated sequence fails below.
	length := 1
	if bytes.HasPrefix(next, []byte(`\u`)) {
		length = len(next)
	} else if next[0] == '\\' {
		length = min(2, len(next))
	}
	text, err := jsontext.AppendUnquote(nil, `"`+string(next[:length])+`"`)
	_, _ = r.source.Discard(length)
	r.consumedBytes += int64(length)
	return text, err
}
