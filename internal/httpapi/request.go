package httpapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
)

// Limits on one request. Each size applies both before and after gzip decoding.
const (
	// MaxDocumentRequestBytes limits one JSON document with its inline attachments, and the
	// documents of one _bulk_docs request without their attachments.
	MaxDocumentRequestBytes = 128 << 20
	// MaxBulkDocumentBytes limits one document of _bulk_docs, without the attachments that are streamed. The JSON
	// decoder doubles a buffer that is three quarters full, so from 96 MiB on it would take 256 MiB.
	MaxBulkDocumentBytes = 90 << 20
	// MaxStreamedRequestBytes limits _bulk_docs and multipart requests, whose attachments are streamed to disk.
	MaxStreamedRequestBytes = 4 << 30
	// MaxQueryRequestBytes limits every other JSON body.
	MaxQueryRequestBytes = 16 << 20
	// MaxBatchLength limits the documents, ids or keys of one request.
	MaxBatchLength = 100_000
)

// requestBody reads and decodes the body of a request, within the limits of size, time and memory.
type requestBody struct {
	memoryReservation
	request *http.Request
	// deadlines sets the deadlines of the connection.
	deadlines *response
	// isLenient accepts unknown and repeated members.
	isLenient bool
}

// deadlineReader reads a request body and fails if stallWindowBytes take longer than the stall timeout.
// Only time spent waiting for the client counts.
type deadlineReader struct {
	body        *requestBody
	windowBytes int
	windowTime  time.Duration
	ended       bool
}

func (r *deadlineReader) Read(buffer []byte) (int, error) {
	if r.ended {
		return 0, io.EOF
	}
	deadlines, start := r.body.deadlines, time.Now()
	deadlines.setReadDeadline(start.Add(deadlines.stallTimeout - r.windowTime))
	deadlines.releaseSlot()
	length, err := r.body.request.Body.Read(buffer)
	r.windowTime += time.Since(start)
	r.windowBytes += length
	if r.windowBytes >= stallWindowBytes {
		r.windowBytes, r.windowTime = 0, 0
	}
	switch {
	case err == nil:
	case errors.Is(err, io.EOF):
		// A deadline that stays set would cancel the context of a long request.
		r.ended = true
		deadlines.setReadDeadline(time.Time{})
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = newError(http.StatusRequestTimeout, "request_timeout", "The request body arrived at less than %d bytes per %s.", stallWindowBytes, deadlines.stallTimeout)
	default:
		err = newBadRequestError("Incomplete request body: %v", err)
	}
	// This follows the end of the read deadline. A cancelled request fails by its context.
	_ = deadlines.acquireSlot()
	if refusal := deadlines.checkAccess(); refusal != nil {
		return 0, refusal
	}
	return length, err
}

// limitedReader fails once it has returned more than limit bytes. Every error but io.EOF is an *apiError.
type limitedReader struct {
	source       io.Reader
	count, limit int64
	description  string
}

func (r *limitedReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer[:min(int64(len(buffer)), max(r.limit-r.count, 0)+1)])
	r.count += int64(length)
	if r.count > r.limit {
		return 0, newTooLargeError("%s exceeds the limit of %d bytes.", r.description, r.limit)
	}
	if err != nil && err != io.EOF { //nolint:errorlint // only an unwrapped io.EOF is a clean end
		err = describeInputError(r.description, err)
	}
	return length, err
}

// describeInputError returns the *apiError inside err, or else err as a 400.
func describeInputError(description string, err error) error {
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	return newBadRequestError("%s is invalid: %.300v", description, err)
}

// openBody returns the decoded request body.
func (b *requestBody) openBody(limitBytes int64) (io.Reader, error) {
	if b.request.ContentLength > limitBytes {
		return nil, newTooLargeError("The request body is %d bytes, the limit is %d.", b.request.ContentLength, limitBytes)
	}
	if b.request.ContentLength == 0 {
		return http.NoBody, nil
	}
	body := &limitedReader{source: &deadlineReader{body: b}, limit: limitBytes, description: "The request body"}
	switch encoding := strings.ToLower(b.request.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return body, nil
	case "gzip":
		decompressor, err := gzip.NewReader(body)
		if err == io.EOF { //nolint:errorlint // an empty chunked body
			return http.NoBody, nil
		} else if err != nil {
			return nil, describeInputError("The gzip header", err)
		}
		return &limitedReader{source: decompressor, limit: limitBytes, description: "The decompressed request body"}, nil
	default:
		return nil, newError(http.StatusUnsupportedMediaType, "bad_content_type", "Content-Encoding %.40q is not supported; use gzip or identity.", encoding)
	}
}

