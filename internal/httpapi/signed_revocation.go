package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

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
	if err == nil {
		digest.LossTime, err = h.server.options.Authenticator.FindUnreportedLoss(h.principal.Name)
		digest.Writer = h.server.options.Authenticator.FindUnreportedWriter(h.principal)
	}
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
	body, err := h.readBody(auth.MaxSignedRevocationPageBytes)
	if err == nil {
		err = h.unmarshalRequest(body, &page)
	}
	if err == nil {
		err = h.server.options.Authenticator.AcceptSignedRevocations(h.principal, page)
		h.server.node.CheckDepotReports()
	}
	reply := auth.SignedRevocationReply{OK: true}
	if err == nil {
		reply.MissingGrants, err = h.server.options.Authenticator.ListMissingGrants(page)
	}
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, reply)
}
