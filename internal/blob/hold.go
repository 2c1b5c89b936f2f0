package blob

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A hold is an object under holdPrefix that keeps other objects from deletion. It is a SHA-256 of the rest, and ObjectIDs.
const holdPrefix = "holds/"

// ErrHoldNotFound reports a hold that the bucket does not have.
var ErrHoldNotFound = errors.New("hold not found")

// ErrUnlisted reports a server whose listings omit an object that it stores, so that no hold can be relied on.
var ErrUnlisted = fmt.Errorf(`%w: it does not list its objects; check that the prefix has no "\" and no empty, "." or ".." segment`, ErrUnavailable)

// PutHold keeps the objects with ids until ReleaseHold.
func (b *Bucket) PutHold(ctx context.Context, name string, ids []ObjectID) error {
	content := make([]byte, sha256.Size, sha256.Size+len(ids)*len(ObjectID{}))
	for _, id := range ids {
		content = append(content, id[:]...)
	}
	digest := sha256.Sum256(content[sha256.Size:])
	copy(content, digest[:])
	if err := b.putVerified(ctx, holdPrefix+name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))); err != nil {
		return err
	}
	return b.checkListed(ctx, holdPrefix, holdPrefix+name)
}

// checkListed returns ErrUnlisted unless the listing of prefix has name, which is stored.
func (b *Bucket) checkListed(ctx context.Context, prefix, name string) error {
	var names []string
	err := b.runRequest(func() (err error) {
		names, err = b.client.ListObjects(ctx, prefix)
		return err
	})
	if err == nil && !slices.Contains(names, name) {
		return ErrUnlisted
	}
	return err
}

// ListHolds returns the sorted names of the holds of all directories that share the prefix.
func (b *Bucket) ListHolds(ctx context.Context) (names []string, err error) {
	err = b.runRequest(func() (err error) {
		names, err = b.client.ListObjects(ctx, holdPrefix)
		return err
	})
	for index := range names {
		names[index] = strings.TrimPrefix(names[index], holdPrefix)
	}
	slices.Sort(names)
	return names, err
}

// ReleaseHold lets the uploaders of the hold's objects delete those that they have retired.
func (b *Bucket) ReleaseHold(ctx context.Context, name string) error {
	if names, err := b.ListHolds(ctx); err != nil {
		return err
	} else if !slices.Contains(names, name) {
		return fmt.Errorf("%w: %.100q", ErrHoldNotFound, name)
	}
	return b.runRequest(func() error { return b.client.DeleteObject(ctx, holdPrefix+name) })
}

// visitHeldObjects fails unless it has visited every id of every hold. It must follow ConfirmIdentity.
func (b *Bucket) visitHeldObjects(ctx context.Context, visit func(ObjectID)) error {
	if err := b.checkListed(ctx, tokenPrefix, b.getTokenName()); err != nil {
		return err
	}
	names, err := b.ListHolds(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := b.runRequest(func() error { return b.readHold(ctx, name, visit) }); err != nil {
			return fmt.Errorf("read hold %q: %w", name, err)
		}
	}
	return nil
}

func (b *Bucket) readHold(ctx context.Context, name string, visit func(ObjectID)) error {
	body, err := b.client.GetObject(ctx, holdPrefix+name, 0)
	if err != nil {
		return err
	}
	defer body.Close()
	var expected [sha256.Size]byte
	var id ObjectID
	hash := sha256.New()
	_, err = io.ReadFull(body, expected[:])
	for source := bufio.NewReader(io.TeeReader(body, hash)); err == nil; {
		if _, err = io.ReadFull(source, id[:]); err == nil {
			visit(id)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if actual := [sha256.Size]byte(hash.Sum(nil)); actual != expected {
		return fmt.Errorf("%w: its SHA-256 is %x, expected %x", ErrCorruption, actual, expected)
	}
	return nil
}

// IsHoldPending tells whether HoldInheritedObjects has yet to succeed for this uploader id.
func (b *Bucket) IsHoldPending() bool { return !b.getIdentity().HasHold }

// HoldInheritedObjects puts the objects that other uploaders could delete into a hold.
func (b *Bucket) HoldInheritedObjects(ctx context.Context, stores []*Store) error {
	if _, err := b.putInheritedHold(ctx, stores); err != nil {
		return err
	}
	return b.updateIdentity(func(id *identity) { id.HasHold = true })
}

// HoldRestoredObjects is HoldInheritedObjects, but leaves the hold pending, because the node may run with another bucket
// or prefix than the restore. It returns ErrNotFound, after writing the hold, if the one object that it tests is absent.
func (b *Bucket) HoldRestoredObjects(ctx context.Context, stores []*Store) error {
	sample, err := b.putInheritedHold(ctx, stores)
	if sample == nil || err != nil {
		return err
	}
	return b.runRequest(func() error {
		body, err := b.client.GetObject(ctx, sample.getObjectName(), 0)
		if err == nil {
			_ = body.Close()
		}
		return err
	})
}

// putInheritedHold returns one of the held objects, or nil if there is none.
func (b *Bucket) putInheritedHold(ctx context.Context, stores []*Store) (sample *Reference, _ error) {
	current := b.getIdentity()
	var ids []ObjectID
	for _, s := range stores {
		if err := s.List(func(sha [32]byte, fileBytes int64) error {
			if fileBytes != int64(referenceFileBytes) {
				return ctx.Err()
			}
			for _, path := range []string{s.getBlobPath(sha), s.getBlobPath(sha) + quarantineSuffix} {
				if reference, err := s.loadBlobReference(path, sha); err != nil {
					return err
				} else if reference != nil && reference.Uploader != current.Uploader {
					ids, sample = append(ids, reference.ID), reference
				}
			}
			return ctx.Err()
		}); err != nil {
			return nil, err
		}
	}
	if sample == nil {
		return nil, nil
	}
	return sample, b.PutHold(ctx, "node-"+b.GetUploader(), ids)
}
