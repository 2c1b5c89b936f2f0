package httpapi

import (
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store"
)

// putRetention stores one _retained line of an export, or an attachment that a stopped server retains.
func (h *syncHandler) putRetention() error {
	key, keyError := hex.DecodeString(h.query.Get("key"))
	seconds, timeError := strconv.ParseInt(h.query.Get("time"), 10, 64)
	if keyError != nil || timeError != nil {
		return newBadRequestError("Expected `key` in hexadecimal and `time` in Unix seconds.")
	}
	retention := store.Retention{Key: key, Seconds: seconds}
	if err := h.handle.CheckRetentionUpload(retention); err != nil {
		return err
	}
	body, err := h.openBody(document.MaxAttachmentBytes)
	if err == nil {
		err = h.handle.Database().ImportRetention(h.request.Context(), retention, body)
	}
	if err != nil {
		return err
	}
	return h.sendOK(http.StatusCreated)
}
