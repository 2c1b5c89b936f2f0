package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
)

// router is a trie of path segments. http.ServeMux does not fit: it redirects paths with "//" or
// "..", which are legal in attachment names, and refuses overlapping patterns such as
// /{db}/_changes and /_users/{id}. A literal segment wins over a parameter, without backtracking.
type router struct {
	literals  map[string]*router
	parameter string // "{db}", "{id}", "{attachment}" or "{path}"; "" if child is nil
	child     *router
	endpoints map[string]endpoint // by method
}

// endpoint is a route with its input.
type endpoint struct {
	route *Route
	input routeInput
}

// pathParameters holds the unescaped parameters of a matched path.
type pathParameters struct {
	databaseName string
	documentID   string
	remainder    string // {attachment} or {path}
}

func newRouter(routes []Route) *router {
	root := &router{}
	for index := range routes {
		route, current := &routes[index], root
		for _, segment := range splitPath(route.Pattern) {
			if segment == "{path}" {
				current.addRoute(route) // {path} may be empty
			}
			current = current.addSegment(segment)
		}
		current.addRoute(route)
	}
	return root
}

func (r *router) addSegment(segment string) *router {
	if strings.HasPrefix(segment, "{") {
		if r.child == nil {
			r.parameter, r.child = segment, &router{}
		}
		return r.child
	}
	if r.literals == nil {
		r.literals = map[string]*router{}
	}
	if r.literals[segment] == nil {
		r.literals[segment] = &router{}
	}
	return r.literals[segment]
}

func (r *router) addRoute(route *Route) {
	if r.endpoints == nil {
		r.endpoints = map[string]endpoint{}
	}
	r.endpoints[route.Method] = endpoint{route, findRouteInput(route)}
}

func splitPath(path string) []string {
	if path = strings.TrimSuffix(strings.TrimPrefix(path, "/"), "/"); path == "" {
		return nil
	}
	return strings.Split(path, "/")
}

// splitRequestPath returns the unescaped segments of a path. "_local%2Fx" becomes two segments, like
// "_local/x". "_design/x" becomes one, a document id, unless a design function such as _view follows.
func splitRequestPath(escapedPath string) ([]string, error) {
	segments := splitPath(escapedPath)
	// CouchDB ignores the empty segment that follows a server or database URL with a trailing slash.
	for index := range 2 {
		end := index
		for end+1 < len(segments) && segments[end] == "" {
			end++
		}
		if end > index {
			segments = slices.Delete(segments, index, end)
		}
	}
	for index, segment := range segments {
		var err error
		if segments[index], err = url.PathUnescape(segment); err != nil {
			return nil, newBadRequestError("Invalid percent-encoding in path segment %d", index+1)
		}
	}
	if len(segments) < 2 {
		return segments, nil
	}
	if prefix, name, found := strings.Cut(segments[1], "/"); found && (prefix == "_local" || prefix == "_design") {
		segments = slices.Replace(segments, 1, 2, prefix, name)
	}
	switch {
	case len(segments) > 3 && segments[1] == "_design" && strings.HasPrefix(segments[3], "_"):
	case len(segments) > 2 && segments[1] == "_design":
		segments = slices.Replace(segments, 1, 3, document.DesignPrefix+segments[2])
	case len(segments) == 4 && segments[2] == "_design" && slices.Contains([]string{"_tree", "_diff", "_history", "_revert", "_resolve"}, segments[1]):
		segments = slices.Replace(segments, 2, 4, document.DesignPrefix+segments[3])
	}
	return segments, nil
}

// matchPath returns the endpoints of a path by method, or nil.
func (r *router) matchPath(segments []string, parameters *pathParameters) map[string]endpoint {
	for index, segment := range segments {
		if literal := r.literals[segment]; literal != nil {
			r = literal
			continue
		}
		switch r.parameter {
		case "":
			return nil
		case "{db}":
			parameters.databaseName = segment
		case "{id}":
			parameters.documentID = segment
		default:
			parameters.remainder = strings.Join(segments[index:], "/")
			return r.child.endpoints
		}
		r = r.child
	}
	return r.endpoints
}

// findRoute sets the route, its input and the path parameters of the request.
func (e *exchange) findRoute() error {
	// EscapedPath alone would turn %2F into a separator if the path has a character such as an unescaped "|".
	segments, err := splitRequestPath(cmp.Or(e.request.URL.RawPath, e.request.URL.EscapedPath()))
	if err != nil {
		return err
	}
	endpoints := e.server.router.matchPath(segments, &e.pathParameters)
	if endpoints == nil {
		return errMissing
	}
	method := e.request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	e.endpoint = endpoints[method]
	e.isLenient = e.input.ignoresUnknown
	if e.route == nil {
		allowed := strings.Join(slices.Sorted(maps.Keys(endpoints)), ",")
		allowed = strings.Replace(allowed, "GET", "GET,HEAD", 1)
		e.writer.Header().Set("Allow", allowed)
		return newError(http.StatusMethodNotAllowed, "method_not_allowed", "Only %s allowed", allowed)
	}
	return nil
}
