package httpapi

import "net/http"

// exportRefused streams every leaf of a refused document. A failure in mid-stream aborts the response.
func (e *exchange) exportRefused() error {
	_, err := e.server.node.ExportRefused(e.databaseName, e.documentID, &e.response)
	return err
}

// discardRefused takes the digest with which an export ends, so a client that lacks a part of the export cannot discard.
func (e *exchange) discardRefused() error {
	ctx, cancel := e.bindContext()
	defer cancel()
	if err := e.server.node.DiscardRefused(ctx, e.databaseName, e.documentID, e.query.Get("digest")); err != nil {
		return classifySyncError(err)
	}
	return e.sendOK(http.StatusOK)
}
