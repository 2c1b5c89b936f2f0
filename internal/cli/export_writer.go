package cli

import (
	"bytes"
	"io"

	"github.com/portmere/coppice/internal/dump"
)

const exportBatchBytes = 256 << 10

// exportWriter writes documents as lines, in order. It computes their checksums in concurrent batches.
type exportWriter struct {
	output    io.Writer
	filling   [][]byte
	byteCount int           // of filling
	inFlight  []chan []byte // oldest first
}

// add copies text, a validated document.
func (w *exportWriter) add(text []byte) error {
	w.filling, w.byteCount = append(w.filling, bytes.Clone(text)), w.byteCount+len(text)
	if w.byteCount < exportBatchBytes {
		return nil
	}
	// A large document is written before the next is read, which bounds the memory.
	return w.flush(maxBatchesInFlight * 2 * exportBatchBytes / w.byteCount)
}

// flush starts the batch that is filling, and writes the oldest batches until at most remainingCount are in flight.
func (w *exportWriter) flush(remainingCount int) error {
	documents, capacity, result := w.filling, w.byteCount+w.byteCount/8, make(chan []byte, 1)
	w.filling, w.byteCount, w.inFlight = nil, 0, append(w.inFlight, result)
	go func() {
		lines := make([]byte, 0, capacity)
		for _, text := range documents {
			lines = append(dump.AppendWithChecksum(lines, text), '\n')
		}
		result <- lines
	}()
	for ; len(w.inFlight) > remainingCount; w.inFlight = w.inFlight[1:] {
		if _, err := w.output.Write(<-w.inFlight[0]); err != nil {
			return err
		}
	}
	return nil
}
