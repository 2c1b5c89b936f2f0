package shardrouter

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store"
)

const (
	// scopeHeader holds the Scope of a forwarded request, which carries the forwarding hub's credential.
	scopeHeader = "X-Coppice-Shard-Scope"
	// Groups unite grants of any size. A Scope of more than maxHeaderScopeBytes precedes the body, and scopeHeader has scopeLengthPrefix and its length.
	maxHeaderScopeBytes = 64 << 10
	scopeLengthPrefix   = "length="
)

// attachScope adds encodedScope to the outgoing request.
func attachScope(request *http.Request, encodedScope []byte) {
	if len(encodedScope) <= maxHeaderScopeBytes {
		request.Header.Set(scopeHeader, base64.RawURLEncoding.EncodeToString(encodedScope))
		return
	}
	request.Header.Set(scopeHeader, scopeLengthPrefix+strconv.Itoa(len(encodedScope)))
	prependScope := func(body io.ReadCloser) io.ReadCloser {
		return struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(encodedScope), body), body}
	}
	// With GetBody, the transport repeats a request that has met a closed idle connection.
	if getBody := request.GetBody; getBody != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return prependScope(body), err
		}
	} else if request.Body == nil {
		request.GetBody = func() (io.ReadCloser, error) { return prependScope(http.NoBody), nil }
	}
	request.Body = prependScope(cmp.Or[io.ReadCloser](request.Body, http.NoBody))
	if request.ContentLength >= 0 {
		request.ContentLength += int64(len(encodedScope))
	}
}

// IsForwarded reports whether request claims to come from a Router.
func IsForwarded(request *http.Request) bool { return request.Header.Get(scopeHeader) != "" }

// ReadScope returns the Scope of a request that IsForwarded. Only a hub may be believed.
// body reads request.Body. Afterwards that and request.ContentLength are the caller's.
func ReadScope(request *http.Request, body io.Reader) (scope Scope, _ error) {
	encoded, err := readEncodedScope(request, body)
	if err == nil {
		err = json.Unmarshal(encoded, &scope, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return scope, fmt.Errorf("%w: header %s: %w", store.ErrInvalidArgument, scopeHeader, err)
	}
	return scope, nil
}

func readEncodedScope(request *http.Request, body io.Reader) ([]byte, error) {
	value, isInBody := strings.CutPrefix(request.Header.Get(scopeHeader), scopeLengthPrefix)
	if !isInBody {
		return base64.RawURLEncoding.DecodeString(value)
	}
	length, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(body, length))
	if request.ContentLength > 0 {
		request.ContentLength -= int64(len(encoded))
	}
	return encoded, err
}
