package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth/provider"
)

func (h *credentialHandler) listProviders() error {
	providers, err := h.server.options.Authenticator.ListProviders()
	return h.sendMember(http.StatusOK, "providers", providers, err)
}

func (h *credentialHandler) putProvider() error {
	var settings provider.Settings
	if err := h.decodeJSON(&settings); err != nil {
		return err
	}
	return h.confirmAuthChange(h.server.options.Authenticator.PutProvider(h.request.Context(), h.documentID, settings))
}

func (h *credentialHandler) removeProvider() error {
	return h.confirmAuthChange(h.server.options.Authenticator.RemoveProvider(h.documentID))
}
