package httpapi

import (
	"net/http"
	"net/url"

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

func (e *exchange) postSession() error {
	body, err := e.readBody(maxLoginRequestBytes)
	if err != nil {
		return err
	}
	var login struct {
		Name     string `json:"name"`
		Password string `json:"password"`
	}
	// Neither parser's error is reported, because it can quote the password.
	switch mediaType, _ := e.parseContentType(); mediaType {
	case "application/json":
		if e.unmarshalRequest(body, &login) != nil {
			return newBadRequestError("The request body must be a JSON object with the strings name and password.")
		}
	case "application/x-www-form-urlencoded":
		form, err := url.ParseQuery(string(body))
		if err != nil {
			return newBadRequestError("The request body is not a valid form.")
		}
		login.Name, login.Password = form.Get("name"), form.Get("password")
	default:
		return newError(http.StatusUnsupportedMediaType, "bad_content_type", "Content-Type must be application/json or application/x-www-form-urlencoded")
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
