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
type offeredRevisions []revtree.RevisionID

func (o *offeredRevisions) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var revisions []revtree.RevisionID
	err := json.UnmarshalDecode(decoder, &revisions)
	*o = append(*o, revisions...)
	return err
}

// diffRevisions answers a body of the form {id: [revisions]}, in id order.
func (e *exchange) diffRevisions() ([]store.RevisionsRequest, []store.RevisionsDiff, error) {
	var revisionsByID map[string]offeredRevisions
	if err := e.decodeJSON(&revisionsByID, jsontext.AllowDuplicateNames(true)); err != nil {
		return nil, nil, err
	}
	if err := checkBatchLength("the request body", len(revisionsByID)); err != nil {
		return nil, nil, err
	}
	requests := make([]store.RevisionsRequest, len(revisionsByID))
	for index, id := range slices.Sorted(maps.Keys(revisionsByID)) {
		revisions := revisionsByID[id]
		if slices.ContainsFunc(revisions, revtree.RevisionID.IsZero) {
			return nil, nil, newBadRequestError("Invalid rev format")
		}
		slices.SortFunc(revisions, revtree.RevisionID.Compare)
		requests[index] = store.RevisionsRequest{ID: id, Revisions: slices.Compact(revisions)}
	}
	diffs, err := e.handle.DiffRevisions(requests)
	return requests, diffs, err
}

func (e *exchange) postRevisionsDiff() error {
	requests, diffs, err := e.diffRevisions()
	if err != nil {
		return err
	}
	e.appendText("{")
	rowCount := 0
	for index, diff := range diffs {
		if len(diff.Missing) == 0 {
			continue
		}
		e.appendSeparator(rowCount)
		rowCount++
		e.buffer = append(document.AppendString(e.buffer, requests[index].ID), `:{"missing":`...)
		e.buffer = document.AppendRevisions(e.buffer, diff.Missing)
		if len(diff.PossibleAncestors) > 0 {
			e.buffer = document.AppendRevisions(append(e.buffer, `,"possible_ancestors":`...), diff.PossibleAncestors)
		}
		e.appendText("}")
		if err := e.flushIfFull(); err != nil {
			return err
		}
	}
	return e.sendText(http.StatusOK, "}\n")
}

func (e *exchange) postMissingRevisions() error {
	requests, diffs, err := e.diffRevisions()
	if err != nil {
		return err
	}
	missing := map[string][]revtree.RevisionID{}
	for index, diff := range diffs {
		if len(diff.Missing) > 0 {
			missing[requests[index].ID] = diff.Missing
		}
	}
	return e.sendJSON(http.StatusOK, map[string]any{"missing_revs": missing})
}
