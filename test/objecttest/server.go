// Package objecttest is an object store in memory, with faults.
package objecttest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing/iotest"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
)

// StallTimeout is the duration of a request under FaultStalled.
const StallTimeout = 10 * time.Second

// A Fault is how a Server answers.
type Fault int

// The faults.
const (
	FaultNone Fault = iota
	// FaultRefused fails each request at once.
	FaultRefused
	// FaultStalled fails each request after StallTimeout.
	FaultStalled
	// FaultLostReplies performs each write, and then fails it.
	FaultLostReplies
	// FaultEmpty finds no object, like a wrong prefix.
	FaultEmpty
	// FaultDiscardedWrites acknowledges each write without performing it.
	FaultDiscardedWrites
	// FaultFixedResponse also answers each read with the same text, like a maintenance page.
	FaultFixedResponse
	// FaultEmptyListings lists no object, like a server that normalizes names but not the prefix of a listing.
	FaultEmptyListings
	// FaultAbortedReads ends each response for an existing object before its first byte, like a server whose own checksum fails.
	FaultAbortedReads
	// FaultShortReads ends each such response after one byte.
	FaultShortReads
)

// Server implements blob.ObjectClient. The zero value is empty and has no fault.
type Server struct {
	mutex   sync.Mutex
	objects map[string][]byte
	fault   Fault
}

// SetFault affects later requests.
func (s *Server) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault = fault
}

// UpdateObjects runs update on the content by name, whatever the fault. It must replace a value instead of modifying it.
func (s *Server) UpdateObjects(update func(objects map[string][]byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	update(s.objects)
}

// ListNames returns the sorted names that start with prefix, whatever the fault.
func (s *Server) ListNames(prefix string) (names []string) {
	s.UpdateObjects(func(objects map[string][]byte) {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	})
	return names
}

func (s *Server) beginRequest(ctx context.Context) (Fault, error) {
	s.mutex.Lock()
	fault := s.fault
	s.mutex.Unlock()
	switch {
	case fault == FaultRefused:
		return fault, errors.New("connection refused")
	case fault == FaultStalled && notify.Sleep(ctx, StallTimeout):
		return fault, os.ErrDeadlineExceeded
	}
	return fault, ctx.Err()
}

func (s *Server) runWrite(ctx context.Context, write func(map[string][]byte)) error {
	fault, err := s.beginRequest(ctx)
	if err != nil || fault == FaultDiscardedWrites || fault == FaultFixedResponse {
		return err
	}
	s.UpdateObjects(write)
	if fault == FaultLostReplies {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// PutObject implements blob.ObjectClient.
func (s *Server) PutObject(ctx context.Context, name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return s.runWrite(ctx, func(objects map[string][]byte) { objects[name] = data })
}

// GetObject implements blob.ObjectClient.
func (s *Server) GetObject(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	fault, err := s.beginRequest(ctx)
	if err != nil {
		return nil, err
	}
	var data []byte
	s.UpdateObjects(func(objects map[string][]byte) { data = objects[name] })
	if fault == FaultFixedResponse {
		data = []byte("down for maintenance")
	}
	if data == nil || fault == FaultEmpty {
		return nil, blob.ErrNotFound
	}
	var body io.Reader = bytes.NewReader(data[min(offset, int64(len(data))):])
	if limit, isLimited := map[Fault]int64{FaultAbortedReads: 0, FaultShortReads: 1}[fault]; isLimited {
		body = io.MultiReader(io.LimitReader(body, limit), iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	return io.NopCloser(body), nil
}

// DeleteObject implements blob.ObjectClient.
func (s *Server) DeleteObject(ctx context.Context, name string) error {
	return s.runWrite(ctx, func(objects map[string][]byte) { delete(objects, name) })
}

// ListObjects implements blob.ObjectClient.
func (s *Server) ListObjects(ctx context.Context, prefix string) ([]string, error) {
	if fault, err := s.beginRequest(ctx); err != nil || fault == FaultEmptyListings || fault == FaultFixedResponse {
		return nil, err
	}
	return s.ListNames(prefix), nil
}
