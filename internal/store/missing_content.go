package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A leaf whose attachment no connected node has is stored without that content, and its reference gets a missing marker.
// No revision is written, so a node that has the content keeps it. See journal/bug-146-placeholder-revisions.md.
//
//  1. A document with a marker is in lostAttachmentSet: reports exclude it, and clients are asked for the content.
//  2. A leaf that is added under a marker has revtree.Attachment.RequiresProof, which replicates. Every node then
//     requires the content for that document, so a digest never opens the file of another document.
//  3. A marker ends when the content arrives for its document, or with the reference.

// ErrContentMissing reports an attachment that has a missing marker. Its text is part of the sync protocol.
var ErrContentMissing = fmt.Errorf("%w: %w", ErrNotDownloaded, ErrAbsentInFleet)

// An unconfirmedAbsenceError is the ErrContentMissing of a depot that the hubs have refused the content. They probably hold it.
type unconfirmedAbsenceError struct{}

func (unconfirmedAbsenceError) Error() string {
	return ErrNotDownloaded.Error() + ": this depot only forwards the document, and may not read it upstream"
}

func (unconfirmedAbsenceError) Unwrap() []error {
	return []error{ErrContentMissing, ErrAbsenceUnconfirmed}
}

// unconfirmedSuffix follows the length in the value of a missing marker that has an unconfirmedAbsenceError.
const unconfirmedSuffix = 1

// explainMissingMarker returns the ErrContentMissing of a marker. After a failed read, the absence counts as confirmed.
func (r *reader) explainMissingMarker(id string, sha [32]byte) error {
	value, _ := r.readValue(r.database.space.BuildAttachmentKey(layout.MissingMarkerPrefix, sha, id))
	if _, size := binary.Uvarint(value); size > 0 && size < len(value) {
		return unconfirmedAbsenceError{}
	}
	return ErrContentMissing
}

func (r *reader) hasMissingMarker(sha [32]byte, id string) (bool, error) {
	if !r.database.MayLackContent(id) {
		return false, nil
	}
	return r.containsKey(r.database.space.BuildAttachmentKey(layout.MissingMarkerPrefix, sha, id))
}

func (t *transaction) setMissingMarker(id string, attachment revtree.Attachment, isUnconfirmed bool) {
	d, value := t.database, binary.AppendUvarint(nil, uint64(attachment.Length))
	if isUnconfirmed {
		value = append(value, unconfirmedSuffix)
	}
	t.batch.Set(d.space.BuildAttachmentKey(layout.MissingMarkerPrefix, attachment.SHA256, id), value)
	d.noteDamagedDocument(id)
	d.refetches.lost.announceAddition()
}

func (t *transaction) endMissingMarker(id string, sha [32]byte) {
	t.batch.Delete(t.database.space.BuildAttachmentKey(layout.MissingMarkerPrefix, sha, id))
	t.endedMarkers = append(t.endedMarkers, MissingAttachment{id, sha})
}

func (d *Database) loadMissingMarkers() error {
	err := d.engine.Scan(kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, layout.MissingMarkerPrefix)), func(key, _ []byte) error {
		id := string(key[min(len(key), layout.KeyPrefixLength+len(layout.MissingMarkerPrefix)+sha256.Size):])
		d.refetches.lost.addCandidate(id)
		d.refetches.lost.addRecheck(id)
		return nil
	})
	if err == nil { // A crash may have followed the end of a marker.
		d.endMissingFindings(func(marker MissingAttachment) bool { return !d.MayLackContent(marker.ID) })
	}
	return err
}

// admitMissingContent moves the unobtainable content from a.missingBlobs to a.omittedBlobs, and sets RequiresProof in added.
func (a *leafAdmitter) admitMissingContent(added []*revtree.Leaf) {
	a.missingBlobs = slices.DeleteFunc(a.missingBlobs, func(attachment revtree.Attachment) bool {
		isUnobtainable := a.isUnobtainable(&attachment)
		if isUnobtainable && !containsBlob(a.omittedBlobs, attachment.SHA256) {
			a.omittedBlobs = append(a.omittedBlobs, attachment)
		}
		return isUnobtainable
	})
	for _, leaf := range added {
		for index := range leaf.Attachments {
			if attachment := &leaf.Attachments[index]; containsBlob(a.omittedBlobs, attachment.SHA256) {
				attachment.RequiresProof = true
			}
		}
	}
}

