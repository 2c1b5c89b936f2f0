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

// getPageLength returns the limit of _conflicts and _history.
func (q *queryParameters) getPageLength() int {
	limit := q.getIntegerParameter("limit", defaultConflictPageLength)
	if limit == 0 || limit > maxConflictPageLength {
		q.rejectParameter("limit", "1 to "+strconv.Itoa(maxConflictPageLength))
	}
	return limit
}

// listConflicts sends {"rows":[{"id","rev","conflicts","delete_conflict","channel_conflict"}],"next"}; next is the following page's `after`, or null.
func (h *listingHandler) listConflicts() error {
	limit := h.getPageLength()
	includeDocuments := h.getBooleanParameter("include_docs", false)
	if h.queryError != nil {
		return h.queryError
	}
	entries, err := edit.ListConflicts(h.handle, h.query.Get("channel"), h.query.Get("after"), limit+1)
	if err != nil {
		return err
	}
	ids, rowCount := listEntryIDs(entries[:min(limit, len(entries))]), 0
	h.appendText(`{"rows":[`)
	err = h.viewDocuments(ids, func(_ int, d *store.Document) (err error) {
		if d == nil || !d.State.IsConflicted() {
			return nil // resolved since the index was read
		}
		winner := d.State.Winner()
		h.appendSeparator(rowCount)
		rowCount++
		h.buffer = document.AppendString(append(h.buffer, "\n{\"id\":"...), d.ID)
		h.buffer = document.AppendRevision(append(h.buffer, `,"rev":`...), winner.ID)
		h.buffer = document.AppendRevisions(append(h.buffer, `,"conflicts":`...), listOtherLeaves(d.State, winner.ID, false))
		conflicts := d.State.Conflicts()
		if conflicts.HasDeleteConflict {
			h.appendText(`,"delete_conflict":true`)
		}
		if conflicts.HasChannelConflict {
			h.appendText(`,"channel_conflict":true`)
		}
		if includeDocuments {
			h.appendText(`,"doc":`)
			err = h.appendDocument(d, winner, &readOptions{})
		}
		h.appendText("}")
		return err
	})
	if err != nil {
		return err
	}
	if len(entries) <= limit {
		return h.sendText(http.StatusOK, "\n],\"next\":null}\n")
	}
	h.buffer = document.AppendString(append(h.buffer, "\n],\"next\":"...), ids[limit-1])
	return h.sendText(http.StatusOK, "}\n")
}

// resolveRequest is the body of POST /{db}/_resolve/{id}.
type resolveRequest struct {
	// Leaves is the set of leaves that the client has seen. Its tombstones matter only in a delete conflict.
	Leaves boundedList[revtree.RevisionID] `json:"leaves"`
	// Keep is the leaf that the resolution extends. It defaults to Document's _rev, then to the winner.
	Keep revtree.RevisionID `json:"keep"`
	// Document is the merged content. Without it, the content of Keep is written again.
	Document jsontext.Value `json:"doc"`
	// DiscardAttachments keeps only the attachments of Document or, without one, of Keep.
	DiscardAttachments bool `json:"discard_attachments"`
}

func (h *documentWriter) resolveConflict() error {
	var request resolveRequest
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	resolution, err := h.buildResolution(&request)
	if err != nil {
		return err
	}
	revision, err := h.newEditor().Resolve(resolution)
	return h.sendRevision(http.StatusCreated, h.documentID, revision, err)
}

func (h *documentWriter) buildResolution(request *resolveRequest) (resolution edit.Resolution, err error) {
	if len(request.Leaves) == 0 || slices.ContainsFunc(request.Leaves, revtree.RevisionID.IsZero) {
		return resolution, newBadRequestError("`leaves` must list the revision of every live leaf.")
	}
	var parsed document.Parsed
	if request.Document != nil {
		parsed, err = document.Parse(request.Document)
		if err != nil {
			return resolution, err
		}
		if parsed.ID != "" && parsed.ID != h.documentID {
			return resolution, newBadRequestError("`_id` is %.200q, but the path names %.200q.", parsed.ID, h.documentID)
		}
		parsed.ID = h.documentID
	}
	leaves := slices.Compact(slices.SortedFunc(slices.Values(request.Leaves), revtree.RevisionID.Compare))
	slices.Reverse(leaves)
	kept := cmp.Or(request.Keep, parsed.Revision)
	if !kept.IsZero() && !slices.Contains(leaves, kept) {
		return resolution, newBadRequestError("The kept revision %s is not in `leaves`.", kept)
	}
	// The resolution of a single leaf has no purpose but to override a deletion.
	resolution = edit.Resolution{ID: h.documentID, OverridesAnyDeletion: len(leaves) == 1}
	if resolution.Leaves, resolution.Tombstones, err = h.separateTombstones(leaves); err != nil {
		return resolution, err
	}
	index := slices.IndexFunc(resolution.Leaves, func(leaf revtree.RevisionID) bool { return kept.IsZero() || leaf == kept })
	if index < 0 {
		return resolution, store.ErrConflict
	}
	kept = resolution.Leaves[index]
	resolution.Leaves = slices.Insert(slices.Delete(resolution.Leaves, index, index+1), 0, kept)
	if request.DiscardAttachments {
		resolution.KeepsAttachment = func(leafIndex int, _ string) bool { return leafIndex == 0 && request.Document == nil }
	}
	if request.Document != nil {
		resolution.Content = new(edit.Convert(&parsed))
		err = h.storeAttachments(resolution.Content, parsed.Attachments, nil)
	}
	return resolution, err
}

// separateTombstones splits revisions into the document's deleted leaves and all others, and keeps their order.
func (h *documentWriter) separateTombstones(revisions []revtree.RevisionID) (others, tombstones []revtree.RevisionID, err error) {
	if err := document.ValidateID(h.documentID); err != nil {
		return nil, nil, err
	}
	err = h.handle.View(h.documentID, func(d *store.Document) error {
		for _, revision := range revisions {
			if leaf := d.State.Leaf(revision); leaf != nil && leaf.Deleted {
				tombstones = append(tombstones, revision)
			} else {
				others = append(others, revision)
			}
		}
		return nil
	})
	return others, tombstones, err
}
