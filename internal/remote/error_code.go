package remote

import (
	"net/http"
	"strings"
)

// ErrorCodeHeader carries the ErrorCode of an error response, whose body keeps CouchDB's form.
const ErrorCodeHeader = "Coppice-Error-Code"

// An ErrorCode tells programs a cause that the status and the kind of an error response do not.
type ErrorCode string

// The codes. CodeOther is every other cause.
const (
	CodeOther          ErrorCode = "other"
	CodeRevoked        ErrorCode = "revoked"
	CodeExpired        ErrorCode = "expired"
	CodeKeyUnknown     ErrorCode = "key_unknown"
	CodeContentMissing ErrorCode = "content_missing"
)

// classifyLegacyReason returns the code of a response of release 0.4.0, which sends none.
func classifyLegacyReason(e *StatusError) ErrorCode {
	switch isUnauthorized := e.StatusCode == http.StatusUnauthorized; {
	case isUnauthorized && strings.HasSuffix(e.Reason, "was revoked"):
		return CodeRevoked
	case isUnauthorized && strings.Contains(e.Reason, "the token has expired"):
		return CodeExpired
	case isUnauthorized && strings.HasSuffix(e.Reason, "the token's signing key is not known to this server"):
		return CodeKeyUnknown
	case e.Kind == "not_downloaded" && strings.Contains(e.Reason, "no connected node has the content"):
		return CodeContentMissing
	}
	return CodeOther
}
