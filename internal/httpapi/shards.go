package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// A hub answers a request for the sharded database in two steps. A shardedHandler sends requests with a shardrouter.Scope to the
// replicas, also to its own, and merges their answers. Each replica serves such a request with the handler of an unsharded database.

// documentPatterns lists the routes that concern only the document {id}, and so only its shard.
var documentPatterns = []string{"/{db}/{id}", "/{db}/{id}/{attachment}", localPattern, "/{db}/_resolve/{id}", "/{db}/_tree/{id}",
	"/{db}/_diff/{id}", "/{db}/_history/{id}", "/{db}/_revert/{id}"}

const localPattern = "/{db}/_local/{id}"

// firstShardPatterns lists the routes that shard 0 answers: it holds the design documents, and has the settings of every shard.
var firstShardPatterns = []string{"/{db}/_index", "/{db}/_index/_bulk_delete", "/{db}/_index/{path}", "/{db}/_security", "/{db}/_view_cleanup",
	"/{db}/_revs_limit", "/{db}/_policy", "/{db}/_devices"}

// ownReplicaRoutes lists the routes that apply to the replicas of the hub that gets the request.
var ownReplicaRoutes = []string{"GET /{db}/_link", "GET /{db}/_sync_status", "POST /{db}/_override_recovery"}

// shardedRoutes holds, by method and pattern, the routes that need more than one shard or more than the path to find theirs.
var shardedRoutes = map[string]func(*shardedHandler) error{
	"GET /{db}":                      (*shardedHandler).getDatabase,
	"PUT /{db}/_revs_limit":          (*shardedHandler).broadcastRequest,
	"POST /{db}/_compact":            (*shardedHandler).broadcastRequest,
	"POST /{db}/_ensure_full_commit": (*shardedHandler).ensureFullCommit,
	"POST /{db}":                     (*shardedHandler).postDocument,
	"COPY /{db}/{id}":                (*shardedHandler).copyDocument,
	"COPY " + localPattern:           (*shardedHandler).copyDocument,
	"POST /{db}/_bulk_docs":          (*shardedHandler).postBulkDocuments,
	"POST /{db}/_bulk_get":           (*shardedHandler).postBulkGet,
	"POST /{db}/_revs_diff":          (*shardedHandler).postRevisionsDiff,
	"POST /{db}/_missing_revs":       (*shardedHandler).postMissingRevisions,
	"GET /{db}/_changes":             (*shardedHandler).getChanges,
	"POST /{db}/_changes":            (*shardedHandler).getChanges,
	"GET /{db}/_all_docs":            (*shardedHandler).listDocuments,
	"POST /{db}/_all_docs":           (*shardedHandler).listDocuments,
	"GET /{db}/_design_docs":         (*shardedHandler).listDocuments,
	"POST /{db}/_design_docs":        (*shardedHandler).listDocuments,
	"POST /{db}/_find":               (*shardedHandler).findDocuments,
	"POST /{db}/_count":              (*shardedHandler).countDocuments,
	"POST /{db}/_explain":            (*shardedHandler).explainQuery,
	"GET /{db}/_attachment":          (*shardedHandler).serveAttachment,
	"PUT /{db}/_retained":            (*shardedHandler).putRetention,
	"GET /{db}/_conflicts":           (*shardedHandler).listConflicts,
	"GET /{db}/_quarantine":          (*shardedHandler).listQuarantine,
}

// newShardHub returns nil unless n is a hub of a sharded fleet.
func newShardHub(n *node.Node) *shardrouter.Hub {
	if n.GetShardMap() == nil || n.Role() != node.RoleHub {
		return nil
	}
	return &shardrouter.Hub{Name: n.Name(), Region: n.Region(), SendRequest: n.SendHubRequest}
}

// newShardRouter returns the router for principal, who has access.
func (s *server) newShardRouter(principal *auth.Principal, access store.Access) *shardrouter.Router {
	return &shardrouter.Router{
		Hub: s.shards, Map: s.node.GetShardMap(), Scope: shardrouter.Scope{Access: access},
		NewReservation: func() shardrouter.Reservation { return &shardReservation{memoryReservation{budget: &s.budget}} },
		ServeLocally: func(writer http.ResponseWriter, request *http.Request) {
			e := newExchange(s, writer, request)
			defer e.release()
			e.principal, e.isInProcess = principal, true
			e.serve()
		},
	}
}

type shardReservation struct{ memoryReservation }

func (r *shardReservation) Reserve(totalBytes int64) error { return r.reserveMemory(totalBytes) }
func (r *shardReservation) Release()                       { r.releaseMemory() }