// readBody returns the whole decoded request body.
func (b *requestBody) readBody(limitBytes int64) ([]byte, error) {
	body, err := b.openBody(limitBytes)
	if err != nil {
		return nil, err
	}
	return b.readAll(body, b.request.ContentLength)
}

// parseContentType returns the request's media type in lower case, or "" if it is absent or malformed.
func (b *requestBody) parseContentType() (mediaType string, parameters map[string]string) {
	contentType := b.request.Header.Get("Content-Type")
	if contentType == jsonContentType[0] {
		return contentType, nil
	}
	mediaType, parameters, _ = mime.ParseMediaType(contentType)
	return mediaType, parameters
}

// requireJSON refuses a POST of another type, which a page of another origin could send without a preflight.
func (b *requestBody) requireJSON() error {
	if mediaType, _ := b.parseContentType(); b.request.Method == http.MethodPost && mediaType != jsonContentType[0] {
		return newError(http.StatusUnsupportedMediaType, "bad_content_type", "Content-Type must be application/json")
	}
	return nil
}

// decodeJSON decodes the request body into target.
func (b *requestBody) decodeJSON(target any) error {
	if err := b.requireJSON(); err != nil {
		return err
	}
	data, err := b.readBody(MaxQueryRequestBytes)
	if err != nil {
		return err
	}
	return b.unmarshalRequest(data, target)
}

// decodeOptionalJSON is decodeJSON for a read-only request, whose body may be empty and of any type.
func (b *requestBody) decodeOptionalJSON(target any) error {
	data, err := b.readBody(MaxQueryRequestBytes)
	if err != nil || len(bytes.TrimSpace(data)) == 0 {
		return err
	}
	return b.unmarshalRequest(data, target)
}

// unmarshalRequest decodes every JSON request body that is not a document. Only
// a route of CouchDB accepts unknown and repeated members.
func (b *requestBody) unmarshalRequest(data []byte, target any) error {
	if err := b.reserveMemory(decodedJSONFactor * int64(len(data))); err != nil {
		return err
	}
	err := json.Unmarshal(data, target, json.RejectUnknownMembers(!b.isLenient), jsontext.AllowDuplicateNames(b.isLenient))
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	if errors.Is(err, revtree.ErrInvalidRevision) {
		return newBadRequestError("Invalid rev format")
	}
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		// The library's text names Go types and may quote the value, which can be a secret.
		if errors.Is(err, json.ErrUnknownName) {
			return newBadRequestError("Unknown member %.200q in the request body.", mismatch.JSONPointer)
		}
		if mismatch.JSONPointer == "" {
			return newBadRequestError("The request body has the wrong JSON type.")
		}
		return newBadRequestError("Invalid value at %.200q in the request body.", mismatch.JSONPointer)
	}
	if err != nil {
		return newBadRequestError("invalid UTF-8 JSON: %.300v", err)
	}
	return nil
}

func checkBatchLength(name string, length int) error {
	if length > MaxBatchLength {
		return newTooLargeError("The number of elements in %s exceeds the limit of %d.", name, MaxBatchLength)
	}
	return nil
}

// boundedList is a JSON array that fails to decode past MaxBatchLength elements, before it allocates them.
type boundedList[T any] []T

func (l *boundedList[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	name := decoder.StackPointer().LastToken()
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	}
	if token.Kind() != '[' {
		return newBadRequestError("`%s` must be an array.", name)
	}
	for *l = (boundedList[T]{}); decoder.PeekKind() != ']'; {
		var element T
		*l = append(*l, element)
		if len(*l) > MaxBatchLength {
			return checkBatchLength(name, len(*l))
		}
		if err := json.UnmarshalDecode(decoder, &(*l)[len(*l)-1]); err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}

// acceptsType reports whether the Accept header names mediaType explicitly.
func (e *exchange) acceptsType(mediaType string) bool {
	return strings.Contains(e.request.Header.Get("Accept"), mediaType)
}
