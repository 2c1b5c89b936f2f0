package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// CouchDB's replicator reads the source code of a filter before it starts, also for coppice/channel.
const (
	filterDesignID       = document.DesignPrefix + "coppice"
	filterDesignDocument = `{"_id":"` + filterDesignID + `","filters":{"channel":"built-in"}}` + "\n"
)

// documentReader serves documents, their attachments and their revisions.
type documentReader struct{ documentRenderer }

func (e *exchange) getReadOptions() readOptions {
	if e.query == nil {
		return readOptions{}
	}
	meta := e.getBooleanParameter("meta", false)
	return readOptions{
		revisions:        e.getBooleanParameter("revs", false),
		revisionsInfo:    e.getBooleanParameter("revs_info", meta),
		conflicts:        e.getBooleanParameter("conflicts", meta),
		deletedConflicts: e.getBooleanParameter("deleted_conflicts", meta),
		localSequence:    e.getBooleanParameter("local_seq", false),
		attachments:      e.getBooleanParameter("attachments", e.query.Has("atts_since")),
		attachmentsSince: e.getRevisionsParameter("atts_since"),
	}
}

// selectLeaf returns the leaf named by revision, or the live winner if revision is zero.
func selectLeaf(d *store.Document, revision revtree.RevisionID, latest bool) (*revtree.Leaf, error) {
	if revision.IsZero() {
		if winner := d.State.Winner(); !winner.Deleted {
			return winner, nil
		}
		return nil, errDeleted
	}
	leaves, _, err := findLeaves(d, []revtree.RevisionID{revision}, latest)
	if err != nil || len(leaves) == 0 {
		return nil, cmp.Or[error](err, errMissing)
	}
	return slices.MinFunc(leaves, revtree.CompareLeaves), nil
}

func (h *documentReader) getDocument() error {
	options, revision, latest := h.getReadOptions(), h.getRevisionParameter("rev"), h.getBooleanParameter("latest", false)
	h.recordQueryError(document.ValidateID(h.documentID))
	if h.queryError != nil {
		return h.queryError
	}
	if h.query.Has("open_revs") {
		return h.getOpenRevisions(options, latest)
	}
	// These members can change while the revision stays the same, so it is no validator for them.
	isCacheable := !options.conflicts && !options.deletedConflicts && !options.revisionsInfo && !options.localSequence
	isUnmodified, view := false, h.handle.View
	if revision.IsZero() && !options.deletedConflicts && !options.revisions && !options.revisionsInfo && !options.attachments {
		view = h.handle.ViewWinner
	}
	err := view(h.documentID, func(d *store.Document) error {
		if revision.IsZero() && h.getBooleanParameter("deleted", false) {
			revision = d.State.Winner().ID
		}
		leaf, err := selectLeaf(d, revision, latest)
		if err != nil {
			return err
		}
		if isCacheable {
			tag := h.setRevisionTag(leaf.ID)
			// A leaf with several dots may have had its rounded numbers replaced by the exact ones.
			if isUnmodified = tag != "" && len(leaf.Dots) <= 1 && strings.Contains(h.request.Header.Get("If-None-Match"), tag); isUnmodified {
				return nil
			}
		}
		if options.attachments && h.acceptsType(multipartRelated) && sendsAttachments(d, leaf, &options) {
			boundary := generateUUID()
			h.writer.Header().Set("Content-Type", formatMultipartType(multipartRelated, boundary))
			return h.appendRelatedParts(d, leaf, &options, boundary)
		}
		err = h.appendDocument(d, leaf, &options)
		h.appendText("\n")
		return err
	})
	if h.documentID == filterDesignID && len(h.query) == 0 && errors.Is(err, store.ErrNotFound) {
		return h.sendText(http.StatusOK, filterDesignDocument)
	}
	if err != nil {
		return err
	}
	if isUnmodified {
		h.WriteHeader(http.StatusNotModified)
		return nil
	}
	return h.finish(http.StatusOK)
}

