package auth

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"
)

const (
	// SessionCookieName is CouchDB's name for the session cookie.
	SessionCookieName = "AuthSession"
	// SessionLifetime is how long a user's cookie is valid. A request in its second half extends it.
	SessionLifetime = 12 * time.Hour
)

// A user's cookie is base64url(MAC, expiry in Unix seconds, name). The MAC also
// covers the password hash, so a new password invalidates the cookie. A token's
// cookie is the token.
const (
	cookieMACBytes    = 32
	cookieHeaderBytes = cookieMACBytes + 8
)

var errSessionInvalid = fmt.Errorf("%w: the session cookie is invalid or has expired", ErrUnauthorized)

// LogIn verifies a password or a token and sets the session cookie.
func (a *Authenticator) LogIn(writer http.ResponseWriter, request *http.Request, name, password string) (*Principal, error) {
	principal, err := a.verifyLogin(request, name, password)
	if err != nil {
		return nil, err
	}
	a.setSessionCookie(writer, request, principal)
	return principal, nil
}

// LogOut tells the client to delete its session cookie.
func (a *Authenticator) LogOut(writer http.ResponseWriter, request *http.Request) {
	a.setCookie(writer, request, "", -1)
}

// RefreshSession sets a new cookie if the request was authenticated by one that is past half of its lifetime.
func (a *Authenticator) RefreshSession(writer http.ResponseWriter, request *http.Request, principal *Principal) {
	if principal.HasSession() && time.Until(principal.sessionExpiry) < SessionLifetime/2 {
		a.setSessionCookie(writer, request, principal)
	}
}

// HasSession reports whether a user's session cookie authenticated the principal.
func (p *Principal) HasSession() bool { return !p.sessionExpiry.IsZero() }

func (a *Authenticator) setSessionCookie(writer http.ResponseWriter, request *http.Request, principal *Principal) {
	maxAgeSeconds := int(SessionLifetime / time.Second)
	if principal.claims != nil {
		a.setCookie(writer, request, principal.claims.token, maxAgeSeconds)
		return
	}
	payload := binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(SessionLifetime).Unix()))
	payload = append(payload, principal.Name...)
	mac := a.computeSessionMAC(principal.account, payload)
	a.setCookie(writer, request, base64.RawURLEncoding.EncodeToString(append(mac[:], payload...)), maxAgeSeconds)
}

func (a *Authenticator) setCookie(writer http.ResponseWriter, request *http.Request, value string, maxAgeSeconds int) {
	cookie := &http.Cookie{
		Name: SessionCookieName, Value: value, Path: "/", MaxAge: maxAgeSeconds,
		Expires:  time.Now().Add(time.Duration(maxAgeSeconds) * time.Second), // nano ignores Max-Age
		HttpOnly: true, Secure: request.TLS != nil || a.options.TrustProxy, SameSite: http.SameSiteLaxMode,
	}
	// A web app on a configured CORS origin needs the cookie on cross-site requests.
	if cookie.Secure && writer.Header().Get("Access-Control-Allow-Credentials") == "true" {
		cookie.SameSite = http.SameSiteNoneMode
	}
	http.SetCookie(writer, cookie)
}

func (a *Authenticator) computeSessionMAC(user *account, payload []byte) [32]byte {
	return a.computeDigest("session", string(user.record.PasswordHash)+string(payload))
}

func (a *Authenticator) verifySession(value string) (*Principal, error) {
	if isToken(value) {
		return a.VerifyToken(value)
	}
	decoded, err := base64.RawURLEncoding.DecodeString(value)
	if err != nil || len(decoded) <= cookieHeaderBytes {
		return nil, errSessionInvalid
	}
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	user := a.findAccount(string(decoded[cookieHeaderBytes:]))
	if user == nil {
		return nil, missingRecordError{errSessionInvalid}
	}
	mac := a.computeSessionMAC(user, decoded[cookieMACBytes:])
	principal := *user.principal
	principal.sessionExpiry = time.Unix(int64(binary.BigEndian.Uint64(decoded[cookieMACBytes:])), 0)
	if !hmac.Equal(mac[:], decoded[:cookieMACBytes]) || !time.Now().Before(principal.sessionExpiry) {
		return nil, errSessionInvalid
	}
	return &principal, nil
}
