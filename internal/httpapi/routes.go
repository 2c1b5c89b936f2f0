package httpapi

import "net/http"

// Permission is what a caller needs to use a route.
type Permission int

// The permissions, from strictest to weakest. The zero value is the strictest.
const (
	// PermissionAdmin requires a server administrator.
	PermissionAdmin Permission = iota
	// PermissionDatabase requires a grant in the database; store.Handle then enforces the channels.
	PermissionDatabase
	// PermissionAuthenticated requires any valid credential.
	PermissionAuthenticated
	// PermissionPublic requires nothing.
	PermissionPublic
)

// Route is one endpoint. A GET route also answers HEAD.
type Route struct {
	Method string
	// Pattern is a path in which {db} is a database name, {id} is a document id or other name,
	// and a final {attachment} or {path} is the rest of the path.
	Pattern    string
	Permission Permission

	serve       func(*exchange) error
	requirement databaseRequirement
}

// databaseRequirement is the state that the database named by {db} must be in.
type databaseRequirement int

const (
	requireReady    databaseRequirement = iota // exists and is not catching up
	requireExisting                            // exists
	requireNothing                             // the route gets no handle
)

const methodCopy = "COPY"

// ListRoutes returns every endpoint.
func ListRoutes() []Route {
	const (
		get, put, post, remove        = http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete
		public, user, database, admin = PermissionPublic, PermissionAuthenticated, PermissionDatabase, PermissionAdmin
	)
	routes := []Route{
		{get, "/", public, (*exchange).getWelcome, requireNothing},
		{get, "/_up", public, (*exchange).getHealth, requireNothing},
		{get, "/_uuids", user, (*exchange).getUUIDs, requireNothing},
		{get, "/_all_dbs", user, (*exchange).listDatabases, requireNothing},
		{get, "/_status", admin, (*exchange).getStatus, requireNothing},
		{get, "/_active_tasks", admin, (*exchange).listActiveTasks, requireNothing},
		{post, "/_replicate", admin, (*exchange).postReplication, requireNothing},
		{put, "/_online", admin, (*exchange).putOnline, requireNothing},
		{post, "/_acknowledge_damage", admin, (*exchange).acknowledgeDamage, requireNothing},
		{get, "/_backup", admin, (*exchange).getBackup, requireNothing},
		{get, "/metrics", admin, (*exchange).getMetrics, requireNothing},
		{get, "/_debug/pprof/{path}", admin, (*exchange).getProfile, requireNothing},
		{get, "/_utils/{path}", public, (*exchange).getConsoleAsset, requireNothing},
		{get, "/_utils/api/{path}", admin, (*exchange).getConsoleData, requireNothing},

		{get, "/{db}", database, (*exchange).getDatabase, requireReady},
		{put, "/{db}", admin, (*exchange).createDatabase, requireNothing},
		{remove, "/{db}", admin, (*exchange).deleteDatabase, requireExisting},
		{get, "/{db}/_revs_limit", database, (*exchange).getRevsLimit, requireExisting},
		{put, "/{db}/_revs_limit", admin, (*exchange).putRevsLimit, requireExisting},
		{get, "/{db}/_security", database, (*exchange).getSecurity, requireExisting},
		{put, "/{db}/_security", admin, (*exchange).putSecurity, requireExisting},
		{post, "/{db}/_compact", admin, (*exchange).startCompaction, requireExisting},
		{post, "/{db}/_view_cleanup", admin, (*exchange).cleanUpViews, requireExisting},
		{post, "/{db}/_ensure_full_commit", database, (*exchange).ensureFullCommit, requireReady},

		{post, "/{db}", database, (*exchange).postDocument, requireReady},
		{get, "/{db}/{id}", database, (*exchange).getDocument, requireReady},
		{put, "/{db}/{id}", database, (*exchange).putDocument, requireReady},
		{remove, "/{db}/{id}", database, (*exchange).deleteDocument, requireReady},
		{methodCopy, "/{db}/{id}", database, (*exchange).copyDocument, requireReady},
		{get, "/{db}/{id}/{attachment}", database, (*exchange).getAttachment, requireReady},
		{put, "/{db}/{id}/{attachment}", database, (*exchange).putAttachment, requireReady},
		{remove, "/{db}/{id}/{attachment}", database, (*exchange).deleteAttachment, requireReady},
		{get, "/{db}/_local/{id}", database, (*exchange).getLocalDocument, requireReady},
		{put, "/{db}/_local/{id}", database, (*exchange).putLocalDocument, requireReady},
		{remove, "/{db}/_local/{id}", database, (*exchange).deleteLocalDocument, requireReady},

		{post, "/{db}/_bulk_docs", database, (*exchange).postBulkDocuments, requireReady},
		{post, "/{db}/_bulk_get", database, (*exchange).postBulkGet, requireReady},
		{post, "/{db}/_revs_diff", database, (*exchange).postRevisionsDiff, requireReady},
		{post, "/{db}/_missing_revs", database, (*exchange).postMissingRevisions, requireReady},
		{get, "/{db}/_changes", database, (*exchange).getChanges, requireReady},
		{post, "/{db}/_changes", database, (*exchange).getChanges, requireReady},
		{get, "/{db}/_all_docs", database, (*exchange).listAllDocuments, requireReady},
		{post, "/{db}/_all_docs", database, (*exchange).listAllDocuments, requireReady},
		{get, "/{db}/_design_docs", database, (*exchange).listDesignDocuments, requireReady},
		{post, "/{db}/_design_docs", database, (*exchange).listDesignDocuments, requireReady},

		{get, "/{db}/_conflicts", database, (*exchange).listConflicts, requireReady},
		{post, "/{db}/_resolve/{id}", database, (*exchange).resolveConflict, requireReady},
		{get, "/{db}/_tree/{id}", database, (*exchange).getTree, requireReady},

		{get, "/{db}/_sync", database, (*exchange).acceptSync, requireExisting},
		{post, "/{db}/_sync", admin, (*exchange).postSync, requireExisting},
		{get, "/{db}/_sync_status", admin, (*exchange).getSyncStatus, requireExisting},
		{get, "/{db}/_refused/{id}", admin, (*exchange).exportRefused, requireExisting},
		{remove, "/{db}/_refused/{id}", admin, (*exchange).discardRefused, requireExisting},
		{get, "/{db}/_devices", admin, (*exchange).listDevices, requireExisting},
		{get, "/{db}/_link", admin, (*exchange).getLink, requireExisting},
		{put, "/{db}/_link", admin, (*exchange).putLink, requireNothing},
		{remove, "/{db}/_link", admin, (*exchange).deleteLink, requireExisting},
		{post, "/{db}/_override_recovery", admin, (*exchange).overrideRecovery, requireExisting},
	}
	routes = append(routes, listUnimplementedRoutes()...)
	return append(routes, listAuthRoutes()...)
}