// isForwardedByHub reports whether a hub has judged the caller's permission for the route.
func (e *exchange) isForwardedByHub() bool {
	return e.server.shards != nil && shardrouter.IsForwarded(e.request) && e.server.store.ShardLayout().IsSharded(e.databaseName) &&
		(e.isInProcess || (e.principal.Admin || e.principal.Role == auth.RoleHub) && !e.principal.IsReadOnly)
}

func (e *exchange) hasServerCredential() bool {
	return (e.principal.Role == auth.RoleHub || e.principal.Role == auth.RoleDepot) && !e.principal.IsReadOnly
}

// findOwningShard returns the one shard that the path concerns, if there is one.
func (e *exchange) findOwningShard(layout shard.Layout) (_ shard.Shard, isFound bool) {
	switch pattern := e.route.Pattern; {
	case pattern == localPattern, slices.Contains(firstShardPatterns, pattern):
		return layout.FindShard(document.LocalPrefix), true
	case strings.HasPrefix(pattern, "/{db}/_quarantine/{id}"):
		return layout.FindShard(store.FormatPendingRecordID(e.documentID)), true
	}
	return layout.FindShard(e.documentID), slices.Contains(documentPatterns, e.route.Pattern)
}

// isShardRoute reports whether replicas answer the route.
func (e *exchange) isShardRoute() bool {
	_, hasTarget := e.findOwningShard(e.server.store.ShardLayout())
	return hasTarget || shardedRoutes[e.route.Method+" "+e.route.Pattern] != nil
}

// routeToShards follows authorize. It either sets storedName to the shard that serves the request here, or answers it.
func (e *exchange) routeToShards() (isAnswered bool, _ error) {
	layout := e.server.store.ShardLayout()
	logicalName, namedShard := layout.ParseDatabaseName(e.databaseName)
	if !layout.IsSharded(logicalName) {
		return false, nil
	}
	target, hasTarget := e.findOwningShard(layout)
	if !namedShard.IsWhole() {
		if slices.Contains(documentPatterns, e.route.Pattern) && target != namedShard {
			return true, newError(http.StatusMisdirectedRequest, kindWrongShard, "Document %.250q belongs to %v, expected %v.", e.documentID, target, namedShard)
		} else if e.principal.Admin || e.principal.Role == auth.RoleHub || e.hasServerCredential() && e.server.node.GetShardMap().AwaitsFormerHub(e.principal.Name) {
			return false, nil
		}
		err := e.server.node.CheckConverted()
		return err != nil, err
	}
	router := e.server.newShardRouter(e.principal, e.access)
	serve := shardedRoutes[e.route.Method+" "+e.route.Pattern]
	switch conversionError := e.server.node.CheckConverted(); {
	case serve == nil && !hasTarget:
		return e.routeToNode()
	case shardrouter.IsForwarded(e.request):
		return e.assumeScope(router)
	case conversionError != nil:
		return true, conversionError
	case serve == nil && e.route.Pattern != localPattern && router.IsLocal(target):
		e.storedName = target.QualifyName(logicalName)
		return false, nil
	}
	h := &shardedHandler{handler{e}, router, e.request.Context()}
	if serve == nil {
		return true, h.forwardRequest(target, e.route.Pattern == localPattern)
	} else if err := e.parseInput(); err != nil {
		return true, err
	}
	return true, serve(h)
}

// routeToNode handles the routes that concern no document.
func (e *exchange) routeToNode() (isAnswered bool, _ error) {
	if e.route.Permission == PermissionAuthenticated || slices.Contains(ownReplicaRoutes, e.route.Method+" "+e.route.Pattern) {
		return false, nil
	}
	if e.route.Method == http.MethodPut && e.route.Pattern == "/{db}" {
		return true, store.ErrDatabaseExists
	}
	if e.route.Pattern == "/{db}/_override_recovery" {
		return true, bind((*shardMapHandler).overrideRecovery)(e)
	}
	if e.route.Method == http.MethodGet && e.route.Pattern == "/{db}/_sync" {
		_, upstreams := e.principal.GetUpstreams()
		return true, newError(http.StatusMisdirectedRequest, kindWrongShard, "Database %q is sharded, so sync with a gateway. The credential's upstreams are %q.", e.databaseName, upstreams)
	}
	return true, newBadRequestError("On a hub, %s %s does not apply to the sharded database %q.", e.route.Method, e.route.Pattern, e.databaseName)
}

