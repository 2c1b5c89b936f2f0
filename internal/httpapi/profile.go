package httpapi

import (
	"net/http"
	"net/http/pprof"
)

// profileHandlers omits cmdline, which can hold credentials.
var profileHandlers = map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace}

// getProfile serves the URLs that `go tool pprof` requests.
func (e *exchange) getProfile() error {
	if handler, found := profileHandlers[e.remainder]; found {
		return e.delegateRequest(handler)
	}
	return e.delegateRequest(pprof.Handler(e.remainder))
}
