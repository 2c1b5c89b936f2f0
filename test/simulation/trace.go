package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// trace records the events of one run with their simulated time.
type trace struct {
	corruptReadCount atomic.Uint64

	mutex     sync.Mutex
	startTime time.Time
	output    io.Writer // optional
	lines     []string
	failure   string
}

func (t *trace) logEvent(source, format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appendLine(source, fmt.Sprintf(format, arguments...))
}

func (t *trace) appendLine(source, text string) {
	if t.failure != "" {
		return
	}
	line := fmt.Sprintf("%11.6f %-8s %s", time.Since(t.startTime).Seconds(), source, text)
	t.lines = append(t.lines, line)
	if t.output != nil {
		_, _ = fmt.Fprintln(t.output, line)
	}
}

// reportFailure keeps the first failure only: later ones are usually its consequences.
func (t *trace) reportFailure(source, format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failure == "" {
		text := fmt.Sprintf(format, arguments...)
		t.appendLine(source, "FAILURE: "+text)
		t.failure = source + ": " + text
	}
}

func (t *trace) hasFailed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failure != ""
}

func (t *trace) shiftStartTime(offset time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = t.startTime.Add(offset)
}

const maxInstantCorruptReads, corruptReadDuration = 1000, 10 * time.Millisecond

// logHandler copies a live process's warnings and errors to the trace, and checks every merge alarm.
type logHandler struct {
	process    *process
	attributes []slog.Attr
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	// Pebble rereads a corrupt table without a pause until it is closed. That would stop the simulated
	// clock, and with it the fsync that the close awaits.
	if record.Message == "corrupt storage file" && h.process.fleet.corruptReadCount.Add(1) > maxInstantCorruptReads {
		time.Sleep(corruptReadDuration)
	}
	record.AddAttrs(h.attributes...)
	var text strings.Builder
	record.Attrs(func(attribute slog.Attr) bool {
		// Only the merge guards log an error with this key. A flipped bit does not excuse them.
		if record.Level == slog.LevelError && attribute.Key == "document" {
			h.process.checkMergeAlarm(attribute.Value.String(), record.Message)
		}
		text.WriteString(" " + attribute.String())
		return true
	})
	if !h.process.isCrashed.Load() {
		h.process.logEvent("log: %s%.300s", record.Message, strings.ReplaceAll(text.String(), "\n", " "))
	}
	return nil
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.process, slices.Concat(h.attributes, attributes)}
}

func (h logHandler) WithGroup(string) slog.Handler { return h }
