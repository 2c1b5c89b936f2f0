package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store"
)

func (h *syncHandler) serveAttachment() error {
	return h.server.node.ServeAttachment(h.request.Context(), &h.response, h.query, h.handle)
}

func (h *syncHandler) listPins() error {
	pins, err := h.handle.Database().ListPins()
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, map[string]any{"pins": pins})
}

// setPin serves PUT and DELETE.
func (h *syncHandler) setPin() error {
	if err := document.ValidateID(h.documentID); err != nil {
		return err
	}
	pin := store.Pin{ID: h.documentID, Name: h.query.Get("attachment")}
	if err := h.server.node.SetPin(h.databaseName, pin, h.request.Method == http.MethodPut); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *nodeHandler) putAttachmentsPaused() error {
	return h.putSwitch(h.server.node.SetAttachmentsPaused)
}
