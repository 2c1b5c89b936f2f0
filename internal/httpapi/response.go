package httpapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// flushThresholdBytes is the buffer size at which a long response is written out.
	flushThresholdBytes  = 256 << 10
	maxPooledBufferBytes = 4 * flushThresholdBytes
	// stallWindowBytes is the amount that must move within each Options.StallTimeout.
	stallWindowBytes = 64 << 10
)

var (
	bufferPool      = sync.Pool{New: func() any { return new([]byte) }}
	jsonContentType = []string{"application/json"}
	noSniff         = []string{"nosniff"}
	// Responses depend on the caller's grants, so no shared cache may keep them.
	privateCacheControl = []string{"private, no-cache"}
)

// response buffers a response body. Handlers append to buffer, also inside store callbacks, and
// flush only outside them, so a slow client never holds a lock or an iterator.
type response struct {
	workSlot
	writer       http.ResponseWriter
	controller   *http.ResponseController
	stallTimeout time.Duration
	// The deadlines that are set on the connection; zero if none.
	readDeadline, writeDeadline time.Time

	requestContext context.Context
	// checkAccess follows each read of the request body. If isGuarded is set, it also precedes the header and each
	// window of the response, and accessError keeps its first failure.
	checkAccess func() error
	isGuarded   bool
	accessError error

	status       int
	started      bool // the header has been sent
	buffer       []byte
	pooledBuffer *[]byte
	insertions   []blobInsertion // ascending by offset
}

// blobInsertion is attachment content that flush streams at an offset of the buffer.
type blobInsertion struct {
	offset     int
	handle     *store.Handle
	documentID string
	attachment revtree.Attachment
	asBase64   bool
	unpin      func()
}

// insertBlob schedules an attachment at offset, and pins it so that compaction cannot free it first.
func (r *response) insertBlob(offset int, handle *store.Handle, documentID string, attachment revtree.Attachment, asBase64 bool) {
	unpin := sync.OnceFunc(handle.Database().Blobs().Protect(attachment.SHA256))
	r.insertions = append(r.insertions, blobInsertion{offset, handle, documentID, attachment, asBase64, unpin})
}

func (r *response) resetBuffer() {
	for _, insertion := range r.insertions {
		insertion.unpin()
	}
	r.buffer, r.insertions = r.buffer[:0], r.insertions[:0]
}

func (r *response) initialize(writer http.ResponseWriter, stallTimeout time.Duration) {
	r.writer, r.controller, r.stallTimeout = writer, http.NewResponseController(writer), stallTimeout
	r.status = http.StatusOK
	r.pooledBuffer = bufferPool.Get().(*[]byte)
	r.buffer = (*r.pooledBuffer)[:0]
	header := writer.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = jsonContentType, noSniff, privateCacheControl
}

// releaseBuffer may be called before the response ends, by a request that is about to wait.
func (r *response) releaseBuffer() {
	r.resetBuffer()
	if r.pooledBuffer != nil && cap(r.buffer) <= maxPooledBufferBytes {
		*r.pooledBuffer = r.buffer
		bufferPool.Put(r.pooledBuffer)
	}
	r.buffer, r.pooledBuffer = nil, nil
}

func (r *response) appendText(text string) { r.buffer = append(r.buffer, text...) }

// appendSeparator appends a comma before every element but the one with index 0.
func (r *response) appendSeparator(index int) {
	if index > 0 {
		r.buffer = append(r.buffer, ',')
	}
}

func (r *response) isFull() bool { return len(r.buffer) >= flushThresholdBytes }

func (r *response) flushIfFull() error {
	if !r.isFull() {
		return nil
	}
	return r.flush()
}

// checkGuard fails if the caller may receive no more of the response.
func (r *response) checkGuard() error {
	if !r.isGuarded {
		return nil
	}
	if r.accessError == nil {
		r.accessError = r.checkAccess()
	}
	return r.accessError
}

// flush hands the buffer to net/http, with the blobs inserted.
func (r *response) flush() error {
	written := 0
	for _, insertion := range r.insertions {
		if err := r.writeInsertion(r.buffer[written:insertion.offset], insertion); err != nil {
			return err
		}
		insertion.unpin() // An on-demand node may need the room for the next one.
		written = insertion.offset
	}
	_, err := r.Write(r.buffer[written:])
	r.resetBuffer()
	return err
}

