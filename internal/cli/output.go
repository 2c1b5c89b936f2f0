package cli

import (
	"io"
	"sync/atomic"
)

// errorRecordingWriter records the first error of output, so that callers of fmt.Fprint need not check it.
// It is safe for concurrent use if output is.
type errorRecordingWriter struct {
	output     io.Writer
	firstError atomic.Pointer[error]
}

func (w *errorRecordingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.output.Write(data)
	if err != nil {
		w.firstError.CompareAndSwap(nil, &err)
	}
	return byteCount, err
}

func (w *errorRecordingWriter) getFirstError() error {
	if err := w.firstError.Load(); err != nil {
		return *err
	}
	return nil
}
