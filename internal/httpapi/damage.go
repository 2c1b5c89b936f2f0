package httpapi

import "net/http"

func (h *nodeHandler) acknowledgeDamage() error {
	if err := h.server.store.AcknowledgeDamage(); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}
