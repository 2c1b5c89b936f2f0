package httpapi

import (
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/portmere/coppice/internal/remote"
)

const (
	// DefaultRequestMemoryBytes is the default of Options.RequestMemoryBytes.
	DefaultRequestMemoryBytes = 256 << 20
	// unbudgetedBytes of each request are free, so ordinary requests succeed while large ones exhaust the budget.
	unbudgetedBytes = 256 << 10
	// decodedJSONFactor bounds the size of decoded ids and revisions relative to their JSON text.
	decodedJSONFactor = 10
	maxReadChunkBytes = 1 << 20
)

var errMemoryExhausted = &apiError{http.StatusServiceUnavailable, "service_unavailable", remote.ReasonMemoryExhausted}

// memoryBudget bounds the request bodies and retained documents that are held in memory at one time.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// memoryReservation is the share of one request in a memoryBudget.
type memoryReservation struct {
	budget        *memoryBudget
	reservedBytes int64
}

// reserveMemory raises the request's reservation to totalBytes until the response is sent. It refuses
// instead of waiting, because requests that wait with a partial reservation could deadlock. A request
// that is alone always succeeds; the request size limits bound it.
func (m *memoryReservation) reserveMemory(totalBytes int64) error {
	budget, increase := m.budget, totalBytes-unbudgetedBytes-m.reservedBytes
	if increase <= 0 {
		return nil
	}
	m.reservedBytes += increase
	if usedBytes := budget.usedBytes.Add(increase); usedBytes > budget.limitBytes && usedBytes > m.reservedBytes {
		m.releaseMemory()
		return errMemoryExhausted
	}
	return nil
}

func (m *memoryReservation) releaseMemory() {
	if m.reservedBytes != 0 {
		m.budget.usedBytes.Add(-m.reservedBytes)
		m.reservedBytes = 0
	}
}

// readAll reads source within the budget. expectedLength is only a hint, and may be negative.
func (m *memoryReservation) readAll(source io.Reader, expectedLength int64) ([]byte, error) {
	var chunks [][]byte
	var length int64
	// Chunks, unlike one growing buffer, leave no garbage behind a body that turns out too large.
	chunk := make([]byte, 0, min(max(expectedLength+1, 512), unbudgetedBytes))
	for {
		count, err := source.Read(chunk[len(chunk):cap(chunk)])
		chunk, length = chunk[:len(chunk)+count], length+int64(count)
		switch {
		case err == io.EOF && chunks == nil:
			return chunk, nil
		case err == io.EOF:
			if err := m.reserveMemory(2 * length); err != nil {
				return nil, err
			}
			return slices.Concat(append(chunks, chunk)...), nil
		case err != nil:
			return nil, err
		case len(chunk) == cap(chunk):
			capacity := min(length, maxReadChunkBytes)
			if err := m.reserveMemory(length + capacity); err != nil {
				return nil, err
			}
			chunks, chunk = append(chunks, chunk), make([]byte, 0, capacity)
		}
	}
}
