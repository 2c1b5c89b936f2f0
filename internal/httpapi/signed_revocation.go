package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

// maxSignedRevocationRequestBytes fits a page of signed revocations with the longest names.
const maxSignedRevocationRequestBytes = 64 << 10

func (e *exchange) checkCredentialReader() error {
	if _, hasGrant := e.principal.Access(auth.DatabaseName); !hasGrant {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins exchange revocations.")
	}
	return nil
}

func (e *exchange) getSignedRevocationDigest() error {
	if err := e.checkCredentialReader(); err != nil {
		return err
	}
	digest, err := e.server.options.Authenticator.GetSignedRevocationDigest()
	if err != nil {
		return err
	}
	return e.sendJSON(http.StatusOK, digest)
}

func (e *exchange) postSignedRevocations() error {
	if err := e.checkCredentialReader(); err != nil {
		return err
	}
	var page auth.SignedRevocationPage
	body, err := e.readBody(maxSignedRevocationRequestBytes)
	if err == nil {
		err = e.unmarshalRequest(body, &page)
	}
	if err == nil {
		err = e.server.options.Authenticator.AcceptSignedRevocations(e.principal, page)
		e.server.node.CheckDepotReports()
	}
	return e.confirmAuthChange(err)
}
