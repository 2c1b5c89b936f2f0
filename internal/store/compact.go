package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// compactor runs the steps of a compaction.
type compactor struct {
	database *Database
	// semaphore is held during Database.Compact.
	semaphore chan struct{}
}

// Compact reclaims space while the database stays online. It prunes documents to a lowered
// revs_limit and losing tombstones to their forks, expires staged bodies and history, removes unreferenced blobs and rewrites the tables at a
// limited rate. Concurrent calls run one after another.
func (d *Database) Compact(ctx context.Context) error {
	select {
	case d.compactor.semaphore <- struct{}{}:
		defer func() { <-d.compactor.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := d.closed.BindContext(ctx)
	defer cancel()
	for _, step := range []func(context.Context) error{d.expireRetainedBlobs, d.compactor.collectBlobs, d.compactObjects, d.codebooks.scrubCodebooks, d.staging.expireAll, d.compactor.pruneDocuments, d.dropForks, d.ExpireHistory} {
		// A full disk refuses the small writes of one step, but the other steps can still free space.
		if err := step(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil && !errors.Is(err, ErrDiskFull) {
			return err
		}
	}
	// A subscriber drops documents, and the keys that delete them are too small to make a table worth rewriting.
	err := d.compactor.compactTables(ctx, d.Subscription() != nil)
	return cmp.Or(context.Cause(ctx), err)
}

func (c *compactor) pruneDocuments(ctx context.Context) error {
	d := c.database
	isLimitLowered, limit := d.settings.Load().NeedsPruning, d.RevsLimit()
	err := d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		pointer, err := layout.DecodePointer(value)
		var entry Entry
		if err != nil || pointer.IsEvicted() || fillEntry(&entry, &pointer, true) != nil ||
			entry.LeafCount == 1 && (!isLimitLowered || entry.Winner.Generation() <= uint64(limit)) {
			return errors.Join(err, ctx.Err())
		}
		id := string(key[layout.KeyPrefixLength:])
		return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
			pruned := t.byID[id]
			if err := t.load(pruned); err != nil {
				return err
			}
			pruned.isRewritten = pruned.state.Prune(t.buildOptions(pruned, nil))
			return ctx.Err()
		})
	})
	if err != nil || !isLimitLowered {
		return err
	}
	return d.updateSettings(func(s *settings) error {
		s.NeedsPruning = s.RevsLimit < limit
		return nil
	})
}

// collectBlobs collects without a grace period. Except on a hub, where that takes minutes, it first rebuilds
// the blob index from the documents and the files, which fails if a document with attachments is unreadable.
func (c *compactor) collectBlobs(ctx context.Context) error {
	d := c.database
	var completedPhase uint32
	if d.engine.store.options.Profile == ProfileServer {
		completedPhase = d.blobIndex.phase.Load()
	}
	if errors.Is(d.engine.ReadOnlyCause, ErrCorruption) {
		return d.engine.ReadOnlyCause // The blob index of a damaged store may lack references.
	}
	if err := d.blobIndex.rebuild(ctx, completedPhase, true); err != nil && !errors.Is(err, ErrDiskFull) {
		return err
	}
	unlock, err := d.engine.store.lockBlobCollection(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if d.blobIndex.phase.Load() < phaseFiles {
		return d.collector.sweepFiles(ctx)
	}
	_, err = d.collector.collect(policyCompaction)
	return err
}

// lockBlobCollection acquires all of blobCollection. It polls, because every later backup would queue behind a waiter.
func (s *Store) lockBlobCollection(ctx context.Context) (unlock func(), err error) {
	delays := backoff.Backoff{Min: time.Millisecond, Max: collectionInterval}
	for delay := time.Duration(0); !s.blobCollection.TryAcquire(math.MaxInt32); {
		if delay = delays.Double(delay); !notify.Sleep(ctx, delay) {
			return nil, context.Cause(ctx)
		}
	}
	return func() { s.blobCollection.Release(math.MaxInt32) }, nil
}

// visitAttachments visits the attachments of every leaf in the snapshot.
func (r *reader) visitAttachments(ctx context.Context, visit func(*revtree.Attachment)) error {
	return r.scan(kv.NewPrefixRange(r.database.space.AppendPrefix(nil, layout.KindAttached)), func(key, _ []byte) error {
		id := string(key[layout.KeyPrefixLength:])
		pointer, err := r.readHeader(id)
		if err != nil {
			return err
		}
		state, err := r.loadPrivateState(id, &pointer)
		if err != nil {
			return r.database.noteReadError(id, err)
		}
		for _, leaf := range state.Leaves() {
			for index := range leaf.Attachments {
				visit(&leaf.Attachments[index])
			}
		}
		return ctx.Err()
	})
}
