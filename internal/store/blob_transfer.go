package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// maxSearchedReferences bounds the search for a readable document that has a blob. Beyond it, the peer sends the content.
const maxSearchedReferences = 16

func (h *Handle) buildDownloadKey(id string, attachment *revtree.Attachment) leaseKey {
	return leaseKey{leaseHolder{leaseDownload, h.getNamespace()}, id, attachment.SHA256, attachment.Length}
}

// mayReferToBlob reports whether h has sent the content of a blob, or may read a document that has it.
// For h, every other blob is absent: knowing a digest must neither grant the content nor show that it is stored.
func (h *Handle) mayReferToBlob(r *reader, sha [32]byte) (bool, error) {
	if h.access.ReadAll {
		return true, nil
	}
	if h.hasSentBlob(sha) {
		return true, nil
	}
	ids, err := r.listReferences(sha, maxSearchedReferences)
	for _, id := range ids {
		if isMissing, err := r.containsKey(h.database.space.BuildAttachmentKey(layout.MissingMarkerPrefix, sha, id)); err != nil {
			return false, err
		} else if isMissing {
			continue
		}
		if pointer, err := r.readHeader(id); err != nil || h.canRead(&pointer) {
			return err == nil, err
		}
	}
	return false, err
}

func (h *Handle) hasSentBlob(sha [32]byte) bool {
	x, holder := &h.database.blobIndex, leaseHolder{leaseDownload, h.getNamespace()}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return h.replay.blobs[sha] || x.leases.containsLease(sha, func(key leaseKey, l lease) bool { return key.leaseHolder == holder && l.isVerified })
}

// hasSentBlobFor is hasSentBlob for content that h has sent as that of id.
func (h *Handle) hasSentBlobFor(id string, attachment *revtree.Attachment) bool {
	x := &h.database.blobIndex
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return h.replay.blobs[attachment.SHA256] || x.leases.entries[h.buildDownloadKey(id, attachment)].isVerified
}

// mayReferToAttachment is mayReferToBlob for an attachment of id.
func (h *Handle) mayReferToAttachment(r *reader, id string, attachment *revtree.Attachment) (bool, error) {
	if attachment.RequiresProof {
		return h.hasSentBlobFor(id, attachment), nil
	}
	return h.mayReferToBlob(r, attachment.SHA256)
}

// pinMergedBlobs is pinOwnBlobs for the attachments of a leaf that a peer sent.
func (a *leafAdmitter) pinMergedBlobs(attachments []revtree.Attachment) error {
	for index, attachment := range attachments {
		isAllowed, err := a.mayReferToOwnBlob(&attachment)
		if !isAllowed && err == nil {
			isAllowed, err = a.handle.mayReferToAttachment(a.transaction.reader, a.change.id, &attachment)
		}
		if err != nil {
			return err
		} else if !isAllowed {
			a.missingBlobs = append(a.missingBlobs, attachment)
		} else if a.missingBlobs, err = a.pinOwnBlobs(a.missingBlobs, attachments[index:index+1]); err != nil {
			return err
		}
	}
	return nil
}

// mayReferToOwnBlob lets a present or former reader refer to content that the document has or has had,
// because an on-demand node edits it offline without holding that content. Any other writer may do so
// only after a failed search, so that the answer does not show whether the document has it.
func (a *leafAdmitter) mayReferToOwnBlob(attachment *revtree.Attachment) (bool, error) {
	h, c, sha := a.handle, a.change, attachment.SHA256
	if h.access.ReadAll && !attachment.RequiresProof || h.newClaimHandle(c.id).hasSentBlob(sha) {
		return true, nil
	}
	if isOwn, err := a.transaction.isOwnBlob(c, sha); !isOwn {
		return false, err
	} else if !c.previous.Exists() { // A rebuild has lost the document.
		return a.transaction.reader.wasReadableWith(sha, c.id, h.read)
	} else if a.isUnobtainable(attachment) {
		return true, nil // A missing marker would hide the content from the document's readers.
	}
	return h.hasBeenReadable(&c.previous)
}

