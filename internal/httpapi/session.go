package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"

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
		login = loginRequest{form.Get("name"), form.Get("username"), form.Get("password")}
		maps.DeleteFunc(form, func(name string, _ []string) bool { return name == "name" || name == "username" || name == "password" })
		// An unknown field is not named either: it can be the rest of a password with an unescaped "&".
		if err != nil || len(form) > 0 {
			return login, newBadRequestError("The request body must be a percent-encoded form with only the fields name and password.")
		}
		return login, nil
	}
	return login, newError(http.StatusUnsupportedMediaType, "bad_content_type", "Content-Type must be application/json or application/x-www-form-urlencoded")
}

func (e *exchange) postSession() error {
	login, err := e.decodeLogin()
	if err != nil {
		return err
	}
	if login.Name = cmp.Or(login.Name, login.Username); login.Username != "" && login.Username != login.Name {
		return newBadRequestError("`name` and `username` have different values.")
	}
	principal, err := e.authenticateIfCurrent(func() (*auth.Principal, error) {
		return e.server.options.Authenticator.LogIn(e.writer, e.request, login.Name, login.Password)
	})
	if err != nil {
		e.writer.Header().Del("Set-Cookie")
		return err
	}
	result := describeUser(principal)
	result["ok"] = true
	return e.sendJSON(http.StatusOK, result)
}

func (e *exchange) deleteSession() error {
	e.writer.Header().Del("Set-Cookie") // a refreshed cookie
	return e.confirmAuthChange(e.server.options.Authenticator.LogOut(e.writer, e.request))
}
