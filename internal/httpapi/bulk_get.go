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
	AttachmentsSince []revtree.RevisionID `json:"atts_since"`
}

// postBulkGet returns exactly one result per entry, in order; replicators depend on both.
func (e *exchange) postBulkGet() error {
	options, latest := e.getReadOptions(), e.getBooleanParameter("latest", false)
	var request struct {
		Entries *boundedList[bulkGetEntry] `json:"docs"`
	}
	if err := e.decodeJSON(&request); err != nil {
		return err
	}
	if request.Entries == nil {
		return newBadRequestError("Missing JSON list of 'docs'.")
	}
	entries := *request.Entries
	ids := make([]string, len(entries))
	for index := range entries {
		ids[index] = entries[index].ID
	}
	isAttachmentsExplicit := e.query.Has("attachments")
	encoder := &jsonRevisionsEncoder{exchange: e, options: &options}
	appendLeaf := encoder.appendLeaf
	e.appendText(`{"results":[`)
	err := e.viewDocuments(ids, func(index int, d *store.Document) error {
		entry := &entries[index]
		e.appendSeparator(index)
		e.buffer = append(document.AppendString(append(e.buffer, `{"id":`...), entry.ID), `,"docs":[`...)
		leaves, err := selectBulkGetLeaves(d, entry, latest)
		if err != nil {
			e.buffer = append(appendBulkGetError(e.buffer, entry, classifyError(err)), "]}"...)
			return nil
		}
		options.attachmentsSince = entry.AttachmentsSince
		if !isAttachmentsExplicit {
			options.attachments = entry.AttachmentsSince != nil
		}
		encoder.count = 0
		return e.appendLeaves(d, leaves, appendLeaf, "]}")
	})
	if err != nil {
		return err
	}
	return e.sendText(http.StatusOK, "]}\n")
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
	leaves, _ := findLeaves(d, []revtree.RevisionID{revision}, latest)
	if len(leaves) == 0 {
		return nil, errMissing
	}
	return leaves, nil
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