// setRevisionTag sets and returns the ETag of a revision, or returns "" if its text cannot be an entity tag.
func (e *exchange) setRevisionTag(revision revtree.RevisionID) string {
	if revision.IsOpaque() && strings.ContainsFunc(revision.Hash(), func(r rune) bool { return r <= ' ' || r == '"' || r > '~' }) {
		return ""
	}
	tag := string(append(revision.AppendString(append(make([]byte, 0, 64), '"')), '"'))
	e.writer.Header()["Etag"] = []string{tag}
	return tag
}

// openRevisionsEncoder writes the answer to open_revs in one media type.
type openRevisionsEncoder interface {
	appendLeaf(d *store.Document, leaf *revtree.Leaf) error
	appendMissing(revision revtree.RevisionID)
	appendEnd()
}

type jsonRevisionsEncoder struct {
	*documentRenderer
	options *readOptions
	count   int
}

func (j *jsonRevisionsEncoder) appendLeaf(d *store.Document, leaf *revtree.Leaf) error {
	j.appendSeparator(j.count)
	j.count++
	j.appendText(`{"ok":`)
	err := j.appendDocument(d, leaf, j.options)
	j.appendText("}")
	return err
}

func (j *jsonRevisionsEncoder) appendMissing(revision revtree.RevisionID) {
	j.appendSeparator(j.count)
	j.count++
	j.buffer = appendMissingRevision(j.buffer, revision)
}

func (j *jsonRevisionsEncoder) appendEnd() { j.appendText("]\n") }

func appendMissingRevision(dst []byte, revision revtree.RevisionID) []byte {
	return append(document.AppendRevision(append(dst, `{"missing":`...), revision), '}')
}

// noteReplicator records a stock replicator, which may store its checkpoint elsewhere or nowhere.
// Tablets get whole ancestor ids from then on, because it links revisions by no others.
func (h *documentReader) noteReplicator() {
	_ = h.handle.Database().NotePeerNeedsWholeIDs() // A read must survive a full disk, and the next one repeats this.
}

func (h *documentReader) getOpenRevisions(options readOptions, latest bool) error {
	all := h.query.Get("open_revs") == "all"
	var requested []revtree.RevisionID
	if !all {
		requested = h.getRevisionsParameter("open_revs")
		if h.queryError != nil {
			return h.queryError
		}
	}
	if options.revisions && latest {
		h.noteReplicator()
	}
	// As in CouchDB. Listing every other leaf in each leaf would also be quadratic.
	options.conflicts, options.deletedConflicts = false, false
	var encoder openRevisionsEncoder
	if h.acceptsType(multipartMixed) {
		options.attachments = true
		encoder = newMultipartRevisionsEncoder(&h.documentRenderer, &options)
	} else {
		h.appendText("[")
		encoder = &jsonRevisionsEncoder{documentRenderer: &h.documentRenderer, options: &options}
	}
	missing := requested
	appendRequested := func(latest bool) error {
		return h.handle.View(h.documentID, func(d *store.Document) (err error) {
			var leaves []*revtree.Leaf
			if all {
				leaves = d.State.Leaves()
			} else if leaves, missing, err = findLeaves(d, requested, latest); err != nil {
				return err
			}
			return h.appendLeaves(d, leaves, encoder.appendLeaf, "")
		})
	}
	err := appendRequested(latest)
	if err != nil && (all || !errors.Is(err, store.ErrNotFound)) {
		return err
	}
	if parts, isMultipart := encoder.(*multipartRevisionsEncoder); isMultipart && err != nil && latest && h.isCouchDBReplicator() {
		// A revision may be skipped only if a feed that has listed it lists the document again, once that is readable.
		// That holds for this server's own listing, and for any server's listing of a superseded revision.
		maySkip := h.hasListedAll(requested)
		if maySkip {
			h.handle = h.handle.Database().WithAccess(store.FullAccess) // The response opens their attachments through it too.
			if err := appendRequested(false); err != nil && !errors.Is(err, store.ErrNotFound) {
				return err
			}
		} else if maySkip, err = h.handle.HasSupersededAll(h.documentID, missing); err != nil {
			return err
		}
		if maySkip && len(missing) > 0 {
			parts.appendSkipMarker()
			missing = nil
		}
	}
	if err := h.flushAndContinue(); err != nil {
		return err
	}
	for _, revision := range missing {
		encoder.appendMissing(revision)
	}
	encoder.appendEnd()
	return h.finish(http.StatusOK)
}
