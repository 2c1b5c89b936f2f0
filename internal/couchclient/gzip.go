package couchclient

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

// gzipReader decompresses source. Invalid content is a refusalError, and a failure of source is not.
type gzipReader struct {
	source      io.Reader
	sourceError error
	decoder     *gzip.Reader
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (r *gzipReader) readSource(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if !errors.Is(err, io.EOF) {
		r.sourceError = err
	}
	return count, err
}

func (r *gzipReader) Read(buffer []byte) (count int, err error) {
	if r.decoder == nil {
		r.decoder, err = gzip.NewReader(readerFunc(r.readSource))
	}
	if err == nil {
		count, err = r.decoder.Read(buffer)
	}
	if err != nil && !errors.Is(err, io.EOF) && r.sourceError == nil {
		err = refusalError{fmt.Errorf("the content is not valid gzip: %w", err)}
	}
	return count, err
}
