package httpapi

import (
	"net/http"
	"slices"
)

// uploadRoutes are those that native sync and a stock replicator need for a push.
var uploadRoutes = []string{
	"GET /{db}/_sync", "GET /{db}", "GET /{db}/_local/{id}", "PUT /{db}/_local/{id}",
	"POST /{db}/_revs_diff", "POST /{db}/_bulk_docs", "PUT /{db}/{id}", "POST /{db}/_ensure_full_commit",
}

// admitWithoutGrant decides on a caller who has no grant in the database. Its access is empty, so it can only upload under former grants.
func (e *exchange) admitWithoutGrant(route *Route) error {
	if slices.Contains(uploadRoutes, route.Method+" "+route.Pattern) {
		if hasFormerAccess, err := e.server.node.HasFormerAccess(e.databaseName, e.access); hasFormerAccess || err != nil {
			return err
		}
	}
	return newError(http.StatusForbidden, "forbidden", "You are not allowed to access this db.")
}
