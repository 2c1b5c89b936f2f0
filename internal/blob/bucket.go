package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/notify"
)

// ErrUnavailable reports that the object store cannot be used. It says nothing about the content.
var ErrUnavailable = errors.New("the object store is unavailable")

const (
	probeInterval = 500 * time.Millisecond
	// ProbeObjectName is never written. Its absence proves the endpoint, the credentials and the bucket.
	ProbeObjectName = "probe"
)

// An ObjectClient reaches one prefix of one bucket. A call that makes no progress must fail with
// os.ErrDeadlineExceeded, and only an absent object may give ErrNotFound.
type ObjectClient interface {
	// PutObject returns once the endpoint has acknowledged content.
	PutObject(ctx context.Context, name string, content *io.SectionReader) error
	GetObject(ctx context.Context, name string, offset int64) (io.ReadCloser, error)
	// DeleteObject succeeds for an absent object.
	DeleteObject(ctx context.Context, name string) error
	// ListObjects returns the names that start with prefix.
	ListObjects(ctx context.Context, prefix string) ([]string, error)
}

// A Bucket keeps the content of the Stores of one data directory in objects, which several
// directories may share a prefix for. It deletes an object only if all of these hold:
//
//  1. This directory uploaded it. A copied or restored directory is another uploader.
//  2. It is retired: no Store refers to it, and none ever can again.
//  3. No hold lists it. A backup with references has a hold, and so has a directory that inherited some.
//
// See journal/object-storage.md.
type Bucket struct {
	uncoveredCount atomic.Int64

	client    ObjectClient
	directory integrity.Directory
	logger    *slog.Logger
	lifetime  context.Context
	cancel    context.CancelFunc
	probes    sync.WaitGroup
	// identityWrite serializes SaveIdentity. It is a channel because it is held during fsync, for which a simulated clock must advance.
	identityWrite chan struct{}

	mutex    sync.Mutex
	identity identity
	stores   map[string]*Store // by the last element of their directory
	// failure is set from a timeout or a failed probe until a probe succeeds.
	failure   error
	isProbing bool
}

// OpenBucket changes no file and sends no request. directory is for its own files.
func OpenBucket(client ObjectClient, fs vfs.FS, directory string, logger *slog.Logger) *Bucket {
	b := &Bucket{client: client, directory: integrity.Directory{FS: fs, Path: directory}, logger: logger, stores: map[string]*Store{}}
	b.lifetime, b.cancel = context.WithCancel(context.Background())
	b.identity, b.identityWrite = loadIdentity(b.directory), make(chan struct{}, 1)
	return b
}

// Attach makes s store new content in b. It must precede the first use of s.
func (b *Bucket) Attach(s *Store) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.bucket, b.stores[s.fs.PathBase(s.directory)] = b, s
}

// Close ends all requests.
func (b *Bucket) Close() {
	b.mutex.Lock()
	b.cancel()
	b.mutex.Unlock()
	b.probes.Wait()
}

// CheckAvailable returns ErrUnavailable while requests fail at once. It sends none. b may be nil.
func (b *Bucket) CheckAvailable() error {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.failure
}

// runRequest is a circuit breaker, so that an unresponsive store delays only the requests that find it so.
func (b *Bucket) runRequest(request func() error) error {
	if err := b.CheckAvailable(); err != nil {
		return err
	}
	err := request()
	if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorruption) {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.setFailureLocked(err)
	}
	b.startProbesLocked()
	return wrapUnavailable(err)
}

// putVerified stores an object and reads it back. An acknowledgement may come from a proxy, and an ETag need not be a digest.
func (b *Bucket) putVerified(ctx context.Context, name string, content *io.SectionReader) error {
	expected, actual := sha256.New(), sha256.New()
	if _, err := io.Copy(expected, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	return b.runRequest(func() error {
		if err := b.client.PutObject(ctx, name, content); err != nil {
			return err
		}
		body, err := b.client.GetObject(ctx, name, 0)
		if errors.Is(err, ErrNotFound) {
			return fmt.Errorf("the endpoint acknowledged the object %s, but does not have it", name)
		} else if err != nil {
			return err
		}
		defer body.Close()
		if _, err := io.Copy(actual, io.LimitReader(body, content.Size()+1)); err != nil {
			return err
		}
		if !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
			return fmt.Errorf("the endpoint acknowledged the object %s, but returns other content", name)
		}
		return nil
	})
}

// wrapUnavailable hides the chain of cause, whose io.EOF or ENOSPC is not that of a local file.
func wrapUnavailable(cause error) error { return fmt.Errorf("%w: %s", ErrUnavailable, cause.Error()) }

func (b *Bucket) setFailureLocked(cause error) {
	if b.failure == nil && b.lifetime.Err() == nil {
		b.logger.Error("the object store is unavailable; attachments cannot be stored or read", "error", cause.Error())
	}
	b.failure = wrapUnavailable(cause)
}

func (b *Bucket) startProbesLocked() {
	if !b.isProbing && b.lifetime.Err() == nil {
		b.isProbing = true
		b.probes.Go(func() {
			for !b.runProbe() && notify.Sleep(b.lifetime, probeInterval) {
			}
		})
	}
}

func (b *Bucket) checkProbeAbsent() error {
	body, err := b.client.GetObject(b.lifetime, ProbeObjectName, 0)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err == nil {
		_ = body.Close()
		err = fmt.Errorf("the endpoint returns the object %q, which was never stored", ProbeObjectName)
	}
	return err
}

func (b *Bucket) runProbe() (isAvailable bool) {
	err := b.checkProbeAbsent()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil {
		b.setFailureLocked(err)
		return false
	}
	if b.failure != nil {
		b.logger.Info("the object store is available again")
	}
	b.failure, b.isProbing = nil, false
	return true
}
