package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// viewBatchCount bounds the documents that ViewMany reads from one snapshot.
const viewBatchCount = 64

// A Document is a durable state. It is valid only during the callback that receives it, and must
// not be modified. For a wide document, the callback holds the document's lock: it must not
// write or view that document, and should not block.
type Document struct {
	ID       string
	Sequence uint64
	State    *revtree.State

	database *Database
	// A wide document has a reader or, if Retain returned it, a snapshot.
	reader   *reader
	snapshot *bodySnapshot
}

// LoadLeaf returns leaf with its Body.
func (d *Document) LoadLeaf(leaf *revtree.Leaf) (*revtree.Leaf, error) {
	if leaf == nil || leaf.Body != nil {
		return leaf, nil
	}
	loaded := *leaf
	var err error
	if loaded.Body, err = d.loadBody(leaf); err != nil {
		return nil, err
	}
	return &loaded, nil
}

func (d *Document) loadBody(leaf *revtree.Leaf) ([]byte, error) {
	if d.snapshot != nil {
		return d.snapshot.loadBody(d.ID, leaf)
	}
	body, err := d.reader.loadBody(d.ID, leaf)
	return body, d.reader.database.noteReadError(d.ID, err)
}

// readLocked runs use on the current, durable header of id, under the document's lock.
func (d *Database) readLocked(id string, use func(*reader, *layout.Header) error) error {
	keys := d.locks.lock([]string{id})
	defer d.locks.unlock(keys)
	return d.read(func(r *reader) error {
		h, err := r.readHeader(id)
		if err == nil {
			err = d.waitForSequence(h.Sequence)
		}
		if err != nil {
			return err
		}
		return use(r, &h)
	})
}

// readLoadable runs use on a durable header of id, for loadState. Only a wide document is locked, so the others wait for no merge.
func (r *reader) readLoadable(id string, use func(*reader, *layout.Header) error) error {
	h, err := r.readHeader(id)
	if err != nil {
		return err
	} else if h.Flags&layout.FlagWide != 0 {
		return r.database.readLocked(id, use)
	} else if err := r.database.waitForSequence(h.Sequence); err != nil {
		return err
	}
	return use(r, &h)
}

// View calls visit with the document id, or returns ErrNotFound. A deleted document is found.
func (h *Handle) View(id string, visit func(*Document) error) error {
	return h.viewOne(id, viewAll, visit)
}

// A viewScope tells which parts of a document a visit uses.
type viewScope uint8

const (
	viewAll viewScope = iota
	// viewRevisions neither fills the documentCache nor protects blobs.
	viewRevisions
	viewWinner
)

func (h *Handle) viewOne(id string, scope viewScope, visit func(*Document) error) error {
	return h.viewMany([]string{id}, scope, func(_ int, d *Document) error {
		if d == nil {
			return ErrNotFound
		}
		return visit(d)
	})
}

// ViewMany calls visit for each id in order, with nil for a missing document, until visit fails.
func (h *Handle) ViewMany(ids []string, visit func(index int, d *Document) error) error {
	return h.viewMany(ids, viewAll, visit)
}

func (h *Handle) viewMany(ids []string, scope viewScope, visit func(index int, d *Document) error) error {
	for start := 0; start < len(ids); {
		// No iterator is open during visit, which may block on a slow client.
		documents, releases, err := h.readProtectedDocuments(ids[start:min(len(ids), start+viewBatchCount)], scope == viewRevisions)
		if err != nil {
			return err
		}
		if err := h.visitDocuments(start, scope, documents, releases, visit); err != nil {
			return err
		}
		start += len(documents)
	}
	return h.database.closed.Err()
}

