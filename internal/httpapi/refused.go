package httpapi

import "net/http"

// exportRefused streams every leaf of a refused document. A failure in mid-stream aborts the response.
func (h *syncHandler) exportRefused() error {
	_, err := h.server.node.ExportRefused(h.databaseName, h.documentID, &h.response)
	return err
}

// discardRefused takes the digest with which an export ends, so a client that lacks a part of the export cannot discard.
func (h *syncHandler) discardRefused() error {
	if err := h.server.node.DiscardRefused(h.request.Context(), h.databaseName, h.documentID, h.query.Get("digest")); err != nil {
		return classifySyncError(err)
	}
	return h.sendOK(http.StatusOK)
}
