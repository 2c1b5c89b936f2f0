package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
)

const (
	objectDirectoryName      = "objects"
	objectCollectionInterval = 6 * time.Hour
	// identityInterval bounds the age of a snapshot that can take over the uploader id of a running node.
	identityInterval = time.Minute
	// finalIdentityTimeout bounds what an unresponsive object store adds to Close.
	finalIdentityTimeout = 3 * time.Second
)

// ErrNoObjectStorage reports an operation that needs Options.Objects.
var ErrNoObjectStorage = kv.ErrNoObjectStorage

// Bucket returns nil without Options.Objects.
func (s *Store) Bucket() *blob.Bucket { return s.bucket }

// confirmFinalIdentity precedes Close. An earlier snapshot of the directory is then a new uploader, or this directory holds its objects.
func (s *Store) confirmFinalIdentity() {
	if s.bucket == nil || !s.bucket.IsBound() || s.closing.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), finalIdentityTimeout)
	defer cancel()
	if err := s.runAsUploader(ctx, func() error { return nil }); err != nil {
		s.options.Logger.Warn("cannot confirm the uploader id, so a snapshot of this directory may keep it", "error", err.Error())
	}
}

func (s *Store) closeBucket() {
	if s.bucket != nil {
		s.bucket.Close()
	}
}

// MaintainObjects holds inherited objects and deletes retired ones until ctx ends. It must follow Bucket.BindDirectory.
func (s *Store) MaintainObjects(ctx context.Context) {
	var collectionTime time.Time
	for delay := time.Duration(0); notify.Sleep(ctx, delay); {
		var err error
		if time.Since(collectionTime).Abs() < objectCollectionInterval {
			err = s.runAsUploader(ctx, func() error { return nil })
		} else if err = s.collectObjects(ctx); err == nil {
			collectionTime = time.Now()
		}
		if err == nil {
			delay = identityInterval
			continue
		}
		if ctx.Err() == nil && (!errors.Is(err, blob.ErrUnavailable) || errors.Is(err, blob.ErrUnlisted)) {
			s.options.Logger.Warn("collecting objects failed", "error", err.Error())
		}
		delay = backoff.Backoff{Min: time.Second, Max: time.Minute}.Double(delay)
	}
}

func (s *Store) holdInheritedObjects(ctx context.Context) error {
	if !s.bucket.IsHoldPending() {
		return nil
	}
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return err
	}
	var stores []*blob.Store
	for _, d := range g.databases {
		stores = append(stores, d.Blobs())
	}
	return s.bucket.HoldInheritedObjects(ctx, stores)
}

// holdRestoredObjects lets the hold of a backup be released as soon as Restore has returned.
func (s *Store) holdRestoredObjects() error {
	if s.bucket == nil {
		return nil
	}
	var stores []*blob.Store
	for _, blobs := range s.blobStores {
		stores = append(stores, blobs.Store)
	}
	err := s.bucket.HoldRestoredObjects(context.Background(), stores)
	if errors.Is(err, blob.ErrNotFound) {
		// The documents must be restorable after the loss of the bucket.
		s.RecordDamage(DamageEvent{Problem: "the bucket lacked an object of the backup at its restore; if the bucket or the prefix was wrong, " +
			"keep the backup's hold until the node runs with the right one and shows no hold_pending"})
		return nil
	}
	return err
}

// SetPeerCoverage must precede MaintainObjects. getTime returns the time before which another hub has received every change of a database.
func (s *Store) SetPeerCoverage(getTime func(database string) time.Time) {
	s.getPeerCoverageTime = getTime
}

// listPeerCoverageTimes omits a deleted database, because no peer learns of that deletion.
func (s *Store) listPeerCoverageTimes() map[*blob.Store]time.Time {
	if s.getPeerCoverageTime == nil {
		return nil
	}
	times := map[*blob.Store]time.Time{}
	for _, d := range s.getOpenDatabases() {
		times[d.Blobs()] = s.getPeerCoverageTime(d.name)
	}
	return times
}

// runAsUploader confirms the uploader id, holds the objects that another uploader could delete, and then calls work.
func (s *Store) runAsUploader(ctx context.Context, work func() error) error {
	select {
	case s.objectCollectionSemaphore <- struct{}{}:
		defer func() { <-s.objectCollectionSemaphore }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := s.bucket.ConfirmIdentity(ctx); err != nil {
		return err
	}
	if err := s.holdInheritedObjects(ctx); err != nil {
		return err
	}
	return work()
}

// collectObjects deletes the objects that were retired at least Options.ObjectRetention ago, and before
// the latest state that a peer or a backup holds, unless a hold lists them.
func (s *Store) collectObjects(ctx context.Context) error {
	if s.bucket == nil {
		return nil
	}
	return s.runAsUploader(ctx, func() error { return s.deleteRetiredObjects(ctx) })
}

func (s *Store) deleteRetiredObjects(ctx context.Context) error {
	peerCoverageTimes := s.listPeerCoverageTimes()
	unlock, err := s.lockBlobCollection(ctx)
	if err != nil {
		return err
	}
	retired, err := s.bucket.ListRetired(s.options.ObjectRetention, peerCoverageTimes)
	unlock()
	if err != nil {
		return err
	}
	return s.bucket.DeleteRetired(ctx, retired)
}

// compactObjects is a step of Compact, which frees local space even while the object store is down.
func (d *Database) compactObjects(ctx context.Context) error {
	if err := d.engine.store.collectObjects(ctx); err != nil && ctx.Err() == nil {
		d.collector.logFailure("collecting objects failed", err)
	}
	return nil
}

// Migration is the result of MigrateAttachments.
type Migration struct {
	MovedCount int   `json:"moved_count"`
	MovedBytes int64 `json:"moved_bytes"`
	// DamagedCount counts the files that were left, because they fail verification.
	DamagedCount int `json:"damaged_count"`
}

// MigrateAttachments moves the attachment files of all databases into the object store, while they stay online.
// A file is removed only once its object is stored, so a later call continues after any interruption.
func (s *Store) MigrateAttachments(ctx context.Context) (result Migration, err error) {
	if s.bucket == nil {
		return result, ErrNoObjectStorage
	}
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(blob.ObjectConcurrency)
	migrateBlob := func(blobs *blob.Store, sha [32]byte) error {
		info, isMoved, err := blobs.Migrate(sha)
		mutex.Lock()
		defer mutex.Unlock()
		if errors.Is(err, blob.ErrCorruption) {
			result.DamagedCount++
			return nil
		} else if isMoved {
			result.MovedCount, result.MovedBytes = result.MovedCount+1, result.MovedBytes+info.Length
		}
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		blobs := g.databases[name].Blobs()
		var previous [32]byte // List repeats a blob that has a quarantined copy.
		if err = blobs.List(func(sha [32]byte, _ int64) error {
			if sha != previous {
				group.Go(func() error { return migrateBlob(blobs, sha) })
			}
			previous = sha
			return context.Cause(ctx)
		}); err != nil {
			break
		}
	}
	if migrationError := group.Wait(); migrationError != nil {
		err = migrationError
	}
	if errors.Is(err, kv.ErrSystemDiskFull) || errors.Is(err, kv.ErrSystemQuotaExceeded) {
		err = kv.ClassifyError(err)
	}
	return result, err
}

// GenerateHoldName returns a name for BackupReferences.
func (s *Store) GenerateHoldName() string {
	return fmt.Sprintf("backup-%s-%08x", time.Now().UTC().Format("20060102T150405Z"), uint32(s.generateID()))
}
