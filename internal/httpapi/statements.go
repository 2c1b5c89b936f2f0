package httpapi

import (
	"net/http"
	"strings"

	"github.com/portmere/coppice/internal/auth"
)

func (h *credentialHandler) isCallerServer() bool {
	if h.principal == nil {
		return false
	}
	_, hasGrant := h.principal.Access(auth.DatabaseName)
	return hasGrant
}

// exchangeStatements needs no credential, because each statement is signed, and the hub may lack the one that makes its sender's valid.
func (h *credentialHandler) exchangeStatements() error {
	sender, limitBytes := auth.Sender{Token: strings.TrimPrefix(h.request.Header.Get("Authorization"), "Bearer ")}, int64(auth.MaxRefusedExchangeBytes)
	if h.isCallerServer() {
		sender.Principal, limitBytes = h.principal, auth.MaxExchangeBytes
	}
	var request auth.ExchangeRequest
	body, err := h.readBody(limitBytes)
	if err == nil {
		err = h.unmarshalRequest(body, &request)
	}
	if err != nil {
		return err
	}
	reply, err := h.server.options.Authenticator.AnswerExchange(sender, request, h.server.node.GetStatementTrust())
	if err != nil {
		return err
	}
	if request.IsLast {
		h.server.node.CheckDepotReports()
	}
	return h.sendJSON(http.StatusOK, reply)
}

func (h *credentialHandler) checkPassword() error {
	if !h.isCallerServer() {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins have passwords checked.")
	}
	var check auth.PasswordCheck
	if err := h.decodeJSON(&check); err != nil {
		return err
	}
	reply, err := h.server.options.Authenticator.CheckPassword(h.request, check)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, reply)
}