// assumeScope prepares a forwarded request for the replica that it names.
func (e *exchange) assumeScope(router *shardrouter.Router) (isAnswered bool, _ error) {
	if !e.isForwardedByHub() {
		return true, newError(http.StatusForbidden, "forbidden", "Only a hub may forward a request.")
	}
	hadBody := e.request.ContentLength != 0
	scope, err := shardrouter.ReadScope(e.request, &deadlineReader{body: &e.requestBody})
	if err != nil {
		return true, err
	} else if hadBody && e.request.ContentLength == 0 {
		e.setReadDeadline(time.Time{}) // No handler reads on to the end of the body, which would clear it.
	}
	target := shard.Shard{Index: scope.ShardIndex, Count: router.Map.Count}
	if target.Index < 0 || target.Index >= target.Count || !router.IsLocal(target) && !scope.IsCheckpointCopy {
		return true, shardrouter.ErrShardUnavailable // The map of the forwarding hub differs.
	}
	e.scope, e.access, e.storedName = &scope, scope.Access, target.QualifyName(e.databaseName)
	// The forwarding hub bounds its client's stalls, during which it reads from one shard and not from the others.
	e.stallTimeout = maxFeedWait
	return false, nil
}

// convertShardError keeps a replica that is missing from appearing as a missing database, and passes on a replica's own answer.
func (e *exchange) convertShardError(err error) error {
	if failure, isRelayed := errors.AsType[*shardrouter.ReplicaError](err); isRelayed {
		if code := failure.Header.Get(remote.ErrorCodeHeader); code != "" {
			return &codedError{&apiError{failure.Status, failure.Kind, failure.Reason}, remote.ErrorCode(code)}
		}
		return &apiError{failure.Status, failure.Kind, failure.Reason}
	} else if e.storedName != "" && errors.Is(err, store.ErrDatabaseNotFound) {
		return shardrouter.ErrShardUnavailable
	}
	return err
}

// shardedHandler serves a request for the sharded database from the answers of its shards.
type shardedHandler struct {
	handler
	router *shardrouter.Router
	// ctx ends when the caller's access does.
	ctx context.Context
}

// forwardRequest lets target answer. concernsLocalDocument adds the incarnation id, to which a checkpoint is bound.
func (h *shardedHandler) forwardRequest(target shard.Shard, concernsLocalDocument bool) error {
	request := h.request.WithContext(h.ctx)
	request.Body = io.NopCloser(&deadlineReader{body: &h.requestBody})
	return h.forwardAs(request, target, concernsLocalDocument)
}

func (h *shardedHandler) forwardAs(request *http.Request, target shard.Shard, concernsLocalDocument bool) error {
	if concernsLocalDocument {
		if err := h.loadIncarnationID(); err != nil {
			return err
		}
	}
	return h.router.Forward(&h.response, request, target)
}

// buildRequest returns the caller's request with body. The values in parameters override those of a route of CouchDB.
func (h *shardedHandler) buildRequest(method, parameters string, body []byte) *shardrouter.Request {
	path := strings.TrimPrefix(strings.TrimPrefix(h.route.Pattern, "/{db}"), "/")
	return &shardrouter.Request{Method: method, Path: path, RawQuery: h.request.URL.RawQuery + "&" + parameters, Body: body}
}

// scatterRows returns the responses of Router.Scatter before the first of their rows in arrayName. They are closed after the response.
func (h *shardedHandler) scatterRows(arrayName string, buildRequest func(shardIndex int) *shardrouter.Request) (shardrouter.Responses, error) {
	responses, err := h.router.Scatter(h.ctx, buildRequest)
	if err != nil {
		return nil, err
	}
	h.cleanups = append(h.cleanups, responses.Close)
	return responses, responses.BeginRows(arrayName)
}

// newRowAppender returns a function that appends prefix and a row to a JSON array.
func (h *shardedHandler) newRowAppender(prefix string) func(row jsontext.Value) error {
	rowCount := 0
	return func(row jsontext.Value) error {
		h.appendSeparator(rowCount)
		h.buffer, rowCount = append(append(h.buffer, prefix...), row...), rowCount+1
		return h.flushIfFull()
	}
}

// splitByShard returns the items of each shard, and the shard of each item.
func splitByShard[T any](h *shardedHandler, items []T, getID func(T) string) (groups [][]T, shardIndexes []int) {
	groups = make([][]T, h.router.Map.Count)
	for _, item := range items {
		index := h.router.Map.FindShard(getID(item)).Index
		groups[index], shardIndexes = append(groups[index], item), append(shardIndexes, index)
	}
	return groups, shardIndexes
}

// encodeShardRequest encodes values that were decoded from JSON, which cannot fail.
func encodeShardRequest(value any) []byte {
	body, _ := json.Marshal(value, jsontext.AllowDuplicateNames(true))
	return body
}
