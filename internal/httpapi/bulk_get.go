package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

type bulkGetEntry struct {
	ID               string               `json:"id"`
	Revision         string               `json:"rev"`
	AttachmentsSince []revtree.RevisionID `json:"atts_since,omitzero"`
}

func (e *exchange) readBulkGetEntries() ([]bulkGetEntry, error) {
	var request struct {
		Entries *boundedList[bulkGetEntry] `json:"docs"`
	}
	if err := e.decodeJSON(&request); err != nil {
		return nil, err
	}
	if request.Entries == nil {
		return nil, newBadRequestError("Missing JSON list of 'docs'.")
	}
	return *request.Entries, nil
}

// postBulkGet returns exactly one result per entry, in order; replicators depend on both.
func (h *documentReader) postBulkGet() error {
	options, latest := h.getReadOptions(), h.getBooleanParameter("latest", false)
	if h.getBooleanParameter("routing", false) {
		options.routingReader = &h.access
	}
	entries, err := h.readBulkGetEntries()
	if err != nil {
		return err
	}
	if options.revisions && latest {
		h.noteReplicator()
	}
	ids := make([]string, len(entries))
	for index := range entries {
		ids[index] = entries[index].ID
	}
	isAttachmentsExplicit := h.query.Has("attachments")
	encoder := &jsonRevisionsEncoder{documentRenderer: &h.documentRenderer, options: &options}
	appendLeaf := encoder.appendLeaf
	h.appendText(`{"results":[`)
	err = h.viewDocuments(ids, func(index int, d *store.Document) error {
		entry := &entries[index]
		h.appendSeparator(index)
		h.buffer = append(document.AppendString(append(h.buffer, `{"id":`...), entry.ID), `,"docs":[`...)
		leaves, err := selectBulkGetLeaves(d, entry, latest)
		if err != nil {
			h.buffer = append(appendBulkGetError(h.buffer, entry, classifyError(err)), "]}"...)
			return nil
		}
		options.attachmentsSince = entry.AttachmentsSince
		if !isAttachmentsExplicit {
			options.attachments = entry.AttachmentsSince != nil
		}
		encoder.count = 0
		return h.appendLeaves(d, leaves, appendLeaf, "]}")
	})
	if err != nil {
		return err
	}
	return h.sendText(http.StatusOK, "]}\n")
}

func selectBulkGetLeaves(d *store.Document, entry *bulkGetEntry, latest bool) ([]*revtree.Leaf, error) {
	var revision revtree.RevisionID
	err := document.ValidateID(entry.ID)
	if err == nil && entry.Revision != "" {
		revision, err = document.ParseRevision(entry.Revision)
	}
	switch {
	case err != nil:
		return nil, err
	case d == nil:
		return nil, errMissing
	case revision.IsZero():
		return d.State.Leaves(), nil
	}
	leaves, _, err := findLeaves(d, []revtree.RevisionID{revision}, latest)
	if err == nil && len(leaves) == 0 {
		return nil, errMissing
	}
	return leaves, err
}

func appendBulkGetError(dst []byte, entry *bulkGetEntry, failure apiError) []byte {
	revision := entry.Revision
	if revision == "" {
		revision = "undefined" // CouchDB's text
	}
	dst = document.AppendString(append(dst, `{"error":{"id":`...), entry.ID)
	dst = document.AppendString(append(dst, `,"rev":`...), revision)
	return append(appendErrorMembers(append(dst, ','), failure), "}}"...)
}
