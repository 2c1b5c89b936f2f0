package httpapi

import (
	"maps"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// offeredRevisions accumulates the arrays of all members with one document id. CouchDB's
// replicator repeats the id of a document that changed more than once within a batch.
type offeredRevisions []string

func (o *offeredRevisions) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var revisions []string
	err := json.UnmarshalDecode(decoder, &revisions)
	*o = append(*o, revisions...)
	return err
}

// revisionsDiff is the answer for one document.
type revisionsDiff struct {
	id string
	store.RevisionsDiff
	// invalid lists the offered revisions that cannot be stored. They are reported as missing, so that
	// a replicator sends them and has each refused alone. An error here would end its whole push.
	invalid []string
}

// appendMissing appends the JSON array of the missing and the invalid revisions.
func (d *revisionsDiff) appendMissing(dst []byte) []byte {
	dst = append(dst, '[')
	for _, revision := range d.Missing {
		dst = append(document.AppendRevision(dst, revision), ',')
	}
	for _, text := range d.invalid {
		dst = append(document.AppendString(dst, text), ',')
	}
	return append(dst[:len(dst)-1], ']')
}

func (e *exchange) readOfferedRevisions() (revisionsByID map[string]offeredRevisions, _ error) {
	if err := e.decodeJSON(&revisionsByID); err != nil {
		return nil, err
	}
	e.recordOfferTime()
	return revisionsByID, checkBatchLength("the request body", len(revisionsByID))
}

// diffRevisions answers a body of the form {id: [revisions]}. It returns the documents that lack a revision, in id order.
func (h *documentReader) diffRevisions() ([]revisionsDiff, error) {
	revisionsByID, err := h.readOfferedRevisions()
	if err != nil {
		return nil, err
	}
	h.noteReplicator()
	requests, diffs := make([]store.RevisionsRequest, len(revisionsByID)), make([]revisionsDiff, len(revisionsByID))
	for index, id := range slices.Sorted(maps.Keys(revisionsByID)) {
		texts := revisionsByID[id]
		revisions := make([]revtree.RevisionID, 0, len(texts))
		texts = slices.DeleteFunc(texts, func(text string) bool {
			revision, err := document.ParseRevision(text)
			if err == nil {
				revisions = append(revisions, revision)
			}
			return err == nil
		})
		slices.Sort(texts)
		slices.SortFunc(revisions, revtree.RevisionID.Compare)
		requests[index] = store.RevisionsRequest{ID: id, Revisions: slices.Compact(revisions)}
		diffs[index] = revisionsDiff{id: id, invalid: slices.Compact(texts)}
	}
	stored, err := h.handle.DiffRevisions(requests)
	for index := range stored {
		diffs[index].RevisionsDiff = stored[index]
	}
	return slices.DeleteFunc(diffs, func(d revisionsDiff) bool { return len(d.Missing)+len(d.invalid) == 0 }), err
}

func (h *documentReader) postRevisionsDiff() error {
	diffs, err := h.diffRevisions()
	if err != nil {
		return err
	}
	h.appendText("{")
	for index, diff := range diffs {
		h.appendSeparator(index)
		h.buffer = diff.appendMissing(append(document.AppendString(h.buffer, diff.id), `:{"missing":`...))
		if len(diff.PossibleAncestors) > 0 {
			h.buffer = document.AppendRevisions(append(h.buffer, `,"possible_ancestors":`...), diff.PossibleAncestors)
		}
		h.appendText("}")
		if err := h.flushIfFull(); err != nil {
			return err
		}
	}
	return h.sendText(http.StatusOK, "}\n")
}

func (h *documentReader) postMissingRevisions() error {
	diffs, err := h.diffRevisions()
	if err != nil {
		return err
	}
	missing := map[string]jsontext.Value{}
	for _, diff := range diffs {
		missing[diff.id] = diff.appendMissing(nil)
	}
	return h.sendJSON(http.StatusOK, map[string]any{"missing_revs": missing})
}
