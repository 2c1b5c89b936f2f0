package store

import (
	"bytes"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Bounds of one page of scanPaged.
const (
	scanPageCount = 512
	scanPageBytes = 1 << 20
)

// keyspaceStore reads and commits the keys of one database, outside the transactions on its documents.
type keyspaceStore struct {
	name   string
	space  layout.Keyspace
	engine *engine
	closed *notify.Latch
}

// acquire keeps the engine open until engine.Release.
func (k *keyspaceStore) acquire() error {
	if err := k.closed.Err(); err != nil {
		return err
	}
	return k.engine.Acquire()
}

// commitKeys applies keys that are not part of a document, and may use the reserve. fill runs under the commit lock.
func (k *keyspaceStore) commitKeys(fill func(kv.Batch)) error { return k.applyKeys(kv.Commit{}, fill) }

func (k *keyspaceStore) applyKeys(commit kv.Commit, fill func(kv.Batch)) error {
	if err := k.acquire(); err != nil {
		return err
	}
	defer k.engine.Release()
	if err := k.engine.checkMetadataWritable(); err != nil {
		return err
	}
	commit.Batch = k.engine.NewBatch()
	defer commit.Batch.Close()
	commit.Prepare = func(uint64) (kv.Publisher, error) {
		if err := k.closed.Err(); err != nil {
			return nil, err
		}
		fill(commit.Batch)
		return nil, nil
	}
	_, err := k.engine.Apply(commit)
	return err
}

func (k *keyspaceStore) commitDurably(fill func(kv.Batch)) error {
	if err := k.commitKeys(fill); err != nil {
		return err
	}
	return k.WaitUntilDurable()
}

// WaitUntilDurable waits until everything applied so far is durable.
// After any loss of applied commits, it fails for the remaining life of d.
func (k *keyspaceStore) WaitUntilDurable() error {
	if err := k.engine.WaitForAll(); err != nil {
		return err
	}
	return k.closed.Err()
}

// EstimateFsyncDuration returns a bounded estimate of how long the next fsync takes.
func (k *keyspaceStore) EstimateFsyncDuration() time.Duration {
	return k.engine.EstimateFsyncDuration()
}

// MeasureSlowDisk is kv.Engine.MeasureSlowDisk.
func (k *keyspaceStore) MeasureSlowDisk() time.Duration { return k.engine.MeasureSlowDisk() }

// raiseAlarm reports a condition that only a bug, a hostile peer or a memory snapshot can cause.
func (k *keyspaceStore) raiseAlarm(message, id string) {
	k.engine.store.metrics.AlarmCount.Add(1)
	k.engine.store.options.Logger.Error(message, "database", k.name, "document", id)
}

// Name returns the name of the database.
func (k *keyspaceStore) Name() string { return k.name }

// Closed is closed when d becomes unusable: the database was deleted, the Store was closed,
// or the Store reopened its engine after an I/O failure.
func (k *keyspaceStore) Closed() <-chan struct{} { return k.closed.Done() }

// EstimateDiskBytes returns the approximate size of the database's tables, without blobs and
// without changes that are only in the log. It returns 0 once d is closed.
func (k *keyspaceStore) EstimateDiskBytes() uint64 {
	if k.acquire() != nil {
		return 0
	}
	defer k.engine.Release()
	return k.engine.EstimateDiskBytes(k.space.GetBounds())
}

// readDurableValue returns the durable value of key, or nil.
func (k *keyspaceStore) readDurableValue(key []byte) ([]byte, error) {
	if err := k.acquire(); err != nil {
		return nil, err
	}
	defer k.engine.Release()
	value, err := k.engine.GetValue(key)
	if err == nil {
		err = k.WaitUntilDurable()
	}
	if err != nil {
		return nil, err
	}
	return value, nil
}

// scanPaged visits the durable keys in bounds. It holds no iterator during visit, which may block
// or call the store, so the result is not a snapshot. visit may keep key and value.
func (k *keyspaceStore) scanPaged(bounds kv.Range, visit func(key, value []byte) error) error {
	for isLast := false; !isLast; {
		if err := k.acquire(); err != nil {
			return err
		}
		var page [][2][]byte
		size := 0
		isLast = true
		err := k.engine.Scan(bounds, func(key, value []byte) error {
			if len(page) == scanPageCount || size >= scanPageBytes {
				isLast = false
				return kv.ErrStopIteration
			}
			pair := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			page = append(page, [2][]byte{pair[:len(key):len(key)], pair[len(key):]})
			size += len(pair)
			return nil
		})
		k.engine.Release()
		if err == nil {
			err = k.WaitUntilDurable()
		}
		if err != nil || len(page) == 0 {
			return err
		}
		if last := page[len(page)-1][0]; bounds.Descending {
			bounds.Upper = bytes.Clone(last)
		} else {
			bounds.Lower = kv.ComputeSuccessor(last)
		}
		for _, pair := range page {
			if err := visit(pair[0], pair[1]); err != nil {
				return kv.IgnoreStop(err)
			}
		}
	}
	return nil
}
