package httpapi

import (
	"encoding/hex"
	"io"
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
	retention := store.Retention{Key: key, Seconds: seconds}
	body, err := h.openBody(document.MaxAttachmentBytes)
	if err != nil {
		return err
	} else if h.query.Has("length") || h.query.Has("offset") {
		return h.putRetentionPart(retention, body)
	}
	if err := h.server.node.ImportRetention(h.request.Context(), h.handle, retention, body); err != nil {
		return err
	}
	return h.sendOK(http.StatusCreated)
}

func (h *syncHandler) putRetentionPart(retention store.Retention, part io.Reader) error {
	length, lengthError := strconv.ParseInt(h.query.Get("length"), 10, 64)
	offset, offsetError := strconv.ParseInt(h.query.Get("offset"), 10, 64)
	if lengthError != nil || offsetError != nil || offset < 0 || offset > length || length > document.MaxAttachmentBytes {
		return newBadRequestError("Expected `length` up to %d and `offset` up to `length`.", document.MaxAttachmentBytes)
	}
	progress, err := h.server.node.ImportRetentionPart(h.request.Context(), h.handle, retention, length, offset, part)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, progress)
}
