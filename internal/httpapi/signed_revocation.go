package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

// maxSignedRevocationRequestBytes fits a page of signed revocations with the longest names.
const maxSignedRevocationRequestBytes = 64 << 10

func (h *credentialHandler) checkCredentialReader() error {
	if _, hasGrant := h.principal.Access(auth.DatabaseName); !hasGrant {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins exchange revocations.")
	}
	return nil
}

func (h *credentialHandler) getSignedRevocationDigest() error {
	if err := h.checkCredentialReader(); err != nil {
		return err
	}
	digest, err := h.server.options.Authenticator.GetSignedRevocationDigest()
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, digest)
}

func (h *credentialHandler) postSignedRevocations() error {
	if err := h.checkCredentialReader(); err != nil {
		return err
	}
	var page auth.SignedRevocationPage
	body, err := h.readBody(maxSignedRevocationRequestBytes)
	if err == nil {
		err = h.unmarshalRequest(body, &page)
	}
	if err == nil {
		err = h.server.options.Authenticator.AcceptSignedRevocations(h.principal, page)
		h.server.node.CheckDepotReports()
	}
	return h.confirmAuthChange(err)
}
