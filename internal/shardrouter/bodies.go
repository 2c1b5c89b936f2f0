package shardrouter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
)

// A requestBody retains its read error, which is the caller's failure and not the replica's.
type requestBody struct {
	io.ReadCloser
	err atomic.Pointer[error]
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.err.Store(&err)
	}
	return length, err
}

func (b *requestBody) getError() error {
	if err := b.err.Load(); err != nil {
		return *err
	}
	return nil
}

// A responseBody passes its read errors through wrapError.
type responseBody struct {
	io.ReadCloser
	cancel    context.CancelCauseFunc
	wrapError func(error) error
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.wrapError(err)
	}
	return length, err
}

func (b *responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// A pipeWriter is the http.ResponseWriter of serveInProcess. It closes started once response has its status and header.
type pipeWriter struct {
	*io.PipeWriter
	header   http.Header
	response *http.Response
	once     sync.Once
	started  chan struct{}
}

func (w *pipeWriter) Header() http.Header { return w.header }
func (w *pipeWriter) Flush()              { w.WriteHeader(http.StatusOK) }

func (w *pipeWriter) WriteHeader(status int) {
	w.once.Do(func() {
		w.response.StatusCode, w.response.Header = status, w.header.Clone()
		close(w.started)
	})
}

func (w *pipeWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.PipeWriter.Write(data)
}

// serveInProcess is a round trip to handler without a connection. A panic ends the response as net/http would.
func serveInProcess(handler http.Handler, request *http.Request) (*http.Response, error) {
	reader, pipe := io.Pipe()
	writer := &pipeWriter{PipeWriter: pipe, header: http.Header{}, response: &http.Response{Body: reader, ContentLength: -1}, started: make(chan struct{})}
	if request.Body == nil {
		request.Body = http.NoBody
	}
	var abortError error
	go func() {
		defer func() {
			var err error
			if cause := recover(); cause != nil {
				err = fmt.Errorf("the response was aborted: %v", cause)
				writer.once.Do(func() {
					abortError = err
					close(writer.started)
				})
			}
			writer.Flush()
			_ = pipe.CloseWithError(err) // always nil
		}()
		handler.ServeHTTP(writer, request)
	}()
	<-writer.started
	return writer.response, abortError
}