// writeInsertion opens the blob before it writes prefix, so that a missing one can still give an error status.
func (r *response) writeInsertion(prefix []byte, insertion blobInsertion) error {
	reader, err := insertion.handle.FetchViewedAttachment(r.requestContext, insertion.documentID, insertion.attachment)
	if err != nil {
		return fmt.Errorf("open attachment %q: %w", insertion.attachment.Name, err)
	}
	defer reader.Close()
	if _, err := r.Write(prefix); err != nil {
		return err
	}
	return r.copyBlob(reader, insertion.asBase64)
}

func (r *response) copyBlob(reader io.Reader, asBase64 bool) error {
	// A multiple of 3 bytes encodes without padding.
	chunk := make([]byte, stallWindowBytes/4*3)
	var encoded []byte
	for {
		length, readError := io.ReadFull(reader, chunk)
		data := chunk[:length]
		if asBase64 {
			encoded = base64.StdEncoding.AppendEncode(encoded[:0], data)
			data = encoded
		}
		if _, err := r.Write(data); err != nil {
			return err
		}
		if readError == io.EOF || readError == io.ErrUnexpectedEOF {
			return nil
		} else if readError != nil {
			return readError
		}
	}
}

// flushToClient also empties net/http's buffer, and clears the write deadline for the wait that follows.
func (r *response) flushToClient() error {
	if err := r.flush(); err != nil {
		return err
	}
	if err := r.controller.Flush(); err != nil {
		return errClientGone
	}
	r.setWriteDeadline(time.Time{})
	return nil
}

// Header, WriteHeader and Write make response an http.ResponseWriter with write deadlines.
func (r *response) Header() http.Header { return r.writer.Header() }

func (r *response) WriteHeader(status int) {
	if !r.started && r.checkGuard() == nil {
		r.status, r.started = status, true
		r.setWriteDeadline(time.Now().Add(r.stallTimeout))
		r.writer.WriteHeader(status)
	}
}

func (r *response) Write(data []byte) (int, error) {
	r.releaseSlot()
	defer func() { _ = r.acquireSlot() }() // A cancelled request fails at its next write.
	// One check covers the header and the first window, so a short response is either refused or complete.
	isChecked := !r.started
	if r.WriteHeader(r.status); !r.started {
		return 0, r.accessError
	}
	for chunk := range slices.Chunk(data, stallWindowBytes) {
		if !isChecked && r.checkGuard() != nil {
			return 0, r.accessError
		}
		isChecked = false
		r.setWriteDeadline(time.Now().Add(r.stallTimeout))
		if _, err := r.writer.Write(chunk); err != nil {
			return 0, errClientGone
		}
	}
	return len(data), nil
}

// isNearDeadline tells that moving a deadline is not worth the cost of resetting a runtime timer.
func (r *response) isNearDeadline(current, requested time.Time) bool {
	return requested.Sub(current).Abs() < r.stallTimeout/64
}

// The deadline setters fail only on a closed connection, which the next read or write reports.
func (r *response) setWriteDeadline(deadline time.Time) {
	if !r.isNearDeadline(r.writeDeadline, deadline) {
		r.writeDeadline, _ = deadline, r.controller.SetWriteDeadline(deadline)
	}
}

func (r *response) setReadDeadline(deadline time.Time) {
	if !r.isNearDeadline(r.readDeadline, deadline) {
		r.readDeadline, _ = deadline, r.controller.SetReadDeadline(deadline)
	}
}

// finish sends the rest of the response. status applies if nothing has been flushed yet.
func (r *response) finish(status int) error {
	r.endScheduling()
	if !r.started {
		length := int64(len(r.buffer))
		for _, insertion := range r.insertions {
			if insertion.asBase64 {
				length += (insertion.attachment.Length + 2) / 3 * 4
			} else {
				length += insertion.attachment.Length
			}
		}
		r.status = status
		r.writer.Header()["Content-Length"] = []string{strconv.FormatInt(length, 10)}
	}
	return r.flush()
}

func (r *response) sendText(status int, text string) error {
	r.appendText(text)
	return r.finish(status)
}

func (r *response) sendOK(status int) error { return r.sendText(status, "{\"ok\":true}\n") }

func (r *response) appendJSON(value any) error {
	encoded, err := json.Marshal(value, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return fmt.Errorf("encode %T: %w", value, err)
	}
	r.buffer = append(append(r.buffer, encoded...), '\n')
	return nil
}

func (r *response) sendJSON(status int, value any) error {
	if err := r.appendJSON(value); err != nil {
		return err
	}
	return r.finish(status)
}
