package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// errFilesInUse reports an eviction that must be repeated.
var errFilesInUse = errors.New("a reader or a backup uses the files to evict")

// useTimes holds the Unix time in milliseconds at which this process last opened each blob.
// It stays empty until SetEvictor. EvictAttachments removes the entries of absent files.
type useTimes struct {
	mutex sync.Mutex
	times map[[32]byte]int64
}

func (u *useTimes) recordUse(sha [32]byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.times != nil {
		u.times[sha] = time.Now().UnixMilli()
	}
}

func (u *useTimes) enable() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.times == nil {
		u.times = map[[32]byte]int64{}
	}
}

// sortByUse puts the least recently used of files first, and forgets all others.
func (u *useTimes) sortByUse(files []storedFile) {
	u.mutex.Lock()
	times := map[[32]byte]int64{}
	for index := range files {
		if file := &files[index]; u.times[file.sha] > file.useTime {
			file.useTime, times[file.sha] = u.times[file.sha], u.times[file.sha]
		}
	}
	u.times = times
	u.mutex.Unlock()
	slices.SortStableFunc(files, func(a, b storedFile) int { return cmp.Compare(a.useTime, b.useTime) })
}

type storedFile struct {
	sha                [32]byte
	fileBytes, useTime int64
}

// A ReplicationCheck tells whether two hubs hold the state of the document id that has sequence. A hub
// holds a leaf only with its attachments, and never evicts one.
type ReplicationCheck func(id string, sequence uint64) bool

// An Evictor calls EvictAttachments with missingBytes, after the disk has refused an attachment.
type Evictor func(missingBytes int64) error

// SetEvictor takes nil for a database that is not on demand.
func (d *Database) SetEvictor(evictor Evictor) {
	if evictor == nil {
		d.onDemand.evictor.Store(nil)
	} else {
		d.onDemand.uses.enable()
		d.onDemand.evictor.Store(&evictor)
	}
}

// computeFileLimit returns the bytes of files that EvictAttachments leaves.
func (d *Database) computeFileLimit(budgetBytes, missingBytes int64) (limit int64, isExceeded bool) {
	storedBytes := d.blobIndex.fileBytes.Load()
	limit = min(budgetBytes, storedBytes+min(budgetBytes, d.engine.store.measureSpareBytes()))
	if missingBytes > 0 {
		limit = storedBytes - missingBytes
	}
	return limit, storedBytes > max(limit, 0)
}

// NeedsEviction reports whether EvictAttachments would look for files to remove.
func (d *Database) NeedsEviction(budgetBytes, missingBytes int64) bool {
	_, isExceeded := d.computeFileLimit(budgetBytes, missingBytes)
	return isExceeded
}

// EvictAttachments removes the least recently used files until they fit budgetBytes and the disk, and have
// shrunk by missingBytes. It removes a file only if it is not pinned or in use, and every document that refers to it is replicated.
// After an error it must be repeated.
func (d *Database) EvictAttachments(ctx context.Context, budgetBytes, missingBytes int64, isReplicated ReplicationCheck) error {
	s, x := d.engine.store, &d.blobIndex
	limit, isExceeded := d.computeFileLimit(budgetBytes, missingBytes)
	// Until the index is complete, a file may have references that it does not list.
	if !isExceeded || d.isHub() || x.phase.Load() < phaseReferences {
		return nil
	}
	defer d.lockPins()()
	s.collectionSemaphore <- struct{}{}
	defer func() { <-s.collectionSemaphore }()
	if !s.blobCollection.TryAcquire(math.MaxInt32) {
		return errFilesInUse
	}
	defer s.blobCollection.Release(math.MaxInt32)
	// A pass reads the record of every file, so it frees more than it must.
	victims, err := d.markVictims(ctx, x.fileBytes.Load()-limit/16*15, isReplicated)
	if err != nil || len(victims) == 0 {
		return err
	}
	if err := d.WaitUntilDurable(); err != nil {
		return err
	}
	for batch := range slices.Chunk(victims, collectionBatchSize) {
		err = errors.Join(err, d.removeVictims(batch, isReplicated))
	}
	return err
}

// markVictims selects files of excessBytes, and gives their references upstream markers.
func (d *Database) markVictims(ctx context.Context, excessBytes int64, isReplicated ReplicationCheck) (victims [][32]byte, err error) {
	isPinned := map[[32]byte]bool{}
	if err := d.visitPinnedBlobs(func(sha [32]byte, _ string) { isPinned[sha] = true }); err != nil {
		return nil, err
	}
	var files []storedFile
	prefix := d.space.AppendBlobKey(nil, layout.SectionFile, nil)
	if err := d.scanPaged(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		fileBytes, size := binary.Uvarint(value)
		storeTime, _ := binary.Uvarint(value[max(0, size):])
		file := storedFile{fileBytes: int64(fileBytes), useTime: int64(storeTime)}
		copy(file.sha[:], key[len(prefix):])
		files = append(files, file)
		return ctx.Err()
	}); err != nil {
		return nil, err
	}
	d.onDemand.uses.sortByUse(files)
	for _, file := range files {
		if excessBytes <= 0 {
			break
		} else if isPinned[file.sha] {
			continue
		}
		ids, err := d.listReplicatedReferences(file.sha, isReplicated)
		for _, id := range ids {
			err = errors.Join(err, d.markReference(file.sha, id))
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if len(ids) > 0 {
			victims, excessBytes = append(victims, file.sha), excessBytes-file.fileBytes
		}
	}
	return victims, nil
}