// admitLostStubs adds to a.omittedBlobs each AttachmentStub.Lost of edit that the document does not have yet. markLostStubs must follow.
func (a *leafAdmitter) admitLostStubs(edit *Edit) error {
	for _, stub := range edit.AttachmentStubs {
		if stub.Lost == nil {
			continue
		} else if !a.handle.isTrusted() {
			return fmt.Errorf("%w: only full access stores the stub %q without its content", ErrMissingAttachment, stub.Name)
		} else if err := document.ValidateAttachment(stub.Lost.Name, stub.Lost.ContentType, stub.Lost.Length); err != nil {
			return err
		}
		if _, isReferenced := findReference(a.change.state, stub.Lost.SHA256); !isReferenced && !containsBlob(edit.Attachments, stub.Lost.SHA256) {
			a.omittedBlobs = append(a.omittedBlobs, *stub.Lost)
		}
	}
	return nil
}

// markLostStubs does nothing after a failed edit, which has added no reference.
func (a *leafAdmitter) markLostStubs() {
	if len(a.omittedBlobs) > 0 {
		a.writeMissingMarkers(new(MergeBatch))
	}
}

func (a *leafAdmitter) isUnobtainable(attachment *revtree.Attachment) bool {
	return slices.Contains(a.unobtainable, SoughtAttachment{a.change.id, attachment.SHA256, attachment.Length})
}

func containsBlob(attachments []revtree.Attachment, sha [32]byte) bool {
	return slices.ContainsFunc(attachments, func(attachment revtree.Attachment) bool { return attachment.SHA256 == sha })
}

// writeMissingMarkers follows a successful merge.
func (a *leafAdmitter) writeMissingMarkers(batch *MergeBatch) {
	t, c, d := a.transaction, a.change, a.transaction.database
	d.onDemand.searches.markMerged(a.unobtainable)
	isUnconfirmed := batch.IsAbsenceUnconfirmed && !d.isHub()
	raisesAlarm := d.isHub() || !batch.FromUpstream && !isUnconfirmed
	for _, attachment := range a.omittedBlobs {
		if _, isReferenced := findReference(c.state, attachment.SHA256); !isReferenced {
			continue
		}
		t.setMissingMarker(c.id, attachment, isUnconfirmed)
		if raisesAlarm && !strings.HasPrefix(d.name, "_") { // A system database with attachments only relays them.
			d.recordMissingFinding(AttachmentRequest{ID: c.id, Attachment: attachment})
		}
	}
}

// DescribeMissingContent formats a result of ListMissingContent.
func DescribeMissingContent(missing AttachmentRequest) string {
	return fmt.Sprintf("attachment %.200q of document %q is missing on every connected node; the edit is stored without its content", missing.Attachment.Name, missing.ID)
}

// findReference returns an attachment of state that has sha, and prefers one without RequiresProof.
func findReference(state *revtree.State, sha [32]byte) (reference revtree.Attachment, isReferenced bool) {
	for _, leaf := range state.Leaves() {
		for _, attachment := range leaf.Attachments {
			if attachment.SHA256 == sha {
				if reference, isReferenced = attachment, true; !attachment.RequiresProof {
					return reference, true
				}
			}
		}
	}
	return reference, isReferenced
}

// checkMissingMarker returns ErrContentMissing if id has a marker for sha, and ErrNotFound if it has lost the reference.
// It returns ErrNotDownloaded for content that is left upstream, which a read without the lock of id may have missed.
func (d *Database) checkMissingMarker(id string, sha [32]byte) error {
	return d.readLocked(id, func(r *reader, pointer *layout.Header) error {
		if !pointer.IsHeld() {
			return ErrNotFound
		}
		state, err := r.loadState(id, pointer)
		if err != nil {
			return err
		} else if _, isReferenced := findReference(state, sha); !isReferenced {
			return ErrNotFound
		}
		isMissing, err := r.hasMissingMarker(sha, id)
		if isMissing {
			return r.explainMissingMarker(id, sha)
		}
		length, markerError := r.readUpstreamMarker(sha, id)
		if length >= 0 && d.blobs.IsAbsent(sha) {
			return ErrNotDownloaded
		}
		return errors.Join(err, markerError)
	})
}

