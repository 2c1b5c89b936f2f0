package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
)

const (
	// minStoreBytesPerSecond is the rate at which a server must process an upload that it has received.
	minStoreBytesPerSecond = 10 << 20
	// Sockets and tunnels may hold maxBufferedBytes of an upload, which must drain at minDrainBytesPerSecond.
	maxBufferedBytes, minDrainBytesPerSecond = 16 << 20, 8 << 10
	// probesPerTimeout leaves a probe three quarters of the timeout to be answered.
	probesPerTimeout = 4
)

// A watchdog cancels a request that makes no progress. A deadline would fail large objects on a slow network.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func startWatchdog(ctx context.Context, timeout time.Duration) *watchdog {
	w := &watchdog{timeout: timeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(timeout, func() { w.cancel(fmt.Errorf("no progress for %v: %w", timeout, os.ErrDeadlineExceeded)) })
	return w
}

func (w *watchdog) restart() { w.timer.Reset(w.timeout) }

func (w *watchdog) stop() {
	w.timer.Stop()
	w.cancel(nil)
}

// explainError replaces the error of a cancelled request with the cause.
func (w *watchdog) explainError(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // Only the unwrapped value ends a body.
		return err
	}
	return cmp.Or(context.Cause(w.ctx), err)
}

// watchedUpload can seek, so that minio-go can repeat its request.
type watchedUpload struct {
	content  *io.SectionReader
	watchdog *watchdog
	// drainDeadline is the time by which the server must have received all that was read.
	drainDeadline atomic.Pointer[time.Time]
}

// extendWhileAnswered returns when the request ends. Buffered bytes move unseen, so until they must have
// drained, an answer to another request counts as progress.
func (u *watchedUpload) extendWhileAnswered(isAnswering func(context.Context) bool) {
	w := u.watchdog
	for notify.Sleep(w.ctx, w.timeout/probesPerTimeout) {
		if deadline := u.drainDeadline.Load(); deadline != nil && time.Now().Before(*deadline) && isAnswering(w.ctx) {
			w.restart()
		}
	}
}

func (u *watchedUpload) Seek(offset int64, whence int) (int64, error) {
	return u.content.Seek(offset, whence)
}

func (u *watchedUpload) Read(buffer []byte) (int, error) {
	count, err := u.content.Read(buffer)
	timeout := u.watchdog.timeout
	offset, _ := u.content.Seek(0, io.SeekCurrent)
	u.drainDeadline.Store(new(time.Now().Add(time.Duration(min(offset, maxBufferedBytes)/minDrainBytesPerSecond) * time.Second)))
	if offset == u.content.Size() {
		timeout += time.Duration(offset/minStoreBytesPerSecond) * time.Second
	}
	u.watchdog.timer.Reset(timeout)
	return count, err
}

type watchedDownload struct {
	body     io.ReadCloser
	watchdog *watchdog
}

func (d *watchedDownload) Read(buffer []byte) (int, error) {
	d.watchdog.restart()
	defer d.watchdog.timer.Stop()
	count, err := d.body.Read(buffer)
	return count, d.watchdog.explainError(err)
}

func (d *watchedDownload) Close() error {
	defer d.watchdog.stop()
	return d.body.Close()
}
