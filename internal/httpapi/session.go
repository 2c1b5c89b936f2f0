package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
)

// maxLoginRequestBytes fits a token as the password. The endpoint is public, so the limit is small.
const maxLoginRequestBytes = 2 * auth.MaxTokenBytes

// sessionHandler serves cookie sessions.
type sessionHandler struct{ handler }

// describeUser returns CouchDB's user context.
func describeUser(principal *auth.Principal) map[string]any {
	switch {
	case principal == nil:
		return map[string]any{"name": nil, "roles": []string{}}
	case principal.Admin:
		return map[string]any{"name": principal.Name, "roles": []string{"_admin"}}
	}
	return map[string]any{"name": principal.Name, "roles": []string{}}
}

func (h *sessionHandler) getSession() error {
	if h.principal == nil && h.getBooleanParameter("basic", false) {
		return auth.ErrNoCredentials
	}
	info := map[string]any{"authentication_handlers": []string{"cookie", "default", "jwt"}}
	switch {
	case h.principal == nil:
	case h.request.Header.Get("Authorization") == "":
		info["authenticated"] = "cookie"
	case h.principal.HasToken():
		info["authenticated"] = "jwt"
	default:
		info["authenticated"] = "default"
	}
	return h.sendJSON(http.StatusOK, map[string]any{"ok": true, "userCtx": describeUser(h.principal), "info": info})
}

// loginRequest is the body of POST /_session.
type loginRequest struct {
	Name     string `json:"name"`
	Username string `json:"username"` // the spelling of couchbackup and the Cloudant SDKs
	Password string `json:"password"`
}

func (h *sessionHandler) decodeLogin() (login loginRequest, err error) {
	body, err := h.readBody(maxLoginRequestBytes)
	if err != nil {
		return login, err
	}
	// No syntax error is reported, because it can quote the password.
	switch mediaType, _ := h.parseContentType(); mediaType {
	case "application/json":
		if !jsontext.Value(body).IsValid() {
			return login, newBadRequestError("The request body must be a JSON object with the strings name and password.")
		}
		err = h.unmarshalRequest(body, &login)
		return login, err
	case "application/x-www-form-urlencoded":
		form, err := url.ParseQuery(string(body))
		if err != nil {
			return login, newBadRequestError("The request body must be a percent-encoded form with the fields name and password.")
		}
		return loginRequest{form.Get("name"), form.Get("username"), form.Get("password")}, nil
	}
	return login, newError(http.StatusUnsupportedMediaType, "bad_content_type", "Content-Type must be application/json or application/x-www-form-urlencoded")
}

func (h *sessionHandler) postSession() error {
	login, err := h.decodeLogin()
	if err != nil {
		return err
	}
	login.Name = cmp.Or(login.Name, login.Username)
	if login.Username != "" && login.Username != login.Name {
		return newBadRequestError("`name` and `username` have different values.")
	}
	principal, err := h.authenticateIfCurrent(func() (*auth.Principal, error) {
		return h.server.options.Authenticator.LogIn(h.writer, h.request, login.Name, login.Password)
	})
	if err != nil {
		h.writer.Header().Del("Set-Cookie")
		if errors.Is(err, auth.ErrUnauthorized) && h.query.Has("fail") {
			return h.sendSessionResult("fail", map[string]any{"error": "unauthorized", "reason": "Name or password is incorrect."})
		}
		return err
	}
	result := describeUser(principal)
	result["ok"] = true
	return h.sendSessionResult("next", result)
}

func (h *sessionHandler) deleteSession() error {
	h.writer.Header().Del("Set-Cookie") // a refreshed cookie
	if err := h.server.options.Authenticator.LogOut(h.writer, h.request); err != nil {
		return err
	}
	return h.sendSessionResult("next", map[string]any{"ok": true})
}

// redirectType is a path on this server.
var redirectType = parameterType{expected: "a path that starts with /", isValid: func(value string) bool {
	_, err := parseRedirectPath(value)
	return err == nil && strings.HasPrefix(value, "/")
}}

// parseRedirectPath keeps one leading slash, because browsers read //name and /\name as another host.
func parseRedirectPath(path string) (*url.URL, error) {
	return url.Parse("/" + strings.TrimLeft(path, `/\`))
}

// sendSessionResult sends result, as a redirect if the request has the parameter redirectName.
func (h *sessionHandler) sendSessionResult(redirectName string, result map[string]any) error {
	if !h.query.Has(redirectName) {
		return h.sendJSON(http.StatusOK, result)
	}
	location, err := parseRedirectPath(h.query.Get(redirectName))
	if err != nil {
		return err
	}
	h.writer.Header().Set("Location", location.String())
	return h.sendJSON(http.StatusFound, result)
}
