package blob

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
)

// partialLifetime is how long Collect keeps a partial upload that makes no progress.
const partialLifetime = 7 * 24 * time.Hour

// Collect removes unreferenced blobs, abandoned temporary files and expired
// partial uploads, and returns the number of bytes freed.
//
// listReferenced must report every blob referenced by one snapshot of the
// database, taken after the call began, and must return only once that snapshot
// is durable. A reference added later is safe if it was pinned or copied from an
// existing reference.
func (s *Store) Collect(ctx context.Context, listReferenced func(add func([32]byte)) error) (freedBytes int64, err error) {
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	s.setProtection(true)
	defer s.setProtection(false)

	// Pins protect every blob that is published after this listing.
	candidates := map[[32]byte]bool{}
	if err := s.visitFiles(func(sha [32]byte, _ bool) error { candidates[sha] = true; return ctx.Err() }); err != nil {
		return 0, fmt.Errorf("collect blobs: %w", err)
	}
	if len(candidates) > 0 {
		if err := listReferenced(func(sha [32]byte) { delete(candidates, sha) }); err != nil {
			return 0, fmt.Errorf("collect blobs: %w", err)
		}
	}
	for sha := range candidates {
		if err := ctx.Err(); err != nil {
			return freedBytes, err
		}
		size, err := s.removeUnprotected(sha)
		if freedBytes += size; err != nil {
			return freedBytes, fmt.Errorf("collect blob %x: %w", sha, err)
		}
	}
	size, err := s.removeAbandonedUploads()
	if err != nil {
		return freedBytes + size, fmt.Errorf("collect partial uploads: %w", err)
	}
	return freedBytes + size, nil
}

func (s *Store) setProtection(isEnabled bool) {
	for index := range s.shards {
		shard := &s.shards[index]
		shard.mutex.Lock()
		shard.protected = nil
		if isEnabled {
			shard.protected = map[[32]byte]bool{}
			for sha := range shard.pins {
				shard.protected[sha] = true
			}
		}
		shard.mutex.Unlock()
	}
}

func (s *Store) removeUnprotected(sha [32]byte) (int64, error) {
	shard := &s.shards[sha[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.protected[sha] {
		return 0, nil
	}
	size, err := s.removeIfOlder(s.getBlobPath(sha), 0)
	quarantinedSize, quarantinedErr := s.removeIfOlder(s.getBlobPath(sha)+quarantineSuffix, 0)
	return size + quarantinedSize, errors.Join(err, quarantinedErr)
}

func (s *Store) removeAbandonedUploads() (freedBytes int64, err error) {
	directory := s.fs.PathJoin(s.directory, incomingDirectory)
	names, err := s.listDirectory(directory)
	if err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		if s.openUploads[name] {
			continue
		}
		var minimumAge time.Duration
		if strings.HasSuffix(name, partialSuffix) {
			minimumAge = partialLifetime
		}
		size, err := s.removeIfOlder(s.fs.PathJoin(directory, name), minimumAge)
		if freedBytes += size; err != nil {
			return freedBytes, err
		}
	}
	return freedBytes, nil
}

// removeIfOlder removes path, if it exists and minimumAge is zero or has passed, and returns its size.
func (s *Store) removeIfOlder(path string, minimumAge time.Duration) (int64, error) {
	info, err := s.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil || (minimumAge > 0 && time.Since(info.ModTime()) < minimumAge) {
		return 0, err
	}
	if err := s.fs.Remove(path); err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// List calls visit with the digest of every stored blob, in ascending order.
func (s *Store) List(visit func(sha [32]byte) error) error {
	return s.visitFiles(func(sha [32]byte, isQuarantined bool) error {
		if isQuarantined {
			return nil
		}
		return visit(sha)
	})
}

func (s *Store) visitFiles(visit func(sha [32]byte, isQuarantined bool) error) error {
	shardNames, err := s.listDirectory(s.directory)
	if err != nil {
		return err
	}
	for _, shardName := range shardNames {
		if len(shardName) != 2 {
			continue
		}
		names, err := s.listDirectory(s.fs.PathJoin(s.directory, shardName))
		if err != nil {
			return err
		}
		for _, name := range names {
			digestText, isQuarantined := strings.CutSuffix(name, quarantineSuffix)
			digest, err := hex.DecodeString(digestText)
			if err != nil || len(digest) != 32 {
				continue
			}
			if err := visit([32]byte(digest), isQuarantined); err != nil {
				return err
			}
		}
	}
	return nil
}

// listDirectory returns sorted names; a missing directory is empty.
func (s *Store) listDirectory(path string) ([]string, error) {
	names, err := s.fs.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}