// PrepareDownloads precedes the downloads of missing, the attachments that a Merge of id lacked, and
// discards the other partial downloads of id by h, unless another sender may still serve them. If missing
// does not fit as a whole, it returns ErrDiskFull with the name of the largest, and frees what was downloaded for id.
func (h *Handle) PrepareDownloads(id string, missing []revtree.Attachment) error {
	isMissing := make(map[leaseKey]bool, len(missing))
	for index := range missing {
		isMissing[h.buildDownloadKey(id, &missing[index])] = true
	}
	h.releaseDownloads(id, func(key leaseKey, l lease) bool {
		return !l.isVerified && !isMissing[key] && time.Since(l.lastUse).Abs() >= serveLeaseTimeout
	})
	err := h.CheckDownloadSpace(missing)
	if err != nil && !errors.Is(err, blob.ErrUnavailable) {
		// A document that cannot complete must not occupy the space that others need.
		h.ReleaseDownloads(id)
	}
	return err
}

// ErrAttachmentSpace accompanies an ErrDiskFull that concerns only the attachments of a document.
var ErrAttachmentSpace = errors.New("the attachments do not fit")

type attachmentSpaceError struct{ error }

func (e attachmentSpaceError) Unwrap() []error { return []error{e.error, ErrAttachmentSpace} }

// CheckDownloadSpace returns ErrDiskFull and ErrAttachmentSpace, with the name of the largest, unless all of attachments fit.
func (h *Handle) CheckDownloadSpace(attachments []revtree.Attachment) error {
	if len(attachments) == 0 {
		return nil
	}
	if err := h.database.engine.store.bucket.CheckAvailable(); err != nil {
		return err
	}
	partials := make([]blob.Partial, len(attachments))
	for index := range attachments {
		partials[index] = h.buildDownloadKey("", &attachments[index]).getPartial()
	}
	// Only the open downloads of h count, so a credential cannot block others by declaring lengths.
	openBytes, additionalBytes := h.database.blobs.EstimateGrowth(h.getNamespace(), partials)
	err := h.database.engine.store.checkBlobSpace(openBytes+additionalBytes, spaceForDownloadStart)
	if err = cmp.Or(err, h.database.engine.ReadOnlyCause); err == nil {
		return nil
	}
	largest := slices.MaxFunc(attachments, func(a, b revtree.Attachment) int { return cmp.Compare(a.Length, b.Length) })
	if errors.Is(err, ErrDiskFull) {
		err = attachmentSpaceError{err}
	}
	if len(attachments) > 1 {
		return fmt.Errorf("attachment %.200q of %d bytes and %d more do not fit: %w", largest.Name, largest.Length, len(attachments)-1, err)
	}
	return fmt.Errorf("attachment %.200q of %d bytes does not fit: %w", largest.Name, largest.Length, err)
}

// ResumeDownload opens the download of an attachment of id, or returns nil if h need not send it.
// The partial or complete content stays on disk, also across restarts, until a Merge by the same
// credential changes id, id is dropped, downloadLeaseTimeout passes or the disk is full.
func (h *Handle) ResumeDownload(id string, attachment revtree.Attachment) (*blob.Upload, error) {
	d, keys := h.database, []leaseKey{h.buildDownloadKey(id, &attachment)}
	var isAllowed bool
	if err := d.read(func(r *reader) (err error) {
		// A concurrent merge of id ends the lease that proves the content before its reference can be read.
		if !h.access.ReadAll {
			defer d.locks.unlock(d.locks.lock([]string{id}))
		}
		isAllowed, err = h.mayReferToAttachment(r, id, &attachment)
		return err
	}); err != nil {
		return nil, err
	}
	if isAllowed {
		if _, release, isPresent := d.blobs.Pin(attachment.SHA256); isPresent {
			defer release()
			d.blobIndex.renewLeases(keys, true)
			return nil, nil
		}
	}
	if err := h.CheckDownloadSpace([]revtree.Attachment{attachment}); err != nil {
		return nil, err
	}
	upload, err := d.blobs.ResumePartial(keys[0].getPartial())
	if err != nil {
		return nil, err
	}
	d.blobIndex.renewLeases(keys, false)
	upload.OnVerified = func() {
		// A lease that has ended meanwhile must not return, because no later Merge would end it.
		if d.blobIndex.hasLease(keys[0]) {
			d.blobIndex.renewLeases(keys, true)
		}
	}
	return upload, nil
}

func (x *blobIndex) hasLease(key leaseKey) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, exists := x.leases.entries[key]
	return exists
}

