package httpapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

// couchUserPrefix starts the id of a user document in CouchDB. It is optional here.
const couchUserPrefix = "org.couchdb.user:"

// confirmAuthChange answers {"ok":true} unless err is set.
func (e *exchange) confirmAuthChange(err error) error {
	if err != nil {
		return err
	}
	return e.sendJSON(http.StatusOK, map[string]bool{"ok": true})
}

// sendMember answers {name: value} unless err is set.
func (e *exchange) sendMember(status int, name string, value any, err error) error {
	if err != nil {
		return err
	}
	return e.sendJSON(status, map[string]any{name: value})
}

func (e *exchange) issueCredentials() error {
	var request struct {
		Credentials     []auth.Credential `json:"credentials"`
		LifetimeSeconds uint32            `json:"lifetime_seconds"`
		Replace         bool              `json:"replace"`
	}
	if err := e.decodeJSON(&request); err != nil {
		return err
	}
	issued, err := e.server.options.Authenticator.Issue(auth.IssueRequest{
		Credentials: request.Credentials, Lifetime: time.Duration(request.LifetimeSeconds) * time.Second, Replace: request.Replace,
	})
	return e.sendMember(http.StatusCreated, "credentials", issued, err)
}

func (e *exchange) listCredentials() error {
	credentials, err := e.server.options.Authenticator.ListCredentials()
	return e.sendMember(http.StatusOK, "credentials", credentials, err)
}

func (e *exchange) revokeCredential() error {
	return e.confirmAuthChange(e.server.options.Authenticator.Revoke(e.documentID, e.query.Get("force") == "true"))
}

func (e *exchange) renewToken() error {
	renewed, err := e.server.options.Authenticator.Renew(e.request.Context(), e.principal)
	if err != nil {
		return err
	}
	return e.sendJSON(http.StatusOK, renewed)
}

func (e *exchange) registerAttestationKey() error {
	var request auth.AttestationKeyRequest
	if err := e.decodeJSON(&request); err != nil {
		return err
	}
	return e.confirmAuthChange(e.server.options.Authenticator.RegisterAttestationKey(e.principal, request.PublicKey, func(token string) error {
		return e.server.node.ForwardKeyRegistration(e.request.Context(), token, request.PublicKey)
	}))
}

func (e *exchange) listKeys() error {
	keys, err := e.server.options.Authenticator.ListKeys()
	return e.sendMember(http.StatusOK, "keys", keys, err)
}

func (e *exchange) rotateKey() error {
	keyID, err := e.server.options.Authenticator.RotateKey()
	return e.sendMember(http.StatusCreated, "id", keyID, err)
}

func (e *exchange) revokeKey() error {
	return e.confirmAuthChange(e.server.options.Authenticator.RevokeKey(e.documentID))
}

func (e *exchange) listUsers() error {
	users, err := e.server.options.Authenticator.ListUsers()
	return e.sendMember(http.StatusOK, "users", users, err)
}

func (e *exchange) putUser() error {
	var request struct {
		Name     string      `json:"name"`
		Password string      `json:"password"`
		Admin    bool        `json:"admin"`
		Grants   auth.Grants `json:"grants"`
		// CouchDB's clients also send these.
		ID    string   `json:"_id"`
		Type  string   `json:"type"`
		Roles []string `json:"roles"`
	}
	if err := e.decodeJSON(&request); err != nil {
		return err
	}
	user := auth.User{Name: strings.TrimPrefix(e.documentID, couchUserPrefix), Admin: request.Admin, Grants: request.Grants}
	if request.Name != "" && request.Name != user.Name {
		return newBadRequestError("`name` differs from the name in the path.")
	}
	if request.ID != "" && strings.TrimPrefix(request.ID, couchUserPrefix) != user.Name {
		return newBadRequestError("`_id` differs from the name in the path.")
	}
	if request.Type != "" && request.Type != "user" {
		return newBadRequestError("`type` is %.100q, expected \"user\".", request.Type)
	}
	if len(request.Roles) > 0 {
		return newBadRequestError("`roles` is not supported; use `grants` or `admin`.")
	}
	if err := e.server.options.Authenticator.PutUser(e.request.Context(), user, request.Password); err != nil {
		return err
	}
	return e.sendJSON(http.StatusCreated, map[string]any{"ok": true, "id": e.documentID})
}

func (e *exchange) removeUser() error {
	return e.confirmAuthChange(e.server.options.Authenticator.RemoveUser(strings.TrimPrefix(e.documentID, couchUserPrefix)))
}