// markMissingContent follows the answer of an upstream that no connected node has content which id has left to it.
func (d *Database) markMissingContent(id string, sha [32]byte) error {
	return d.blobIndex.updateReferences(id, func(t *transaction, c *change) error {
		if attachment, isReferenced := findReference(c.state, sha); isReferenced && d.blobs.IsAbsent(sha) {
			t.setMissingMarker(id, attachment, false)
		}
		return nil
	})
}

// clearMissingMarker requires that a node has sent the content for id.
func (d *Database) clearMissingMarker(id string, sha [32]byte) error {
	if !d.MayLackContent(id) {
		return nil
	}
	defer d.WithAccess(FullAccess).findLostAttachments(id, true) // It forgets a document that is complete.
	return d.blobIndex.updateReferences(id, func(t *transaction, c *change) error {
		return t.deleteMissingMarker(c, sha)
	})
}

// deleteMissingMarker requires that c may refer to the blob. It does nothing while the file is absent.
func (t *transaction) deleteMissingMarker(c *change, sha [32]byte) error {
	d := t.database
	isMissing, err := t.reader.hasMissingMarker(sha, c.id)
	if isMissing && !d.blobs.IsAbsent(sha) {
		t.endMissingMarker(c.id, sha)
		c.isModified = c.isModified || c.blobs.previous[sha] > 0 && d.withholdsIncompleteDocuments()
		d.refetches.lost.announceAddition() // The document may be complete now.
	}
	return err
}

func (d *Database) withholdsIncompleteDocuments() bool {
	return d.engine.store.options.Profile != ProfileTablet
}

// IsWithheldFromReplicators reports whether a server lacks content of id, which would end the pull of a
// stock replicator. The document gets a new sequence when that changes. The caller may hold its lock.
func (d *Database) IsWithheldFromReplicators(id string, state *revtree.State) bool {
	if d.MayLackContent(id) && d.withholdsIncompleteDocuments() {
		for sha := range state.CountBlobs() {
			if d.IsContentMissing(id, sha) {
				return true
			}
		}
	}
	return false
}

// IsContentMissing takes no lock. It is false after a failed read, so that the caller tries to open the content.
func (d *Database) IsContentMissing(id string, sha [32]byte) (isMissing bool) {
	_ = d.read(func(r *reader) (err error) {
		isMissing, err = r.hasMissingMarker(sha, id)
		return err
	})
	return isMissing
}

// MayLackContent is false for a document without a missing marker or known damage. It does no I/O.
func (d *Database) MayLackContent(id string) bool { return d.refetches.lost.getReportCount(id) > 0 }

// ListMissingContent returns the attachments that have a missing marker.
func (d *Database) ListMissingContent() (missing []AttachmentRequest, err error) {
	handle := d.WithAccess(FullAccess).WithHidden()
	if len(d.ListDamagedDocuments(1)) == 0 {
		return nil, nil
	}
	err = d.scanAttachmentKeys(layout.MissingMarkerPrefix, func(sha [32]byte, id string, _ int64) error {
		err := handle.View(id, func(stored *Document) error {
			if attachment, isReferenced := findReference(stored.State, sha); isReferenced {
				attachment.Name, attachment.ContentType = strings.Clone(attachment.Name), ""
				missing = append(missing, AttachmentRequest{ID: id, Attachment: attachment})
			}
			return nil
		})
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorruption) {
			return nil
		}
		return err
	})
	return missing, err
}

// ListLostContent omits from ListMissingContent what a depot only forwards.
func (d *Database) ListLostContent() ([]AttachmentRequest, error) {
	missing, err := d.ListMissingContent()
	if err == nil && missing != nil {
		err = d.read(func(r *reader) error {
			missing = slices.DeleteFunc(missing, func(request AttachmentRequest) bool {
				return errors.Is(r.explainMissingMarker(request.ID, request.Attachment.SHA256), ErrAbsenceUnconfirmed)
			})
			return nil
		})
	}
	return missing, err
}

// WatchMissingContent returns a latch that is set when RecoverMissingContent may have more to do.
func (d *Database) WatchMissingContent() *notify.Latch {
	_, changed := d.refetches.lost.watchCandidates()
	return changed
}

