package blob

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// Remove removes the blob and its quarantined copy if isGarbage returns true. The blob is not
// pinned while isGarbage runs. A pinned blob gives ErrPinned, and Ledger.NotifyUnpinned follows.
// A power loss can undo the removal until SyncRemovals.
func (s *Store) Remove(sha [32]byte, isGarbage func() (bool, error)) (isRemoved bool, err error) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.pins.watch(sha) {
		return false, ErrPinned
	}
	if isRemoved, err = isGarbage(); err != nil || !isRemoved {
		return false, err
	}
	defer shard.hasUnsyncedRemoval.Store(true)
	if err := s.removeFiles(sha); err != nil {
		return false, fmt.Errorf("remove blob %x: %w", sha, err)
	}
	return true, nil
}

func (s *Store) removeFiles(sha [32]byte) error {
	return errors.Join(s.removeFile(s.getBlobPath(sha), sha), s.removeFile(s.getBlobPath(sha)+quarantineSuffix, sha))
}

// IsAbsent reports whether the blob certainly has no file. It takes no lock.
func (s *Store) IsAbsent(sha [32]byte) bool {
	_, err := s.fs.Stat(s.getBlobPath(sha))
	return errors.Is(err, fs.ErrNotExist)
}

// SyncRemovals makes every earlier Remove durable. Calls must not overlap.
func (s *Store) SyncRemovals() error {
	for index := range s.shards {
		if shard := &s.shards[index]; shard.hasUnsyncedRemoval.Swap(false) {
			if err := ignoreNotExist(s.syncDirectory(s.getShardPath(byte(index)))); err != nil {
				return err
			}
		}
	}
	return nil
}

// List calls visit with the digest and the file size of every blob, quarantined ones included, in ascending order.
func (s *Store) List(visit func(sha [32]byte, fileBytes int64) error) error {
	for index := range s.shards {
		directory := s.getShardPath(byte(index))
		names, err := s.listDirectory(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			digest, err := hex.DecodeString(strings.TrimSuffix(name, quarantineSuffix))
			if err != nil || len(digest) != 32 {
				continue
			}
			info, err := s.fs.Stat(s.fs.PathJoin(directory, name))
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return err
			}
			if err := visit([32]byte(digest), info.Size()); err != nil {
				return err
			}
		}
	}
	return nil
}

// listDirectory returns sorted names; a missing directory is empty.
func (s *Store) listDirectory(path string) ([]string, error) {
	names, err := s.fs.List(path)
	slices.Sort(names)
	return names, ignoreNotExist(err)
}