// SetAwaitedVersion follows ResumeDownload. Once the document id covers version, that download lasts serveLeaseTimeout from its last start.
func (h *Handle) SetAwaitedVersion(id string, attachment revtree.Attachment, version revtree.VersionVector) {
	x, key := &h.database.blobIndex, h.buildDownloadKey(id, &attachment)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if l, isLeased := x.leases.entries[key]; isLeased {
		l.awaitedVersion, l.isSuperseded = version, false
		x.leases.set(key, l)
	}
}

// ReleaseDownloads frees what h has downloaded for id, once no Merge is to use it.
func (h *Handle) ReleaseDownloads(id string) {
	h.releaseDownloads(id, func(leaseKey, lease) bool { return true })
}

func (h *Handle) releaseDownloads(id string, matches func(leaseKey, lease) bool) {
	if x := &h.database.blobIndex; x.leases.count.Load() > 0 {
		x.releaseLeases(func(leases *leaseTable) []leaseKey {
			return leases.selectKeys(leases.downloadsByDocument[id], func(key leaseKey, l lease) bool {
				return key.leaseHolder == leaseHolder{leaseDownload, h.getNamespace()} && matches(key, l)
			})
		})
	}
}

func (h *Handle) buildServeHolder(peer string) leaseHolder {
	return leaseHolder{leaseServe, string(layout.AppendField(nil, h.getNamespace())) + peer}
}

// ServeAttachment is OpenAttachment for a peer that fetches the attachments of one state of id. All
// of them stay available to that peer after they are superseded, until ReleaseServedAttachments or
// until serveLeaseTimeout after its last call. An upstream, whose handle is WithHidden, also gets retained content.
func (h *Handle) ServeAttachment(peer, id string, sha [32]byte) (*blob.Reader, error) {
	d := h.database
	defer d.blobs.Protect(sha)()
	if err := h.LeaseAttachment(peer, id, sha); errors.Is(err, ErrNotFound) {
		content, err := h.OpenAttachment(id, sha) // Content with RequiresProof gets no lease.
		if errors.Is(err, ErrNotFound) && h.readsHidden {
			return d.openRetainedBlob(id, sha)
		} else if errors.Is(err, ErrNotFound) {
			return h.openSuppliedContent(id, sha)
		}
		return d.watchDamage(sha, content, err)
	} else if err != nil {
		return nil, err
	}
	d.onDemand.uses.recordUse(sha)
	if content, err := d.openBlob(sha); err == nil || errors.Is(err, blob.ErrUnavailable) {
		return content, err
	}
	content, err := h.OpenAttachment(id, sha) // classifies the error, and reports corruption
	return d.watchDamage(sha, content, err)
}

// LeaseAttachment keeps what ServeAttachment keeps, without opening the content.
func (h *Handle) LeaseAttachment(peer, id string, sha [32]byte) error {
	x, key := &h.database.blobIndex, leaseKey{leaseHolder: h.buildServeHolder(peer), id: id, sha: sha}
	defer h.database.blobs.Protect(sha)()
	if keys := x.listServedState(key); len(keys) > 0 {
		x.renewLeases(keys, false)
		return nil
	}
	return h.leaseServedState(key)
}

// A peer has one lease for each document that it fetches, whose sha is the hash of the state's blobs. The leases
// of those blobs belong to buildStateHolder, so that all peers share them.

// maxServedStateCount bounds the leases of one peer.
const maxServedStateCount = 4096

func buildStateHolder(stateHash [32]byte) leaseHolder {
	return leaseHolder{leaseServe, "\x00state " + string(stateHash[:])}
}

// listServedState returns the peer's lease of a state that has the blob of key, and the leases of that state's blobs.
// It returns only the first while they need no renewal: all were renewed together, so a fetch does not visit them all.
func (x *blobIndex) listServedState(key leaseKey) []leaseKey {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := &x.leases
	for _, stateKey := range t.listServedKeys(key) {
		holder := buildStateHolder(stateKey.sha)
		blobLease, isLeased := t.entries[leaseKey{leaseHolder: holder, id: key.id, sha: key.sha}]
		switch {
		case !isLeased || time.Since(t.entries[stateKey].lastUse).Abs() >= serveLeaseTimeout:
		case time.Since(blobLease.lastUse).Abs() < leaseRenewalInterval:
			return []leaseKey{stateKey}
		default:
			return slices.AppendSeq([]leaseKey{stateKey}, maps.Keys(t.byHolder[holder]))
		}
	}
	return nil
}

