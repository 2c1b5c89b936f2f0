package httpapi

import (
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// matchRetentions answers with the offered retentions that need putRetention.
func (h *syncHandler) matchRetentions() error {
	var page node.RetentionPage
	data, err := h.readBody(MaxQueryRequestBytes)
	if err == nil {
		err = h.unmarshalRequest(data, &page)
	}
	if err == nil {
		page.Retentions, err = h.handle.MatchRetentions(h.request.Context(), page.Retentions)
	}
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, page)
}

// putRetention stores one _retained line of an export, or a retention of another server.
func (h *syncHandler) putRetention() error {
	key, keyError := hex.DecodeString(h.query.Get("key"))
	seconds, timeError := strconv.ParseInt(h.query.Get("time"), 10, 64)
	if keyError != nil || timeError != nil {
		return newBadRequestError("Expected `key` in hexadecimal and `time` in Unix seconds.")
	}
	body, err := h.openBody(document.MaxAttachmentBytes)
	if err == nil {
		err = h.server.node.ImportRetention(h.request.Context(), h.handle, store.Retention{Key: key, Seconds: seconds}, body)
	}
	if err != nil {
		return err
	}
	return h.sendOK(http.StatusCreated)
}
