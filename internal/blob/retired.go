package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/integrity"
)

// The retired directory has a reference file, named UNIXTIME-STORE-OBJECTID, for each object that may be garbage.
const retiredDirectory = "retired"

// ObjectConcurrency bounds the parallel requests of one migration or collection.
const ObjectConcurrency = 16

func (b *Bucket) getRetiredPath(name string) string {
	return b.directory.FS.PathJoin(b.directory.Path, retiredDirectory, name)
}

func (s *Store) buildRetiredPath(reference *Reference) (string, error) {
	name := fmt.Sprintf("%d-%s-%x", time.Now().Unix(), s.fs.PathBase(s.directory), reference.ID)
	return s.bucket.getRetiredPath(name), s.fs.MkdirAll(s.bucket.getRetiredPath(""), 0o700)
}

func (s *Store) writeRetired(reference *Reference) (path string, err error) {
	if path, err = s.buildRetiredPath(reference); err != nil {
		return "", err
	}
	file, err := s.fs.Create(path, writeCategory)
	if err != nil {
		return "", err
	}
	if err := writeReference(file, reference); err != nil {
		return "", err
	}
	return path, s.syncDirectory(s.fs.PathDir(path))
}

// retireReplaced precedes the replacement of a blob's file, and requires the shard's mutex.
func (s *Store) retireReplaced(sha [32]byte) error {
	if s.bucket == nil {
		return nil
	}
	reference, err := s.FindReference(sha)
	if reference != nil {
		_, err = s.writeRetired(reference)
	}
	return err
}

// removeFile retires a reference file and removes any other. It requires the shard's mutex.
func (s *Store) removeFile(path string, sha [32]byte) error {
	if s.bucket != nil {
		if reference, err := s.loadBlobReference(path, sha); err != nil {
			return err
		} else if reference != nil {
			retiredPath, err := s.buildRetiredPath(reference)
			if err != nil {
				return err
			}
			return s.fs.Rename(path, retiredPath)
		}
	}
	return ignoreNotExist(s.fs.Remove(path))
}

// RemoveAll removes the directory of s and retires its objects, pinned or not.
func (s *Store) RemoveAll() error {
	if s.bucket != nil {
		if err := s.List(func(sha [32]byte, _ int64) error {
			s.shards[sha[0]].mutex.Lock()
			defer s.shards[sha[0]].mutex.Unlock()
			return s.removeFiles(sha)
		}); err != nil {
			return err
		}
	}
	return s.fs.RemoveAll(s.directory)
}

// A RetiredObject is one that no Store will refer to again.
type RetiredObject struct {
	path      string
	reference *Reference
}

// ListRetired returns the objects that were retired at least minAge ago, and before RecordBackup's time or their Store's in
// peerCoverageTimes. Any other removal may exist only on this disk, which may be a clone. No backup may be running,
// because one that has seen a reference has no hold for it until it ends.
func (b *Bucket) ListRetired(minAge time.Duration, peerCoverageTimes map[*Store]time.Time) (retired []RetiredObject, err error) {
	names, err := b.directory.FS.List(b.getRetiredPath(""))
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	uncoveredCount, backupTime := 0, b.getIdentity().BackupTime
	if backupTime.After(time.Now()) { // The clock was set back.
		backupTime = time.Time{}
	}
	for _, name := range names {
		timeText, rest, _ := strings.Cut(name, "-")
		storeName, _, _ := strings.Cut(rest, "-")
		seconds, err := strconv.ParseInt(timeText, 10, 64)
		if err != nil || minAge > 0 && time.Since(time.Unix(seconds, 0)) < minAge {
			continue
		}
		object := RetiredObject{path: b.getRetiredPath(name)}
		if object.reference, err = loadReference(b.directory.FS, object.path); err != nil {
			return nil, err
		} else if object.reference == nil {
			continue // The file is being written, or names nothing.
		}
		b.mutex.Lock()
		s, uploader := b.stores[storeName], b.identity.Uploader
		b.mutex.Unlock()
		isGarbage := object.reference.Uploader == uploader
		if !isGarbage {
			err = ignoreNotExist(b.directory.FS.Remove(object.path))
		} else if s != nil { // Otherwise its database was deleted before this process started.
			isGarbage, err = s.confirmRetired(object)
		}
		if err != nil {
			return nil, err
		} else if isGarbage && seconds >= max(backupTime.Unix(), peerCoverageTimes[s].Unix()) {
			uncoveredCount++
		} else if isGarbage {
			retired = append(retired, object)
		}
	}
	b.uncoveredCount.Store(int64(uncoveredCount))
	return retired, nil
}

// GetUncoveredCount returns the number of objects that the latest ListRetired has omitted only for lack of a peer or a backup.
func (b *Bucket) GetUncoveredCount() int { return int(b.uncoveredCount.Load()) }

// confirmRetired reports whether object is durably unreferenced. It removes a record that a crash has left of a current object.
func (s *Store) confirmRetired(object RetiredObject) (bool, error) {
	sha := object.reference.SHA256
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.pins.watch(sha) {
		return false, nil // An upload or a reader is running.
	}
	for _, path := range []string{s.getBlobPath(sha), s.getBlobPath(sha) + quarantineSuffix} {
		if current, err := s.loadBlobReference(path, sha); err != nil {
			return false, err
		} else if current != nil && current.ID == object.reference.ID {
			return false, ignoreNotExist(s.fs.Remove(object.path))
		}
	}
	// A completed upload has moved the file, and its object stays even if its reference is damaged.
	if _, err := s.fs.Stat(object.path); err != nil {
		return false, ignoreNotExist(err)
	}
	return true, ignoreNotExist(s.syncDirectory(s.getShardPath(sha[0])))
}

// DeleteRetired deletes those of retired that no hold lists. It deletes nothing if a hold is unreadable.
func (b *Bucket) DeleteRetired(ctx context.Context, retired []RetiredObject) error {
	if len(retired) == 0 {
		return nil
	}
	isGarbage := make(map[ObjectID]bool, len(retired))
	for _, object := range retired {
		isGarbage[object.reference.ID] = true
	}
	if err := b.visitHeldObjects(ctx, func(id ObjectID) { delete(isGarbage, id) }); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ObjectConcurrency)
	for _, object := range slices.DeleteFunc(retired, func(object RetiredObject) bool { return !isGarbage[object.reference.ID] }) {
		group.Go(func() error {
			if err := b.runRequest(func() error { return b.client.DeleteObject(ctx, object.reference.getObjectName()) }); err != nil {
				return err
			}
			return ignoreNotExist(b.directory.FS.Remove(object.path))
		})
	}
	return errors.Join(group.Wait(), integrity.SyncDirectory(b.directory.FS, b.getRetiredPath("")))
}
