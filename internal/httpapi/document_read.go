package httpapi

import (
	"errors"
	"net/http"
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
func selectLeaf(state *revtree.State, revision revtree.RevisionID, latest bool) (*revtree.Leaf, error) {
	if revision.IsZero() {
		if winner := state.Winner(); !winner.Deleted {
			return winner, nil
		}
		return nil, errDeleted
	}
	var best *revtree.Leaf
	for _, leaf := range resolveRevision(state, revision, latest) {
		if best == nil || revtree.CompareLeaves(leaf, best) < 0 {
			best = leaf
		}
	}
	if best == nil {
		return nil, errMissing
	}
	return best, nil
}

func (e *exchange) getDocument() error {
	options, revision, latest := e.getReadOptions(), e.getRevisionParameter("rev"), e.getBooleanParameter("latest", false)
	e.recordQueryError(document.ValidateID(e.documentID))
	if e.queryError != nil {
		return e.queryError
	}
	if e.query.Has("open_revs") {
		return e.getOpenRevisions(options, latest)
	}
	// These members can change while the revision stays the same, so it is no validator for them.
	isCacheable := !options.conflicts && !options.deletedConflicts && !options.revisionsInfo && !options.localSequence
	isUnmodified, view := false, e.handle.View
	if revision.IsZero() && !options.deletedConflicts && !options.revisions && !options.revisionsInfo && !options.attachments {
		view = e.handle.ViewWinner
	}
	err := view(e.documentID, func(d *store.Document) error {
		if revision.IsZero() && e.getBooleanParameter("deleted", false) {
			revision = d.State.Winner().ID
		}
		leaf, err := selectLeaf(d.State, revision, latest)
		if err != nil {
			return err
		}
		if isCacheable {
			tag := e.setRevisionTag(leaf.ID)
			if isUnmodified = tag != "" && strings.Contains(e.request.Header.Get("If-None-Match"), tag); isUnmodified {
				return nil
			}
		}
		if options.attachments && e.acceptsType(multipartRelated) && sendsAttachments(d, leaf, &options) {
			boundary := generateUUID()
			e.writer.Header().Set("Content-Type", formatMultipartType(multipartRelated, boundary))
			return e.appendRelatedParts(d, leaf, &options, boundary)
		}
		err = e.appendDocument(d, leaf, &options)
		e.appendText("\n")
		return err
	})
	if e.documentID == filterDesignID && len(e.query) == 0 && errors.Is(err, store.ErrNotFound) {
		return e.sendText(http.StatusOK, filterDesignDocument)
	}
	if err != nil {
		return err
	}
	if isUnmodified {
		e.WriteHeader(http.StatusNotModified)
		return nil
	}
	return e.finish(http.StatusOK)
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
	*exchange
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

func (e *exchange) getOpenRevisions(options readOptions, latest bool) error {
	all := e.query.Get("open_revs") == "all"
	var requested []revtree.RevisionID
	if !all {
		requested = e.getRevisionsParameter("open_revs")
		if e.queryError != nil {
			return e.queryError
		}
	}
	// As in CouchDB. Listing every other leaf in each leaf would also be quadratic.
	options.conflicts, options.deletedConflicts = false, false
	var encoder openRevisionsEncoder
	if e.acceptsType(multipartMixed) {
		options.attachments = true
		encoder = newMultipartRevisionsEncoder(e, &options)
	} else {
		e.appendText("[")
		encoder = &jsonRevisionsEncoder{exchange: e, options: &options}
	}
	missing := requested
	err := e.handle.View(e.documentID, func(d *store.Document) error {
		var leaves []*revtree.Leaf
		if all {
			leaves = d.State.Leaves()
		} else {
			leaves, missing = findLeaves(d, requested, latest)
		}
		return e.appendLeaves(d, leaves, encoder.appendLeaf, "")
	})
	if err != nil && (all || !errors.Is(err, store.ErrNotFound)) {
		return err
	}
	if err := e.flushAndContinue(); err != nil {
		return err
	}
	for _, revision := range missing {
		encoder.appendMissing(revision)
	}
	encoder.appendEnd()
	return e.finish(http.StatusOK)
}