type unimplementedFeature struct{ pattern, feature string }

// unimplementedFeatures lists the CouchDB endpoints that answer 501, so that a client never takes
// their absence for an empty result.
var unimplementedFeatures = []unimplementedFeature{
	{"/{db}/_find", "Mango queries (_find)"},
	{"/{db}/_explain", "Mango queries (_explain)"},
	{"/{db}/_index/{path}", "Mango indexes"},
	{"/{db}/_temp_view", "JavaScript views"},
	{"/{db}/_design/{id}/_view/{path}", "JavaScript views"},
	{"/{db}/_design/{id}/_info", "JavaScript views"},
	{"/{db}/_design/{id}/_show/{path}", "JavaScript show functions"},
	{"/{db}/_design/{id}/_list/{path}", "JavaScript list functions"},
	{"/{db}/_design/{id}/_update/{path}", "JavaScript update functions"},
	{"/{db}/_design/{id}/_rewrite/{path}", "URL rewrites"},
	{"/{db}/_design/{id}/_search/{path}", "Search indexes"},
	{"/{db}/_partition/{path}", "Partitioned databases"},
	{"/{db}/_purge", "Purge requests"},
	{"/{db}/_local_docs", "Listings of local documents"},
	{"/_db_updates", "Server-wide change feeds"},
	{"/_replicator/{path}", "Replication documents (use /_replicate or /{db}/_link)"},
	{"/_scheduler/{path}", "Scheduler endpoints (use /_active_tasks)"},
}

func listUnimplementedRoutes() []Route {
	var routes []Route
	for _, endpoint := range unimplementedFeatures {
		serve := func(*exchange) error { return newUnimplementedError(endpoint.feature) }
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
			routes = append(routes, Route{method, endpoint.pattern, PermissionAuthenticated, serve, requireNothing})
		}
	}
	return routes
}
