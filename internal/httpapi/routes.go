package httpapi

import (
	"net/http"
	"slices"
)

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
	// requireCredentialRecords is requireExisting on a node that has caught up on users, credentials and policies. Its route needs no {db}.
	requireCredentialRecords
)

const methodCopy = "COPY"

// ListRoutes returns every endpoint.
func ListRoutes() []Route {
	const (
		get, put, post, remove        = http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete
		public, user, database, admin = PermissionPublic, PermissionAuthenticated, PermissionDatabase, PermissionAdmin
	)
	routes := []Route{
		{get, "/", public, bind((*nodeHandler).getWelcome), requireNothing},
		{get, "/_up", public, bind((*nodeHandler).getHealth), requireNothing},
		{get, "/_uuids", user, bind((*nodeHandler).getUUIDs), requireNothing},
		{get, "/_all_dbs", user, bind((*nodeHandler).listDatabases), requireNothing},
		{get, "/_status", admin, bind((*nodeHandler).getStatus), requireNothing},
		{get, "/_active_tasks", admin, bind((*nodeHandler).listActiveTasks), requireNothing},
		{post, "/_replicate", admin, bind((*syncHandler).postReplication), requireNothing},
		{put, "/_online", admin, bind((*nodeHandler).putOnline), requireNothing},
		{put, "/_attachments_paused", admin, bind((*nodeHandler).putAttachmentsPaused), requireNothing},
		{post, "/_acknowledge_damage", admin, bind((*nodeHandler).acknowledgeDamage), requireNothing},
		{get, "/_backup", admin, bind((*nodeHandler).getBackup), requireNothing},
		{put, "/_backup/{id}", admin, bind((*nodeHandler).confirmBackup), requireNothing},
		{post, "/_objects/migrate", admin, bind((*nodeHandler).migrateAttachments), requireNothing},
		{get, "/_objects/holds", admin, bind((*nodeHandler).listHolds), requireNothing},
		{remove, "/_objects/holds/{id}", admin, bind((*nodeHandler).releaseHold), requireNothing},
		{get, "/metrics", admin, bind((*nodeHandler).getMetrics), requireNothing},
		{get, "/_debug/pprof/{path}", admin, bind((*nodeHandler).getProfile), requireNothing},
		{get, "/_utils/{path}", public, bind((*nodeHandler).getConsoleAsset), requireNothing},
		{get, "/_utils/api/{path}", admin, bind((*nodeHandler).getConsoleData), requireNothing},

		{get, "/{db}", database, bind((*databaseHandler).getDatabase), requireReady},
		{put, "/{db}", admin, bind((*databaseHandler).createDatabase), requireNothing},
		{remove, "/{db}", admin, bind((*databaseHandler).deleteDatabase), requireExisting},
		{get, "/{db}/_revs_limit", database, bind((*databaseHandler).getRevsLimit), requireExisting},
		{put, "/{db}/_revs_limit", admin, bind((*databaseHandler).putRevsLimit), requireExisting},
		{get, "/{db}/_security", database, bind((*databaseHandler).getSecurity), requireExisting},
		{put, "/{db}/_security", admin, bind((*databaseHandler).putSecurity), requireExisting},
		{post, "/{db}/_compact", admin, bind((*databaseHandler).startCompaction), requireExisting},
		{post, "/{db}/_view_cleanup", admin, bind((*databaseHandler).cleanUpViews), requireExisting},
		{post, "/{db}/_ensure_full_commit", database, bind((*databaseHandler).ensureFullCommit), requireReady},

		{post, "/{db}", database, bind((*documentWriter).postDocument), requireReady},
		{get, "/{db}/{id}", database, bind((*documentReader).getDocument), requireReady},
		{put, "/{db}/{id}", database, bind((*documentWriter).putDocument), requireReady},
		{remove, "/{db}/{id}", database, bind((*documentWriter).deleteDocument), requireReady},
		{methodCopy, "/{db}/{id}", database, bind((*documentWriter).copyDocument), requireReady},
		{get, "/{db}/{id}/{attachment}", database, bind((*documentReader).getAttachment), requireReady},
		{put, "/{db}/{id}/{attachment}", database, bind((*documentWriter).putAttachment), requireReady},
		{remove, "/{db}/{id}/{attachment}", database, bind((*documentWriter).deleteAttachment), requireReady},
		{get, "/{db}/_local/{id}", database, bind((*documentReader).getLocalDocument), requireReady},
		{put, "/{db}/_local/{id}", database, bind((*documentWriter).putLocalDocument), requireReady},
		{remove, "/{db}/_local/{id}", database, bind((*documentWriter).deleteLocalDocument), requireReady},
		{methodCopy, "/{db}/_local/{id}", database, bind((*documentWriter).copyLocalDocument), requireReady},

		{post, "/{db}/_bulk_docs", database, bind((*documentWriter).postBulkDocuments), requireReady},
		{post, "/{db}/_bulk_get", database, bind((*documentReader).postBulkGet), requireReady},
		{post, "/{db}/_revs_diff", database, bind((*documentReader).postRevisionsDiff), requireReady},
		{post, "/{db}/_missing_revs", database, bind((*documentReader).postMissingRevisions), requireReady},
		{get, "/{db}/_changes", database, bind((*changesHandler).getChanges), requireReady},
		{post, "/{db}/_changes", database, bind((*changesHandler).getChanges), requireReady},
		{get, "/{db}/_all_docs", database, bind((*listingHandler).listAllDocuments), requireReady},
		{post, "/{db}/_all_docs", database, bind((*listingHandler).listAllDocuments), requireReady},
		{get, "/{db}/_design_docs", database, bind((*listingHandler).listDesignDocuments), requireReady},
		{post, "/{db}/_design_docs", database, bind((*listingHandler).listDesignDocuments), requireReady},

		{post, "/{db}/_find", database, bind((*queryHandler).findDocuments), requireReady},
		{post, "/{db}/_count", database, bind((*queryHandler).countDocuments), requireReady},
		{post, "/{db}/_explain", database, bind((*queryHandler).explainQuery), requireReady},
		{get, "/{db}/_index", database, bind((*queryHandler).listIndexes), requireReady},
		{post, "/{db}/_index", admin, bind((*queryHandler).createIndex), requireReady},
		{post, "/{db}/_index/_bulk_delete", admin, bind((*queryHandler).deleteDesigns), requireReady},
		{remove, "/{db}/_index/{path}", admin, bind((*queryHandler).deleteIndex), requireReady},

		{get, "/{db}/_conflicts", database, bind((*listingHandler).listConflicts), requireReady},
		{post, "/{db}/_resolve/{id}", database, bind((*documentWriter).resolveConflict), requireReady},
		{get, "/{db}/_tree/{id}", database, bind((*documentReader).getTree), requireReady},
		{get, "/{db}/_diff/{id}", database, bind((*documentReader).getDiff), requireReady},
		{get, "/{db}/_history/{id}", database, bind((*documentReader).listHistory), requireReady},
		{post, "/{db}/_revert/{id}", database, bind((*documentWriter).revertRevision), requireReady},
		{get, "/{db}/_policy", database, bind((*databaseHandler).getPolicy), requireCredentialRecords},
		{put, "/{db}/_policy", admin, bind((*databaseHandler).putPolicy), requireCredentialRecords},

		{get, "/{db}/_sync", database, bind((*syncHandler).acceptSync), requireExisting},
		{post, "/{db}/_sync", admin, bind((*syncHandler).postSync), requireExisting},
		{get, "/{db}/_attachment", database, bind((*syncHandler).serveAttachment), requireReady},
		{post, "/{db}/_rollback_report", database, bind((*credentialHandler).postRollback), requireExisting},
		{post, "/{db}/_retained", database, bind((*syncHandler).matchRetentions), requireReady},
		{put, "/{db}/_retained", database, bind((*syncHandler).putRetention), requireReady},
		{get, "/{db}/_pins", admin, bind((*syncHandler).listPins), requireExisting},
		{put, "/{db}/_pins/{id}", admin, bind((*syncHandler).setPin), requireExisting},
		{remove, "/{db}/_pins/{id}", admin, bind((*syncHandler).setPin), requireExisting},
		{get, "/{db}/_sync_status", admin, bind((*syncHandler).getSyncStatus), requireExisting},
		{get, "/{db}/_upload_status/{id}", admin, bind((*syncHandler).getUploadStatus), requireExisting},
		{get, "/{db}/_refused/{id}", admin, bind((*syncHandler).exportRefused), requireExisting},
		{remove, "/{db}/_refused/{id}", admin, bind((*syncHandler).discardRefused), requireExisting},
		{get, "/{db}/_quarantine", admin, bind((*quarantineHandler).listRecords), requireReady},
		{get, "/{db}/_quarantine/{id}", admin, bind((*quarantineHandler).getRecord), requireReady},
		{get, "/{db}/_quarantine/{id}/{attachment}", admin, bind((*quarantineHandler).getAttachment), requireReady},
		{post, "/{db}/_quarantine/{id}/_release", admin, bind((*quarantineHandler).releaseRecord), requireReady},
		{remove, "/{db}/_quarantine/{id}", admin, bind((*quarantineHandler).discardRecord), requireReady},
		{get, "/{db}/_devices", admin, bind((*syncHandler).listDevices), requireExisting},
		{get, "/{db}/_link", admin, bind((*syncHandler).getLink), requireExisting},
		{put, "/{db}/_link", admin, bind((*syncHandler).putLink), requireNothing},
		{remove, "/{db}/_link", admin, bind((*syncHandler).deleteLink), requireExisting},
		{post, "/{db}/_override_recovery", admin, bind((*syncHandler).overrideRecovery), requireExisting},
	}
	routes = append(routes, listUnimplementedRoutes()...)
	return slices.Concat(routes, listAuthRoutes(), listShardMapRoutes())
}

type unimplementedFeature struct{ pattern, feature string }

// unimplementedFeatures lists the CouchDB endpoints that answer 501, so that a client never takes
// their absence for an empty result.
var unimplementedFeatures = []unimplementedFeature{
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
	{"/{db}/_local_docs/{path}", "Listings of local documents"},
	{"/{db}/_all_docs/queries", "Multiple queries in one request"},
	{"/{db}/_design_docs/queries", "Multiple queries in one request"},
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
