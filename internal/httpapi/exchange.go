package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// exchange is the state of one request and its response.
type exchange struct {
	pathParameters
	queryParameters // its route is nil until the path has matched
	requestBody
	response

	server *server

	principal *auth.Principal // nil on a public route without valid credentials
	access    store.Access    // the grants of principal in the database named by {db}
	handle    *store.Handle   // nil if the route's requirement is requireNothing

	// storedName is the shard that serves a request for a sharded database, or "".
	storedName string
	// scope is set in a request that a hub has forwarded to a replica. isInProcess tells that this hub has, for principal.
	scope       *shardrouter.Scope
	isInProcess bool

	// clientContext is the context of the request before bindRequest. Only a bounded wait that follows a write may use it.
	clientContext context.Context

	cleanups []func() // run after the response, such as the release of blob pins
}

// handler is embedded by each type that serves a group of routes.
type handler struct{ *exchange }

func (h *handler) setExchange(e *exchange) { h.exchange = e }

// bind returns a function that calls serve on a new handler for each request.
func bind[H any, P interface {
	*H
	setExchange(*exchange)
}](serve func(P) error) func(*exchange) error {
	return func(e *exchange) error {
		h := P(new(H))
		h.setExchange(e)
		return serve(h)
	}
}

func newExchange(s *server, writer http.ResponseWriter, request *http.Request) *exchange {
	e := &exchange{server: s, clientContext: request.Context()}
	e.requestBody = requestBody{memoryReservation: memoryReservation{budget: &s.budget}, request: request, deadlines: &e.response}
	e.initialize(writer, s.options.StallTimeout)
	e.requestContext, e.checkAccess = request.Context(), e.recheckAccess
	if request.ContentLength != 0 {
		// Bounds the time that net/http spends discarding a body that the route does not read.
		e.setReadDeadline(time.Now().Add(e.stallTimeout))
	}
	return e
}

func (e *exchange) dispatch() error {
	if err := e.findRoute(); err != nil {
		return err
	}
	if err := e.checkDetached(); err != nil {
		return err
	}
	// Authentication reads the store, and so waits for a rebuild.
	if e.route.Pattern == "/_up" {
		if err := e.server.store.CheckAvailable(); err != nil {
			return err
		}
	}
	if !e.isInProcess {
		if err := e.authorize(e.route); err != nil {
			return err
		}
	}
	if err := e.bindRequest(); err != nil {
		return err
	}
	if e.route.requirement == requireCredentialRecords {
		if err := e.server.node.CheckCredentialRecords(); err != nil {
			return err
		}
	}
	if e.server.shards != nil {
		if isAnswered, err := e.routeToShards(); isAnswered {
			return err
		}
	}
	if err := e.parseInput(); err != nil {
		return err
	}
	if e.route.requirement != requireNothing && strings.HasPrefix(e.route.Pattern, "/{db}") && (e.storedName != "" || !e.server.node.IsRouted(e.databaseName)) {
		if err := e.openDatabase(); err != nil {
			return err
		}
	}
	defer e.endScheduling()
	if err := e.startScheduling(); err != nil {
		return err
	}
	return e.route.serve(e)
}

func (e *exchange) openDatabase() error {
	// System databases hold credentials. Only native sync reaches them, under the grants from auth.
	if store.IsSystemDatabase(e.databaseName) && !e.isSyncSession() {
		return store.ErrDatabaseNotFound
	}
	database, err := e.server.store.Database(cmp.Or(e.storedName, e.databaseName))
	if err != nil {
		return err
	}
	if e.route.requirement == requireReady {
		e.handle, err = e.server.node.OpenClientHandle(database, e.access)
		return err
	}
	e.handle = database.WithAccess(e.access)
	return nil
}

// writingPatterns lists the routes with PermissionDatabase whose POST is no query.
var writingPatterns = []string{"/{db}", "/{db}/_bulk_docs", "/{db}/_resolve/{id}", "/{db}/_revert/{id}", "/{db}/_rollback_report", "/{db}/_retained"}

// changesState tells that the response reports a change. It is then sent even if access has ended since, as by that change.
func (r *Route) changesState() bool {
	if r.Method == http.MethodPost && r.Permission == PermissionDatabase {
		return slices.Contains(writingPatterns, r.Pattern)
	}
	return r.Method != http.MethodGet
}

func (e *exchange) isSyncSession() bool {
	return e.route.Method == http.MethodGet && e.route.Pattern == "/{db}/_sync"
}

func (e *exchange) release() {
	for _, cleanup := range e.cleanups {
		cleanup()
	}
	e.releaseBuffer()
	e.releaseMemory()
}
