package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	defaultConflictPageLength = 100
	maxConflictPageLength     = 10_000
)

// listConflicts sends {"rows":[{"id","rev","conflicts","delete_conflict"}],"next"}; next is the following page's `after`, or null.
func (e *exchange) listConflicts() error {
	limit := e.getIntegerParameter("limit", defaultConflictPageLength)
	if limit == 0 || limit > maxConflictPageLength {
		e.rejectParameter("limit", "1 to "+strconv.Itoa(maxConflictPageLength))
	}
	includeDocuments := e.getBooleanParameter("include_docs", false)
	if e.queryError != nil {
		return e.queryError
	}
	entries, err := edit.ListConflicts(e.handle, e.query.Get("channel"), e.query.Get("after"), limit+1)
	if err != nil {
		return err
	}
	ids, rowCount := listEntryIDs(entries[:min(limit, len(entries))]), 0
	e.appendText(`{"rows":[`)
	err = e.viewDocuments(ids, func(_ int, d *store.Document) (err error) {
		if d == nil || !d.State.IsConflicted() {
			return nil // resolved since the index was read
		}
		winner := d.State.Winner()
		e.appendSeparator(rowCount)
		rowCount++
		e.buffer = document.AppendString(append(e.buffer, "\n{\"id\":"...), d.ID)
		e.buffer = document.AppendRevision(append(e.buffer, `,"rev":`...), winner.ID)
		e.buffer = document.AppendRevisions(append(e.buffer, `,"conflicts":`...), listOtherLeaves(d.State, winner.ID, false))
		if d.State.HasDeleteConflict() {
			e.appendText(`,"delete_conflict":true`)
		}
		if includeDocuments {
			e.appendText(`,"doc":`)
			err = e.appendDocument(d, winner, &readOptions{})
		}
		e.appendText("}")
		return err
	})
	if err != nil {
		return err
	}
	if len(entries) <= limit {
		return e.sendText(http.StatusOK, "\n],\"next\":null}\n")
	}
	e.buffer = document.AppendString(append(e.buffer, "\n],\"next\":"...), ids[limit-1])
	return e.sendText(http.StatusOK, "}\n")
}

// resolveRequest is the body of POST /{db}/_resolve/{id}.
type resolveRequest struct {
	// Leaves is the set of live leaves that the client has seen.
	Leaves boundedList[revtree.RevisionID] `json:"leaves"`
	// Keep is the leaf that the resolution extends. It defaults to Document's _rev, then to the winner.
	Keep revtree.RevisionID `json:"keep"`
	// Document is the merged content. Without it, the content of Keep is written again.
	Document jsontext.Value `json:"doc"`
	// DiscardAttachments keeps only the attachments of Document or, without one, of Keep.
	DiscardAttachments bool `json:"discard_attachments"`
}

func (e *exchange) resolveConflict() error {
	var request resolveRequest
	if err := e.decodeJSON(&request); err != nil {
		return err
	}
	resolution, err := e.buildResolution(&request)
	if err != nil {
		return err
	}
	revision, err := e.newEditor().Resolve(resolution)
	return e.sendRevision(http.StatusCreated, e.documentID, revision, err)
}

func (e *exchange) buildResolution(request *resolveRequest) (resolution edit.Resolution, err error) {
	if len(request.Leaves) == 0 || slices.ContainsFunc(request.Leaves, revtree.RevisionID.IsZero) {
		return resolution, newBadRequestError("`leaves` must list the revision of every live leaf.")
	}
	var parsed document.Parsed
	if request.Document != nil {
		parsed, err = document.Parse(request.Document)
		if err != nil {
			return resolution, err
		}
		if parsed.ID != "" && parsed.ID != e.documentID {
			return resolution, newBadRequestError("`_id` is %.200q, but the path names %.200q.", parsed.ID, e.documentID)
		}
		parsed.ID = e.documentID
	}
	leaves := slices.Compact(slices.SortedFunc(slices.Values(request.Leaves), revtree.RevisionID.Compare))
	slices.Reverse(leaves)
	kept := cmp.Or(request.Keep, parsed.Revision, leaves[0])
	index := slices.Index(leaves, kept)
	if index < 0 {
		return resolution, newBadRequestError("The kept revision %s is not in `leaves`.", kept)
	}
	resolution = edit.Resolution{ID: e.documentID, Leaves: slices.Insert(slices.Delete(leaves, index, index+1), 0, kept)}
	if request.DiscardAttachments {
		resolution.KeepsAttachment = func(leafIndex int, _ string) bool { return leafIndex == 0 && request.Document == nil }
	}
	if request.Document != nil {
		resolution.Content = new(edit.Convert(&parsed))
		err = e.storeAttachments(resolution.Content, parsed.Attachments, nil)
	}
	return resolution, err
}
