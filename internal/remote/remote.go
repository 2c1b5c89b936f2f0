// Package remote holds what every HTTP client of another server shares: URLs that may carry
// credentials, and error responses. No error of this package quotes a URL.
package remote

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
)

const maxErrorBytes = 64 << 10

// ParseURL accepts an http or https URL without query or fragment.
func ParseURL(serverURL string) (*url.URL, error) {
	address, err := url.Parse(serverURL)
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" ||
		address.RawQuery != "" || address.Fragment != "" {
		return nil, errors.New("a server URL must have the form http[s]://[user:password@]host[:port][/path], with special characters percent-encoded")
	}
	address.RawPath = strings.ReplaceAll(address.EscapedPath(), "+", "%2B") // see EscapeSegment
	return address, nil
}

// EscapeSegment escapes one segment of a path. It also escapes "+", which CouchDB decodes as a space,
// and "." and "..", which proxies resolve.
func EscapeSegment(text string) string {
	if text == "." || text == ".." {
		return strings.Repeat("%2E", len(text))
	}
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

// IsLoopbackHost reports whether host, which has no port, is this machine.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// RedactURL returns serverURL without its credentials.
func RedactURL(serverURL string) string {
	address, err := ParseURL(serverURL)
	if err != nil {
		return "(invalid URL)"
	}
	address.User = nil
	return address.String()
}

// SplitCredentials returns serverURL without credentials or a final slash, and a copy of header
// that carries the credentials unless header has an Authorization of its own.
func SplitCredentials(serverURL string, header http.Header) (string, http.Header, error) {
	address, err := ParseURL(serverURL)
	if err != nil {
		return "", nil, err
	}
	request := http.Request{Header: http.Header{}}
	if password, _ := address.User.Password(); address.User != nil {
		request.SetBasicAuth(address.User.Username(), password)
	}
	for name, values := range header {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	address.User = nil
	return strings.TrimRight(address.String(), "/"), request.Header, nil
}

// StatusError is an HTTP error response.
type StatusError struct {
	StatusCode int       `json:"-"`
	Kind       string    `json:"error"`
	Reason     string    `json:"reason"`
	Code       ErrorCode `json:"-"`
	// RetryAfter is the delay that the header of that name asks for, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (e *StatusError) Error() string {
	if e.Reason == "" {
		return fmt.Sprintf("%s (HTTP %d)", e.Kind, e.StatusCode)
	}
	return fmt.Sprintf("%s: %s (HTTP %d)", e.Kind, e.Reason, e.StatusCode)
}

// ReadStatusError describes an error response. A body that is not a JSON error is ignored.
func ReadStatusError(response *http.Response) *StatusError {
	statusError := &StatusError{StatusCode: response.StatusCode, Kind: http.StatusText(response.StatusCode)}
	_ = json.UnmarshalRead(io.LimitReader(response.Body, maxErrorBytes), statusError)
	statusError.Code = cmp.Or(ErrorCode(response.Header.Get(ErrorCodeHeader)), classifyLegacyReason(statusError))
	statusError.RetryAfter = parseRetryAfter(response.Header)
	return statusError
}

// parseRetryAfter accepts seconds, or a date on the clock of the response's Date header.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	responseTime, _ := http.ParseTime(header.Get("Date"))
	return max(0, retryTime.Sub(cmp.Or(responseTime, time.Now())))
}

// GetStatusCode returns the HTTP status of a *StatusError in err's chain, or 0.
func GetStatusCode(err error) int {
	if statusError, ok := errors.AsType[*StatusError](err); ok {
		return statusError.StatusCode
	}
	return 0
}

// DecodeReply decodes at most maxBytes of a successful response into reply, unless that is nil. It closes the body.
func DecodeReply(response *http.Response, maxBytes int64, reply any) error {
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return ReadStatusError(response)
	} else if reply == nil {
		return nil
	}
	return json.UnmarshalRead(io.LimitReader(response.Body, maxBytes), reply)
}
