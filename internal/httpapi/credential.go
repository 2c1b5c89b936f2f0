package httpapi

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth"
)

// couchUserPrefix starts the id of a user document in CouchDB. It is optional here.
const couchUserPrefix = "org.couchdb.user:"

// credentialHandler serves credentials, signing keys, users and revocations.
type credentialHandler struct{ handler }

// confirmAuthChange answers {"ok":true} unless err is set.
func (h *credentialHandler) confirmAuthChange(err error) error {
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, map[string]bool{"ok": true})
}

// sendMember answers {name: value} unless err is set.
func (h *credentialHandler) sendMember(status int, name string, value any, err error) error {
	if err != nil {
		return err
	}
	return h.sendJSON(status, map[string]any{name: value})
}

func (h *credentialHandler) issueCredentials() error {
	var request struct {
		Credentials     []auth.Credential `json:"credentials"`
		LifetimeSeconds uint32            `json:"lifetime_seconds"`
		Replace         bool              `json:"replace"`
	}
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	issued, err := h.server.options.Authenticator.Issue(auth.IssueRequest{
		Credentials: request.Credentials, Lifetime: time.Duration(request.LifetimeSeconds) * time.Second, Replace: request.Replace,
	})
	return h.sendMember(http.StatusCreated, "credentials", issued, err)
}

func (h *credentialHandler) listCredentials() error {
	credentials, err := h.server.options.Authenticator.ListCredentials()
	return h.sendMember(http.StatusOK, "credentials", credentials, err)
}

func (h *credentialHandler) revokeCredential() error {
	return h.confirmAuthChange(h.server.options.Authenticator.Revoke(h.documentID, h.query.Get("force") == "true"))
}

func (h *credentialHandler) renewToken() error {
	renewed, err := h.server.options.Authenticator.Renew(h.request.Context(), h.principal)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, renewed)
}

func (h *credentialHandler) listKeys() error {
	keys, err := h.server.options.Authenticator.ListKeys()
	identities, identitiesError := h.server.options.Authenticator.ListIdentities()
	if err := cmp.Or(err, identitiesError); err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, map[string]any{"keys": keys, "identities": identities})
}

func (h *credentialHandler) rotateKey() error {
	keyID, err := h.server.options.Authenticator.RotateKey()
	return h.sendMember(http.StatusCreated, "id", keyID, err)
}

func (h *credentialHandler) revokeKey() error {
	return h.confirmAuthChange(h.server.options.Authenticator.RevokeKey(h.documentID))
}

func (h *credentialHandler) listUsers() error {
	users, err := h.server.options.Authenticator.ListUsers()
	return h.sendMember(http.StatusOK, "users", users, err)
}

func (h *credentialHandler) putUser() error {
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
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	user := auth.User{Name: strings.TrimPrefix(h.documentID, couchUserPrefix), Admin: request.Admin, Grants: request.Grants}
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
	if err := h.server.options.Authenticator.PutUser(h.request.Context(), user, request.Password); err != nil {
		return err
	}
	return h.sendJSON(http.StatusCreated, map[string]any{"ok": true, "id": h.documentID})
}

func (h *credentialHandler) removeUser() error {
	return h.confirmAuthChange(h.server.options.Authenticator.RemoveUser(strings.TrimPrefix(h.documentID, couchUserPrefix)))
}
