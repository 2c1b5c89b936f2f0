// Package httpapi serves CouchDB's HTTP API and Coppice's additions to it.
//
// Every endpoint is a row of one route table (ListRoutes) that declares its permission. A database
// endpoint reaches documents only through a store.Handle that is bound to the caller's grants.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/console"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// DefaultStallTimeout is the default of Options.StallTimeout.
const DefaultStallTimeout = 60 * time.Second

// Options configures New. Node and Authenticator are required.
type Options struct {
	Node          *node.Node
	Authenticator *auth.Authenticator
	// Logger receives server errors and, at debug level, every request. Nil discards them.
	Logger *slog.Logger
	// CORSOrigins lists the browser origins that may call the API. Empty disables CORS.
	CORSOrigins []string
	// Version is Coppice's version, reported by GET /.
	Version string
	// Metrics is served at /metrics. Nil creates one without fsync and session histograms.
	Metrics *Metrics
	// AdmitConnection counts the connection of an authenticated request against its principal.
	// An error refuses the request with 503 and closes the connection. Nil admits every connection.
	AdmitConnection func(*http.Request, *auth.Principal) error
	// StallTimeout is the time that a client has to send or receive each 64 KiB of a body.
	StallTimeout time.Duration
	// RequestMemoryBytes bounds the memory of all large request bodies together. Past it, they get 503.
	RequestMemoryBytes int64
	// SpoolDirectory holds the large _bulk_docs requests for a sharded database. Empty selects the default for temporary files.
	SpoolDirectory string

	maxBulkDocumentBytes int64 // replaces MaxBulkDocumentBytes, in tests
}

type server struct {
	options Options
	node    *node.Node
	store   *store.Store
	router  *router
	budget  memoryBudget

	schedulers credentialSchedulers
	// shards is nil unless the node is a hub of a sharded fleet.
	shards *shardrouter.Hub

	missingCheckpoints *missingCheckpoints
	listedLeaves       *listedLeaves

	metrics, consoleAssets, consoleAPI http.Handler

	// compactions has the name of each database whose compaction a request started, and compactionErrors
	// the message of the latest one if it failed.
	compactions, compactionErrors sync.Map
}

// New returns the handler of the whole API. Change feeds end when their request's context is cancelled,
// so http.Server.BaseContext should be cancelled on shutdown. Sync sessions end when the node closes.
func New(options Options) *Handler {
	s := newServer(options)
	return &Handler{wrapCORS(s, options.CORSOrigins), s}
}

// A Handler serves the whole API.
type Handler struct {
	http.Handler
	server *server
}

// Run does the background work of a sharded fleet's hub until ctx ends. On any other node it returns at once.
func (h *Handler) Run(ctx context.Context) {
	if h.server.shards != nil {
		h.server.copyIndexes(ctx)
	}
}

func newServer(options Options) *server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Metrics == nil {
		options.Metrics = NewMetrics()
	}
	if options.StallTimeout == 0 {
		options.StallTimeout = DefaultStallTimeout
	}
	s := &server{
		options: options,
		node:    options.Node,
		store:   options.Node.Store(),
		budget:  memoryBudget{limitBytes: cmp.Or(options.RequestMemoryBytes, DefaultRequestMemoryBytes)},
		router:  newRouter(ListRoutes()),
		shards:  newShardHub(options.Node),
		metrics: options.Metrics.newHandler(options.Node),

		missingCheckpoints: newMissingCheckpoints(),
		listedLeaves:       newListedLeaves(),

		consoleAssets: console.NewAssetHandler(),
	}
	s.consoleAPI = console.NewAPIHandler(options.Node, s.summarizeShards)
	return s
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	start := time.Now()
	e := newExchange(s, writer, request)
	defer func() {
		e.release()
		s.recordRequest(e, time.Since(start))
	}()
	e.serve()
}

func (e *exchange) serve() {
	// A handler of another package may ignore a failed Write.
	if err := cmp.Or(e.dispatch(), e.accessError); err != nil {
		// The end of access is the cause of whatever the cancelled handler reports.
		err, e.isGuarded = cmp.Or(e.checkBinding(), err), false
		e.sendError(e.convertShardError(err))
	}
}

func (s *server) recordRequest(e *exchange, duration time.Duration) {
	s.options.Metrics.observeRequest(e.route, e.status, duration)
	if ctx := e.request.Context(); s.options.Logger.Enabled(ctx, slog.LevelDebug) {
		s.options.Logger.DebugContext(ctx, "request", "method", e.request.Method, "path", e.request.URL.EscapedPath(),
			"status", e.status, "duration", duration)
	}
}