// addUnsharedBlobs returns stateKeys, which are leases of one peer, and the leases of the blobs of each state that no other peer has.
func (t *leaseTable) addUnsharedBlobs(stateKeys []leaseKey) []leaseKey {
	keys := slices.Clone(stateKeys)
	for _, stateKey := range stateKeys {
		if len(t.byBlob[stateKey.sha]) == 1 {
			keys = slices.AppendSeq(keys, maps.Keys(t.byHolder[buildStateHolder(stateKey.sha)]))
		}
	}
	return keys
}

// listReplacedStates returns the peer's other leases of the document of stateKey and, beyond maxServedStateCount, the older half of its leases.
func (t *leaseTable) listReplacedStates(stateKey leaseKey) []leaseKey {
	keys := t.listServedKeys(stateKey)
	if held := t.byHolder[stateKey.leaseHolder]; len(held) > maxServedStateCount {
		others := t.selectKeys(held, func(other leaseKey, _ lease) bool { return other.id != stateKey.id })
		slices.SortFunc(others, func(a, b leaseKey) int {
			return cmp.Or(t.entries[a].lastUse.Compare(t.entries[b].lastUse), cmp.Compare(a.id, b.id))
		})
		keys = append(keys, others[:len(others)/2]...)
	}
	return slices.DeleteFunc(keys, func(other leaseKey) bool { return other == stateKey })
}

// listServedKeys returns the leases of the holder and the document of key.
func (t *leaseTable) listServedKeys(key leaseKey) []leaseKey {
	keys := t.servedByDocument[key.id]
	if held := t.byHolder[key.leaseHolder]; len(held) < len(keys) {
		keys = held
	}
	return t.selectKeys(keys, func(other leaseKey, _ lease) bool { return other.leaseHolder == key.leaseHolder && other.id == key.id })
}

// leaseServedState leases the blobs of the current or just superseded state that has key.sha, in
// place of those of any earlier state. It returns ErrNotFound unless h may read such a state.
func (h *Handle) leaseServedState(key leaseKey) error {
	x := &h.database.blobIndex
	replaceLeases := func(blobs revtree.BlobCounts) error {
		if blobs[key.sha] == 0 {
			return ErrNotFound
		}
		digests := slices.SortedFunc(maps.Keys(blobs), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
		hashed := layout.AppendField(nil, key.id)
		for _, sha := range digests {
			hashed = append(hashed, sha[:]...)
		}
		stateKey := leaseKey{leaseHolder: key.leaseHolder, id: key.id, sha: sha256.Sum256(hashed)}
		keys, holder := []leaseKey{stateKey}, buildStateHolder(stateKey.sha)
		for _, sha := range digests {
			keys = append(keys, leaseKey{leaseHolder: holder, id: key.id, sha: sha})
		}
		x.renewLeases(keys, false)
		x.releaseLeases(func(leases *leaseTable) []leaseKey {
			return leases.addUnsharedBlobs(leases.listReplacedStates(stateKey))
		})
		return nil
	}
	err := h.View(key.id, func(d *Document) error {
		blobs := d.State.CountBlobs()
		for _, leaf := range d.State.Leaves() {
			for _, attachment := range leaf.Attachments {
				if attachment.RequiresProof {
					delete(blobs, attachment.SHA256)
				}
			}
		}
		return replaceLeases(blobs)
	})
	if c := x.findCandidate(key.sha); errors.Is(err, ErrNotFound) && c != nil && c.id == key.id && h.read.MeetsCurrentChannels(c.channels) {
		return replaceLeases(c.blobs)
	}
	return err
}

// ReleaseServedAttachments ends what ServeAttachment keeps for peer.
func (h *Handle) ReleaseServedAttachments(peer string) {
	if x := &h.database.blobIndex; x.leases.count.Load() > 0 {
		x.releaseLeases(func(leases *leaseTable) []leaseKey {
			return leases.addUnsharedBlobs(slices.Collect(maps.Keys(leases.byHolder[h.buildServeHolder(peer)])))
		})
	}
}