func (h *Handle) visitDocuments(start int, scope viewScope, documents []Document, releases []func(), visit func(index int, d *Document) error) (err error) {
	defer releaseAll(releases)
	for offset := 0; offset < len(documents) && err == nil; offset++ {
		switch d := &documents[offset]; {
		case d.Sequence == 0:
			err = visit(start+offset, nil)
		case d.State == nil:
			err = h.viewWide(d.ID, scope, func(d *Document) error { return visit(start+offset, d) })
		default:
			err = visit(start+offset, d)
		}
	}
	return err
}

// readDocuments reads a prefix of ids that fits the batch size. A missing document has no
// Sequence, and a wide one has no State.
func (h *Handle) readDocuments(ids []string, needsOnlyRevisions bool) ([]Document, error) {
	d := h.database
	documents := make([]Document, 0, len(ids))
	var seenSequence uint64
	err := d.read(func(r *reader) error {
		// Only single reads fill the cache. Bulk reads would only evict.
		r.fillsCache = len(ids) == 1 && !needsOnlyRevisions
		for _, id := range ids {
			if r.loadedBytes >= d.engine.store.tuning.maxBatchBytes {
				break
			}
			pointer, err := r.readCachedHeader(id)
			if err == nil {
				err = h.checkStaleRead(id, &pointer)
			}
			if err != nil {
				return err
			}
			seenSequence = max(seenSequence, pointer.Sequence)
			document := Document{ID: id, database: d}
			if h.canRead(&pointer) {
				document.Sequence = pointer.Sequence
				if pointer.Flags&layout.FlagWide == 0 {
					if document.State, err = r.loadState(id, &pointer); err != nil {
						return d.noteReadError(id, err)
					}
				}
			}
			documents = append(documents, document)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return documents, d.waitForSequence(seenSequence)
}

func (h *Handle) viewWide(id string, scope viewScope, visit func(*Document) error) error {
	return h.database.readLocked(id, func(r *reader, pointer *layout.Header) error {
		if !h.canRead(pointer) {
			return visit(nil)
		}
		d := &Document{ID: id, Sequence: pointer.Sequence, database: h.database, reader: r}
		if scope == viewWinner {
			d.State = r.loadWinnerState(id, pointer)
		}
		if d.State == nil {
			var err error
			if d.State, err = r.loadState(id, pointer); err != nil {
				return h.database.noteReadError(id, err)
			}
		}
		return visit(d)
	})
}

// DiffRevisions answers CouchDB's _revs_diff, with one result per request.
func (h *Handle) DiffRevisions(requests []RevisionsRequest) ([]RevisionsDiff, error) {
	diffs, requests := make([]RevisionsDiff, len(requests)), slices.Clone(requests)
	// The pointer alone answers for an absent document, and for a request that names only the winner.
	var pendingIndexes, markedIndexes []int
	var pendingIDs []string
	var encoded []byte
	err := h.database.readHeaders(len(requests), func(index int) string { return requests[index].ID },
		func(_ *reader, index int, pointer *layout.Header) error {
			request := &requests[index]
			if !h.canRead(pointer) {
				diffs[index].Missing = slices.Clone(request.Revisions)
				h.recordOffer(request, request.Revisions)
				return nil
			}
			if h.database.refetches.contains(request.ID) {
				markedIndexes = append(markedIndexes, index)
				return nil
			}
			if len(request.Revisions) == 1 {
				if encoded = revtree.AppendRevisionID(encoded[:0], request.Revisions[0]); slices.Equal(encoded, pointer.Winner) {
					return nil
				}
			}
			pendingIndexes, pendingIDs = append(pendingIndexes, index), append(pendingIDs, request.ID)
			return nil
		})
	if err != nil {
		return nil, err
	}
	for _, index := range markedIndexes {
		// A document that is known to be corrupt lacks every revision, so that the peer resends it.
		diffs[index].Missing = slices.Clone(requests[index].Revisions)
		if err := h.View(requests[index].ID, func(d *Document) (err error) {
			diffs[index], err = diffRevisions(d, &requests[index])
			return err
		}); err != nil && !errors.Is(err, ErrCorruption) && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	err = h.viewMany(pendingIDs, viewRevisions, func(pendingIndex int, d *Document) (err error) {
		index := pendingIndexes[pendingIndex]
		diffs[index], err = diffRevisions(d, &requests[index])
		h.recordOffer(&requests[index], diffs[index].Missing)
		return err
	})
	if err == nil {
		h.storeSplitOffers(requests, diffs)
	}
	return diffs, err
}

// diffRevisions reports every revision as missing if d is nil, and with an error. It gives request the spellings that d has.
func diffRevisions(d *Document, request *RevisionsRequest) (RevisionsDiff, error) {
	if d == nil {
		return RevisionsDiff{Missing: slices.Clone(request.Revisions)}, nil
	}
	request.Revisions = d.State.Respell(request.Revisions)
	revisions := request.Revisions
	var diff RevisionsDiff
	var maxGeneration uint64
	for _, revision := range revisions {
		if isKnown, err := d.knowsRevision(revision); err != nil {
			return RevisionsDiff{Missing: slices.Clone(revisions)}, err
		} else if !isKnown {
			diff.Missing = append(diff.Missing, revision)
			maxGeneration = max(maxGeneration, revision.Generation())
		}
	}
	if maxGeneration > 0 {
		for _, leaf := range d.State.Leaves() {
			if leaf.ID.Generation() < maxGeneration {
				diff.PossibleAncestors = append(diff.PossibleAncestors, leaf.ID)
			}
		}
	}
	return diff, nil
}

// ReadBodies visits the bodies of revisions in order, until visit returns false. The body is nil
// for a revision that is no longer a leaf, and for every revision of a missing document.
func (h *Handle) ReadBodies(id string, revisions []revtree.RevisionID, visit func(revtree.RevisionID, []byte) (more bool)) error {
	return h.ViewMany([]string{id}, func(_ int, d *Document) error {
		for _, revision := range revisions {
			var body []byte
			if d != nil {
				leaf, err := d.LoadLeaf(d.State.Leaf(revision))
				if err != nil {
					return err
				}
				if leaf != nil {
					body = leaf.Body
				}
			}
			if !visit(revision, body) {
				break
			}
		}
		return nil
	})
}

// OpenAttachment opens a blob that a leaf of the readable document id refers to, or returns ErrNotFound.
// It returns ErrNotDownloaded for content that is left upstream, and ErrContentMissing for content with a missing marker.
func (h *Handle) OpenAttachment(id string, sha [32]byte) (*blob.Reader, error) {
	var requiresProof bool
	err := h.View(id, func(d *Document) error {
		reference, isReferenced := findReference(d.State, sha)
		if requiresProof = reference.RequiresProof; !isReferenced {
			return ErrNotFound
		}
		return nil
	})
	if err == nil && requiresProof {
		err = h.database.checkMissingMarker(id, sha)
	}
	if err != nil {
		return nil, err
	}
	isLost := func(err error) bool { return errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrCorruption) }
	defer h.database.blobs.Protect(sha)()
	h.database.onDemand.uses.recordUse(sha)
	content, err := h.database.blobs.Open(sha)
	if isLost(err) {
		if h.database.IsContentMissing(id, sha) {
			return nil, h.database.read(func(r *reader) error { return r.explainMissingMarker(id, sha) })
		} else if length, err := h.database.findUpstreamMarker(sha, id); err != nil {
			return nil, err
		} else if length >= 0 {
			return nil, ErrNotDownloaded
		}
		content, err = h.database.blobs.Open(sha) // A download may have ended, and cleared the marker.
	}
	if !isLost(err) {
		return content, kv.ClassifyError(err)
	}
	// After a concurrent edit, the collector may have removed the blob legitimately.
	if err := h.database.checkMissingMarker(id, sha); err != nil {
		return nil, err
	}
	return nil, h.database.reportLostAttachment(id, fmt.Errorf("%w: attachment %x: %w", ErrCorruption, sha, err))
}