// RecoverMissingContent requests each attachment with a missing marker from the upstreams or peers. It returns an error while one remains.
func (d *Database) RecoverMissingContent(ctx context.Context) error {
	ids, _ := d.refetches.lost.watchCandidates()
	for _, id := range ids {
		d.WithAccess(FullAccess).findLostAttachments(id, true) // It forgets a document that has lost the attachment.
	}
	rechecks := d.refetches.lost.copyRechecks()
	missing, err := d.ListMissingContent()
	if err != nil {
		return err
	}
	for _, request := range missing {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		request.StopsAtVerdict = true
		failure := d.downloadMissingContent(ctx, d.newRelayHandle(request.ID), request)
		if err = cmp.Or(err, failure); failure != nil && !errors.Is(failure, ErrAbsentInFleet) && !errors.Is(failure, ErrAbsentOnServer) {
			d.refetches.lost.addRecheck(request.ID)
		}
	}
	d.refetches.lost.removeRechecks(rechecks)
	return cmp.Or(err, d.recoverWithheldContent(ctx))
}

// RequestMissingContentFromAll also asks the upstreams that follow one with a missing marker. It reports whether any content
// was missing. Its downloads have their own owner, so that no sync or read waits for an unreachable upstream.
func (d *Database) RequestMissingContentFromAll(ctx context.Context) (wasMissing bool) {
	missing, err := d.ListMissingContent()
	for _, request := range missing {
		if ctx.Err() == nil {
			_ = d.downloadMissingContent(ctx, d.WithAccess(Access{Name: "\x00rechecked " + request.ID}), request) // The marker stays.
		}
	}
	return len(missing) > 0 || err != nil
}

// NoteServerChange takes each document in the feed of a server, which lists it again once missing content has arrived there.
func (d *Database) NoteServerChange(id string, isUpstream bool) {
	if d.MayLackContent(id) {
		if isUpstream {
			d.refetches.lost.addRecheck(id)
		}
		d.refetches.lost.announceAddition()
	}
}

// ListUncheckedContent returns those of ListMissingContent that no upstream is known to still lack. Without includesUnpinned, only pinned ones.
func (d *Database) ListUncheckedContent(includesUnpinned bool) ([]AttachmentRequest, error) {
	rechecks, isPinned := d.refetches.lost.copyRechecks(), map[MissingAttachment]bool{}
	if len(rechecks) == 0 {
		return nil, nil
	}
	missing, err := d.ListMissingContent()
	if err == nil && !includesUnpinned {
		err = d.visitPinnedBlobs(func(sha [32]byte, id string) { isPinned[MissingAttachment{id, sha}] = true })
	}
	return slices.DeleteFunc(missing, func(request AttachmentRequest) bool {
		return rechecks[request.ID] == 0 || !includesUnpinned && !isPinned[MissingAttachment{request.ID, request.Attachment.SHA256}]
	}), err
}

// downloadMissingContent requires a server to send the content even if another document has the file, unless id is known to have had it.
func (d *Database) downloadMissingContent(ctx context.Context, downloader *Handle, request AttachmentRequest) error {
	if request.Attachment.RequiresProof || d.blobs.IsAbsent(request.Attachment.SHA256) {
		if err := downloader.downloadFromSource(ctx, request); err != nil {
			return err
		}
		defer downloader.ReleaseDownload(request.ID, request.Attachment)
	}
	return d.clearMissingMarker(request.ID, request.Attachment.SHA256)
}

// fetchMissingContent is FetchAttachment after ErrContentMissing. A hub does not ask its peers here, because two hubs would wait for each other.
func (h *Handle) fetchMissingContent(ctx context.Context, id string, sha [32]byte) (*blob.Reader, error) {
	d := h.database
	request, isReferenced := AttachmentRequest{ID: id}, false
	if err := h.View(id, func(stored *Document) error {
		request.Attachment, isReferenced = findReference(stored.State, sha)
		return nil
	}); err != nil {
		return nil, err
	}
	if err := d.reinstateRetainedObject(id, sha); err != nil {
		return nil, err
	}
	if isReferenced && !d.isHub() {
		// Any other failure leaves the marker, which OpenAttachment reports.
		if err := d.downloadMissingContent(ctx, d.newRelayHandle(id), request); err != nil && ctx.Err() != nil {
			return nil, err
		}
	}
	content, err := h.OpenAttachment(id, sha)
	return d.watchDamage(sha, content, err)
}
