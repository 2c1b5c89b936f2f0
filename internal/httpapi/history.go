package httpapi

import (
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

func (h *databaseHandler) getPolicy() error {
	return h.sendJSON(http.StatusOK, h.handle.Database().Policy())
}

func (h *databaseHandler) putPolicy() error {
	var text jsontext.Value
	if err := h.decodeJSON(&text); err != nil {
		return err
	}
	policy, err := fieldmerge.ParsePolicy(text)
	if err != nil {
		return newBadRequestError("%v", err)
	}
	if err := h.server.options.Authenticator.PutPolicy(h.handle.Database().LogicalName(), policy); err != nil {
		return h.translateAuthError(err)
	}
	return h.sendOK(http.StatusOK)
}

func (h *documentReader) getDiff() error {
	diff, err := edit.GetDiff(h.handle, h.documentID, h.getBooleanParameter("merged", false))
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, diff)
}

func (h *documentReader) listHistory() error {
	limit, after := h.getPageLength(), h.getRevisionParameter("after")
	if h.queryError != nil {
		return h.queryError
	}
	page, err := edit.ListHistory(h.handle, h.documentID, after, limit)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, page)
}

func (h *documentWriter) revertRevision() error {
	var request struct {
		Revision revtree.RevisionID `json:"rev"`
	}
	if err := h.decodeJSON(&request); err != nil {
		return err
	} else if request.Revision.IsZero() {
		return newBadRequestError("`rev` must name a row of the document's history.")
	}
	result, err := h.newEditor().Revert(h.documentID, request.Revision)
	if err != nil {
		return err
	}
	if !h.waitForQuorum(h.documentID) {
		return h.sendJSON(http.StatusAccepted, result)
	}
	return h.sendJSON(http.StatusCreated, result)
}
