package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

// maxWithdrawalRequestBytes fits a page of withdrawals with the longest names.
const maxWithdrawalRequestBytes = 64 << 10

func (e *exchange) checkCredentialReader() error {
	if _, hasGrant := e.principal.Access(auth.DatabaseName); !hasGrant {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins exchange revocations.")
	}
	return nil
}

func (e *exchange) getWithdrawalDigest() error {
	if err := e.checkCredentialReader(); err != nil {
		return err
	}
	digest, err := e.server.options.Authenticator.GetWithdrawalDigest()
	if err != nil {
		return err
	}
	return e.sendJSON(http.StatusOK, digest)
}

func (e *exchange) postWithdrawals() error {
	if err := e.checkCredentialReader(); err != nil {
		return err
	}
	var page auth.WithdrawalPage
	body, err := e.readBody(maxWithdrawalRequestBytes)
	if err == nil {
		err = e.unmarshalRequest(body, &page)
	}
	if err == nil {
		err = e.server.options.Authenticator.AcceptWithdrawals(e.principal, page)
		e.server.node.CheckDepotReports()
	}
	return e.confirmAuthChange(err)
}