// listReplicatedReferences returns the documents that refer to the blob, or none unless all of them are replicated.
// It returns none for a retained blob or that of a pending record, which no hub may keep.
func (d *Database) listReplicatedReferences(sha [32]byte, isReplicated ReplicationCheck) (ids []string, err error) {
	err = d.read(func(r *reader) (err error) {
		if isRetained, err := r.isRetained(sha); isRetained || err != nil {
			return err
		}
		ids, err = r.listReferences(sha, math.MaxInt)
		for _, id := range ids {
			pointer, headerError := r.readHeader(id)
			// The feed of an upstream would not tell that it has discarded a document outside the subscription.
			awaitsRemoval := d.refetches.contains(id) && (pointer.IsHidden() || pointer.IsOutside(*d.subscription.Load()))
			if err = cmp.Or(err, headerError); err != nil || awaitsRemoval || IsPendingRecordID(id) || !isReplicated(id, pointer.Sequence) {
				ids = nil
				break
			}
		}
		return err
	})
	return ids, err
}

func (d *Database) markReference(sha [32]byte, id string) error {
	return d.blobIndex.updateReferences(id, func(t *transaction, c *change) error {
		for _, leaf := range c.state.Leaves() {
			if index := slices.IndexFunc(leaf.Attachments, func(a revtree.Attachment) bool { return a.SHA256 == sha }); index >= 0 {
				t.setUpstreamMarker(id, &leaf.Attachments[index])
				break
			}
		}
		return nil
	})
}

// removeVictims checks each file again while no writer can pin it, because a document may have gained it since.
func (d *Database) removeVictims(victims [][32]byte, isReplicated ReplicationCheck) (err error) {
	x := &d.blobIndex
	names := make([]string, len(victims))
	for index, sha := range victims {
		names[index] = string(sha[:])
	}
	defer x.locks.unlock(x.locks.lock(names))
	removedBytes := make(map[[32]byte]int64)
	for _, sha := range victims {
		var fileBytes int64
		isRemoved, removeError := d.blobs.Remove(sha, func() (isEvictable bool, _ error) {
			ids, err := d.listReplicatedReferences(sha, isReplicated)
			if len(ids) == 0 {
				return false, err
			}
			err = d.read(func(r *reader) (err error) {
				for _, id := range ids {
					if length, err := r.readUpstreamMarker(sha, id); length < 0 || err != nil {
						return err
					}
				}
				fileBytes, err = r.readFileBytes(sha)
				isEvictable = true
				return err
			})
			return isEvictable, err
		})
		if isRemoved {
			removedBytes[sha] = fileBytes
		} else if errors.Is(removeError, blob.ErrPinned) {
			err = cmp.Or(err, errFilesInUse)
		} else {
			err = errors.Join(err, removeError)
		}
	}
	if syncError := d.blobs.SyncRemovals(); syncError != nil {
		return errors.Join(err, syncError)
	}
	return errors.Join(err, x.commitRemovals(nil, removedBytes))
}

// TrimPartialDownloads deletes the least recently used partial files of on-demand downloads, except the
// newest and those for which isRunning is true, while the attachments exceed budgetBytes.
func (d *Database) TrimPartialDownloads(budgetBytes int64, isRunning func(sha [32]byte) bool) {
	x, holder := &d.blobIndex, leaseHolder{leaseDownload, d.WithAccess(Access{Name: onDemandOwner, ReadAll: true}).getNamespace()}
	x.mutex.Lock()
	keys := x.leases.selectKeys(x.leases.byHolder[holder], func(_ leaseKey, l lease) bool { return !l.isVerified })
	slices.SortFunc(keys, func(a, b leaseKey) int {
		return cmp.Or(x.leases.entries[a].lastUse.Compare(x.leases.entries[b].lastUse), bytes.Compare(a.sha[:], b.sha[:]))
	})
	x.mutex.Unlock()
	// Without the newest, an attachment that is larger than the budget could never be resumed.
	for _, key := range keys[:max(0, len(keys)-1)] {
		if int64(d.AttachmentBytes()) > budgetBytes && !isRunning(key.sha) {
			x.releaseLeases(func(*leaseTable) []leaseKey { return []leaseKey{key} })
		}
	}
}

// HasDiscarded reports whether this node has discarded a state of id, which its clients must then not count as uploaded.
func (d *Database) HasDiscarded(id string) bool { return len(d.refetches.find(id).discarded) > 0 }

// measureSpareBytes returns the free space beyond one and a half reserves, which may be negative.
func (s *Store) measureSpareBytes() int64 {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64)) - int64(min(s.tuning.reserveDiskBytes, usage.TotalBytes/4)/2*3)
}
