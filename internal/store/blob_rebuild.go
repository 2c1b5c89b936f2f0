package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/repair"
)

// The phases of rebuilding a blobIndex. A directory of format 1 and a repaired one have completed none.
const (
	phaseReferences = 1 + iota
	phaseFiles
)

// rebuild runs the phases after completedPhase, while the database stays online. Without freesFiles,
// it counts the files but does not complete phaseFiles.
func (x *blobIndex) rebuild(ctx context.Context, completedPhase uint32, freesFiles bool) error {
	if completedPhase < phaseReferences {
		if err := x.addMissingReferences(ctx); err != nil {
			return err
		}
	}
	if err := x.deleteStaleReferences(ctx); err != nil || completedPhase >= phaseFiles {
		return err
	}
	if err := x.database.blobs.List(func(sha [32]byte, fileBytes int64) error {
		return errors.Join(x.recordFile(sha, fileBytes, nil), ctx.Err())
	}); err != nil || !freesFiles {
		return err
	}
	return x.addMissingCandidates(ctx)
}

// addMissingReferences fails if a document with attachments is unreadable, because any blob may be its.
func (x *blobIndex) addMissingReferences(ctx context.Context) error {
	d := x.database
	var loadError error
	err := d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindAttached)), func(key, _ []byte) error {
		return x.updateReferences(string(key[layout.KeyPrefixLength:]), func(t *transaction, c *change) error {
			if c.loadError != nil {
				loadError = c.loadError
			}
			for sha := range c.blobs.previous {
				key := buildReferenceKey(d.space, sha, c.id)
				if exists, err := t.reader.containsKey(key); err != nil {
					return err
				} else if !exists {
					t.batch.Set(key, nil)
				}
			}
			return ctx.Err()
		})
	})
	if err := errors.Join(err, loadError); err != nil {
		return err
	}
	return x.completePhase(phaseReferences)
}

func (x *blobIndex) completePhase(phase uint32) error {
	if x.phase.Load() >= phase {
		return nil
	}
	defer notify.Send(x.wake)
	return x.database.commitKeys(func(batch kv.Batch) { x.setPhase(batch, phase) })
}

// updateReferences runs update on the loaded document id, under its lock.
func (x *blobIndex) updateReferences(id string, update func(*transaction, *change) error) error {
	return x.database.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		t.mayUseReserve = true
		if err := t.load(t.byID[id]); err != nil {
			return err
		}
		return update(t, t.byID[id])
	})
}

// deleteStaleReferences deletes the references that corrupt states had before they were replaced.
// That reads every reference, and is needed only after damage.
func (x *blobIndex) deleteStaleReferences(ctx context.Context) error {
	d := x.database
	// The commit that requested this run may not be applied yet.
	if err := x.waitForCandidates(); err != nil {
		return err
	}
	isStale := make(map[string]bool)
	if err := d.scanPaged(kv.NewPrefixRange(d.space.AppendBlobKey(nil, layout.SectionStale, nil)), func(key, _ []byte) error {
		isStale[string(key[layout.KeyPrefixLength+1:])] = true
		return nil
	}); err != nil || len(isStale) == 0 {
		return err
	}
	prefix := d.space.AppendBlobKey(nil, layout.SectionReference, nil)
	if err := d.scanPaged(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var sha [32]byte
		id := key[len(prefix)+copy(sha[:], key[len(prefix):]):]
		if !isStale[string(id)] {
			return ctx.Err()
		}
		return x.updateReferences(string(id), func(_ *transaction, c *change) error {
			if c.loadError != nil || c.blobs.previous[sha] > 0 {
				return c.loadError
			}
			return d.commitKeys(func(batch kv.Batch) {
				batch.Delete(key)
				x.setCandidate(batch, sha, new(candidate))
			})
		})
	}); err != nil {
		return err
	}
	return d.commitKeys(func(batch kv.Batch) {
		for id := range isStale {
			batch.Delete(d.space.AppendBlobKey(nil, layout.SectionStale, []byte(id)))
		}
	})
}

// addMissingCandidates makes each counted file without a reference a candidate, also one that no longer exists.
// After a repair, a server that may have on-demand nodes retains it instead.
func (x *blobIndex) addMissingCandidates(ctx context.Context) error {
	d := x.database
	prefix := d.space.AppendBlobKey(nil, layout.SectionFile, nil)
	if err := d.scanPaged(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var sha [32]byte
		copy(sha[:], key[len(prefix):])
		isReferenced, err := x.isReferenced(sha)
		if err := errors.Join(err, ctx.Err()); err != nil || isReferenced {
			return err
		}
		isRetained := x.phase.Load() < phaseFiles && d.retainsAttachments() && !d.blobs.IsAbsent(sha)
		return d.commitKeys(func(batch kv.Batch) {
			switch {
			case x.findCandidate(sha) != nil:
			case isRetained:
				batch.Set(d.space.BuildAttachmentKey(layout.RetainedPrefix, sha, repair.UnknownRetentionID), binary.AppendUvarint(nil, uint64(time.Now().Unix())))
			default:
				x.setCandidate(batch, sha, x.newCandidate(time.Time{}))
			}
		})
	}); err != nil {
		return err
	}
	return x.completePhase(phaseFiles)
}

// sweepFiles is a mark and sweep for a disk that is too full to complete the index. It removes
// files without any write, and requires all of Store.blobCollection.
func (c *blobCollector) sweepFiles(ctx context.Context) error {
	x, d := c.index, c.index.database
	isMarked := make(map[[32]byte]bool)
	if err := d.read(func(r *reader) error {
		return r.visitAttachments(ctx, func(attachment *revtree.Attachment) { isMarked[attachment.SHA256] = true })
	}); err != nil {
		return err
	}
	// A blob that a document has gained since the scan began has a reference key, which removeBlobs finds.
	var due []dueBlob
	err := d.blobs.List(func(sha [32]byte, _ int64) error {
		if !isMarked[sha] {
			due = append(due, dueBlob{sha, x.findCandidate(sha)})
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return c.removeDueBlobs(due, d.feed.startedSequence.Load())
}

// checkReferences verifies invariant 1 of the blobIndex, once that is to hold.
func (r *reader) checkReferences(id string, state *revtree.State) error {
	for sha := range state.CountBlobs() {
		exists, err := r.containsKey(buildReferenceKey(r.database.space, sha, id))
		if err != nil {
			return err
		}
		if exists {
			continue
		}
		if isIndexed, err := r.containsKey(r.database.space.AppendBlobKey(nil, layout.SectionPhase, nil)); !isIndexed {
			return err
		}
		return fmt.Errorf("the blob index has no reference to attachment %x", sha)
	}
	return nil
}
