package httpapi

import (
	"net/http"
	"net/http/pprof"
)

// profileHandlers omits cmdline, which can hold credentials.
var profileHandlers = map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace}

// getProfile serves the URLs that `go tool pprof` requests.
func (h *nodeHandler) getProfile() error {
	if handler, found := profileHandlers[h.remainder]; found {
		return h.delegateRequest(handler)
	}
	return h.delegateRequest(pprof.Handler(h.remainder))
}
