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

func (e *exchange) getSession() error {
	if e.principal == nil && e.getBooleanParameter("basic", false) {
		return auth.ErrNoCredentials
	}
	info := map[string]any{"authentication_handlers": []string{"cookie", "default", "jwt"}}
	switch {
	case e.principal == nil:
	case e.request.Header.Get("Authorization") == "":
		info["authenticated"] = "cookie"
	case e.principal.Role != "":
		info["authenticated"] = "jwt"
	default:
		info["authenticated"] = "default"
	}
	return e.sendJSON(http.StatusOK, map[string]any{"ok": true, "userCtx": describeUser(e.principal), "info": info})
}

// loginRequest is the body of POST /_session.
type loginRequest struct {
	Name     string `json:"name"`
	Username string `json:"username"` // the spelling of couchbackup and the Cloudant SDKs
	Password string `json:"password"`
}

func (e *exchange) decodeLogin() (login loginRequest, err error) {
	body, err := e.readBody(maxLoginRequestBytes)
	if err != nil {
		return login, err
	}
	// No syntax error is reported, because it can quote the password.
	switch mediaType, _ := e.parseContentType(); mediaType {
	case "application/json":
		if !jsontext.Value(body).IsValid() {
			return login, newBadRequestError("The request body must be a JSON object with the strings name and password.")
		}
		err = e.unmarshalRequest(body, &login)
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

func (e *exchange) postSession() error {
	login, err := e.decodeLogin()
	if err != nil {
		return err
	}
	login.Name = cmp.Or(login.Name, login.Username)
	if login.Username != "" && login.Username != login.Name {
		return newBadRequestError("`name` and `username` have different values.")
	}
	principal, err := e.authenticateIfCurrent(func() (*auth.Principal, error) {
		return e.server.options.Authenticator.LogIn(e.writer, e.request, login.Name, login.Password)
	})
	if err != nil {
		e.writer.Header().Del("Set-Cookie")
		if errors.Is(err, auth.ErrUnauthorized) && e.query.Has("fail") {
			return e.sendSessionResult("fail", map[string]any{"error": "unauthorized", "reason": "Name or password is incorrect."})
		}
		return err
	}
	result := describeUser(principal)
	result["ok"] = true
	return e.sendSessionResult("next", result)
}

func (e *exchange) deleteSession() error {
	e.writer.Header().Del("Set-Cookie") // a refreshed cookie
	if err := e.server.options.Authenticator.LogOut(e.writer, e.request); err != nil {
		return err
	}
	return e.sendSessionResult("next", map[string]any{"ok": true})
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
func (e *exchange) sendSessionResult(redirectName string, result map[string]any) error {
	if !e.query.Has(redirectName) {
		return e.sendJSON(http.StatusOK, result)
	}
	location, err := parseRedirectPath(e.query.Get(redirectName))
	if err != nil {
		return err
	}
	e.writer.Header().Set("Location", location.String())
	return e.sendJSON(http.StatusFound, result)
}
