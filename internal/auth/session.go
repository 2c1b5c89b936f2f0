package auth

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// SessionCookieName is CouchDB's name for the session cookie.
	SessionCookieName = "AuthSession"
	// SessionLifetime is how long a cookie is valid. A request in its second half extends it.
	SessionLifetime = 12 * time.Hour
)

// A cookie is base64url(MAC), a dot and a payload. The payload is base64url(cookieHeader, name). For
// a token, a dot and the token without its signature follow, so the cookie cannot serve as the token.
type cookieHeader struct {
	SessionID     sessionID
	ExpirySeconds int64
	// PasswordTag is derived from a user's password hash, so a new password invalidates the cookie.
	PasswordTag [8]byte
}

// sessionCookie is a cookie that this server has issued and that has not expired.
type sessionCookie struct {
	cookieHeader
	name, unsignedToken string
}

var errSessionInvalid = fmt.Errorf("%w: the session cookie is invalid or has expired", ErrUnauthorized)

// selectCookieName gives the console a name of this node's own, because a browser shares cookies among the ports of a host.
func (a *Authenticator) selectCookieName(request *http.Request) string {
	const consoleHeader, consoleCookiePrefix = "Coppice-Console", "CoppiceSession-"
	isConsole := request.Header.Get(consoleHeader) != ""
	if !isConsole && !strings.Contains(request.Header.Get("Cookie"), consoleCookiePrefix) {
		return SessionCookieName
	}
	digest := a.computeDigest("cookie name", "")
	if name := consoleCookiePrefix + hex.EncodeToString(digest[:4]); isConsole || len(request.CookiesNamed(name)) > 0 && mayBeConsoleLink(request) {
		return name
	}
	return SessionCookieName
}

// mayBeConsoleLink tells a download link or an image, which cannot set a header, from the request of an app's script.
// If the browser does not state the mode, an app's session takes precedence.
func mayBeConsoleLink(request *http.Request) bool {
	mode := request.Header.Get("Sec-Fetch-Mode")
	return request.Method == http.MethodGet && strings.Trim(request.URL.Path, "/") != "_session" &&
		(mode == "navigate" || mode == "no-cors" || mode == "" && len(request.CookiesNamed(SessionCookieName)) == 0)
}

// LogIn verifies a password or a token and sets the session cookie.
func (a *Authenticator) LogIn(writer http.ResponseWriter, request *http.Request, name, password string) (*Principal, error) {
	principal, err := a.verifyLogin(request, name, password)
	if err != nil {
		return nil, err
	}
	a.setSessionCookie(writer, request, principal, a.sessions.generateID())
	return principal, nil
}

// LogOut ends the session of the request's cookie, with its feeds, and tells the client to delete it.
func (a *Authenticator) LogOut(writer http.ResponseWriter, request *http.Request) error {
	a.setCookie(writer, request, "", -1)
	for _, sent := range request.CookiesNamed(a.selectCookieName(request)) {
		if cookie, isValid := a.decodeCookie(sent.Value); isValid {
			return a.endSession(cookie.name, cookie.SessionID)
		}
	}
	return nil
}

// RefreshSession sets a new cookie if the request was authenticated by one that is past half of its lifetime.
func (a *Authenticator) RefreshSession(writer http.ResponseWriter, request *http.Request, principal *Principal) {
	if principal.HasSession() && time.Until(principal.sessionExpiry) < SessionLifetime/2 {
		a.setSessionCookie(writer, request, principal, principal.sessionID)
	}
}

// HasSession reports whether a session cookie authenticated the principal.
func (p *Principal) HasSession() bool { return !p.sessionExpiry.IsZero() }

func (a *Authenticator) setSessionCookie(writer http.ResponseWriter, request *http.Request, principal *Principal, id sessionID) {
	header, suffix := cookieHeader{SessionID: id, ExpirySeconds: time.Now().Add(SessionLifetime).Unix()}, ""
	if token := principal.claims; token != nil {
		suffix = "." + a.encodeForCookie(token)
	} else {
		header.PasswordTag = a.computePasswordTag(principal.account)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // header has a fixed size
	payload := base64.RawURLEncoding.EncodeToString(append(encoded, principal.Name...)) + suffix
	a.setCookie(writer, request, a.computeSessionMAC(payload)+"."+payload, int(SessionLifetime/time.Second))
}

func (a *Authenticator) setCookie(writer http.ResponseWriter, request *http.Request, value string, maxAgeSeconds int) {
	cookie := &http.Cookie{
		Name: a.selectCookieName(request), Value: value, Path: "/", MaxAge: maxAgeSeconds,
		Expires:  time.Now().Add(time.Duration(maxAgeSeconds) * time.Second), // nano ignores Max-Age
		HttpOnly: true, Secure: request.TLS != nil || a.options.TrustProxy, SameSite: http.SameSiteLaxMode,
	}
	// A web app on a configured CORS origin needs the cookie on cross-site requests.
	if cookie.Secure && writer.Header().Get("Access-Control-Allow-Credentials") == "true" {
		cookie.SameSite = http.SameSiteNoneMode
	}
	http.SetCookie(writer, cookie)
}

func (a *Authenticator) computeSessionMAC(payload string) string {
	mac := a.computeDigest("cookie", payload)
	return base64.RawURLEncoding.EncodeToString(mac[:])
}

func (a *Authenticator) computePasswordTag(user *account) [8]byte {
	digest := a.computeDigest("password tag", string(user.record.getPasswordID()))
	return [8]byte(digest[:])
}

func (a *Authenticator) decodeCookie(value string) (cookie sessionCookie, isValid bool) {
	mac, payload, _ := strings.Cut(value, ".")
	if !hmac.Equal([]byte(mac), []byte(a.computeSessionMAC(payload))) {
		return cookie, false
	}
	payload, cookie.unsignedToken, _ = strings.Cut(payload, ".")
	decoded, base64Error := base64.RawURLEncoding.DecodeString(payload)
	headerBytes, headerError := binary.Decode(decoded, binary.BigEndian, &cookie.cookieHeader)
	cookie.name = string(decoded[headerBytes:])
	return cookie, base64Error == nil && headerError == nil && time.Now().Unix() < cookie.ExpirySeconds
}

func (a *Authenticator) verifySession(value string) (*Principal, error) {
	cookie, isValid := a.decodeCookie(value)
	if !isValid {
		return nil, errSessionInvalid
	}
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	var principal Principal
	if cookie.unsignedToken != "" {
		parsed := &claims{token: cookie.unsignedToken}
		token, _, err := jwt.NewParser().ParseUnverified(cookie.unsignedToken, parsed) // verified at the login
		if err != nil {
			return nil, errSessionInvalid
		}
		parsed.keyID, _ = token.Header["kid"].(string)
		holder, err := a.newTokenPrincipal(parsed)
		if err == nil {
			err = checkKnownGroups(holder)
		}
		if err != nil {
			return nil, err
		}
		principal = *holder
	} else if user := a.findAccount(cookie.name); user == nil {
		return nil, missingRecordError{errSessionInvalid}
	} else {
		principal = *user.principal
		if cookie.PasswordTag != a.computePasswordTag(user) {
			return nil, errSessionInvalid
		}
	}
	principal.sessionID, principal.sessionExpiry = cookie.SessionID, time.Unix(cookie.ExpirySeconds, 0)
	if err := a.checkValidity(&principal); err != nil {
		return nil, err
	}
	return &principal, nil
}
