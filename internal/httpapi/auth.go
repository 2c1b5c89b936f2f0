package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
)

// listAuthRoutes returns the endpoints of sessions, credentials, signing keys and users.
func listAuthRoutes() []Route {
	const get, put, post, remove = http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete
	var routes []Route
	addRoute := func(method, pattern string, permission Permission, requirement databaseRequirement, serve func(*exchange) error) {
		routes = append(routes, Route{
			Method: method, Pattern: pattern, Permission: permission, requirement: requirement,
			serve: func(e *exchange) error {
				e.writer.Header().Set("Cache-Control", "no-store")
				return e.translateAuthError(serve(e))
			},
		})
	}
	add := func(method, pattern string, permission Permission, serve func(*exchange) error) {
		requirement := requireNothing
		if permission == PermissionAdmin {
			requirement = requireCredentialRecords
		}
		addRoute(method, pattern, permission, requirement, serve)
	}
	// A node that lacks records may end access, but cannot tell that a name is unknown.
	addRevocation := func(pattern string, serve func(*exchange) error) {
		addRoute(remove, pattern, PermissionAdmin, requireNothing, func(e *exchange) error {
			incompleteError := e.server.node.CheckCredentialRecords()
			if err := serve(e); incompleteError == nil || !errors.Is(err, auth.ErrNotFound) {
				return err
			}
			return incompleteError
		})
	}
	add(get, "/_session", PermissionPublic, bind((*sessionHandler).getSession))
	add(post, "/_session", PermissionPublic, bind((*sessionHandler).postSession))
	add(remove, "/_session", PermissionPublic, bind((*sessionHandler).deleteSession))
	add(post, auth.RenewalPath, PermissionAuthenticated, bind((*credentialHandler).renewToken))
	add(post, auth.StatementsPath, PermissionPublic, bind((*credentialHandler).exchangeStatements))
	add(post, auth.PasswordCheckPath, PermissionAuthenticated, bind((*credentialHandler).checkPassword))
	add(post, node.DeviceReportsPath, PermissionAuthenticated, bind((*credentialHandler).acceptDeviceReports))
	add(get, "/_credentials", PermissionAdmin, bind((*credentialHandler).listCredentials))
	add(post, "/_credentials", PermissionAdmin, bind((*credentialHandler).issueCredentials))
	addRevocation("/_credentials/{id}", bind((*credentialHandler).revokeCredential))
	add(get, "/_groups", PermissionAdmin, bind((*credentialHandler).listGroups))
	add(post, "/_groups/_move", PermissionAdmin, bind((*credentialHandler).moveToGroups))
	add(put, "/_groups/{id}", PermissionAdmin, bind((*credentialHandler).putGroup))
	add(remove, "/_groups/{id}", PermissionAdmin, bind((*credentialHandler).removeGroup))
	add(get, "/_providers", PermissionAdmin, bind((*credentialHandler).listProviders))
	add(put, "/_providers/{id}", PermissionAdmin, bind((*credentialHandler).putProvider))
	addRevocation("/_providers/{id}", bind((*credentialHandler).removeProvider))
	add(get, "/_keys", PermissionAdmin, bind((*credentialHandler).listKeys))
	add(post, "/_keys", PermissionAdmin, bind((*credentialHandler).rotateKey))
	addRevocation("/_keys/{id}", bind((*credentialHandler).revokeKey))
	add(get, "/_users", PermissionAdmin, bind((*credentialHandler).listUsers))
	add(put, "/_users/{id}", PermissionAdmin, bind((*credentialHandler).putUser))
	addRevocation("/_users/{id}", bind((*credentialHandler).removeUser))
	return routes
}

// authorize authenticates the request and checks the route's permission. It sets principal and access.
func (e *exchange) authorize(route *Route) error {
	authenticator := e.server.options.Authenticator
	principal, err := e.authenticateIfCurrent(func() (*auth.Principal, error) { return authenticator.Authenticate(e.request) })
	if err != nil {
		// As in CouchDB, a wrong Authorization header is an error even where none is needed.
		isIgnored := route.Pattern == "/_up" || route.Pattern == auth.StatementsPath || e.request.Header.Get("Authorization") == "" || !isRejectedCredential(err)
		if route.Permission == PermissionPublic && isIgnored {
			return nil
		}
		return e.translateAuthError(err)
	}
	if err := e.admitConnection(principal); err != nil {
		return err
	}
	e.principal = principal
	if !principal.IsReadOnly {
		authenticator.RestoreCredential(principal)
	}
	authenticator.RefreshSession(e.writer, e.request, principal)
	if principal.Role == auth.RoleMetrics && route.Permission != PermissionPublic {
		if route.Pattern != "/metrics" && route.Pattern != auth.RenewalPath {
			return newError(http.StatusForbidden, "forbidden", "You are not allowed to read more than /metrics.")
		}
		return nil
	}
	if e.isForwardedByHub() && e.isShardRoute() {
		return nil
	}
	if route.Permission == PermissionAdmin && !principal.Admin {
		return newError(http.StatusForbidden, "forbidden", "You are not a server admin.")
	}
	if route.Permission == PermissionAdmin && !authenticator.IsNodeAdmin(principal) {
		if err := e.server.node.CheckWitnessed(); err != nil {
			return err
		}
	}
	var hasGrant bool
	logicalName, _ := e.server.store.ShardLayout().ParseDatabaseName(e.databaseName)
	// The answer is the same whether or not the database exists.
	if e.access, hasGrant = principal.Access(logicalName); !hasGrant && route.Permission == PermissionDatabase {
		return e.admitWithoutGrant(route)
	}
	return nil
}

func (e *exchange) admitConnection(principal *auth.Principal) error {
	if e.server.options.AdmitConnection == nil {
		return nil
	}
	if err := e.server.options.AdmitConnection(e.request, principal); err != nil {
		e.writer.Header().Set("Connection", "close")
		e.writer.Header().Set("Retry-After", "5")
		return newError(http.StatusServiceUnavailable, "too_many_connections", "%v", err)
	}
	return nil
}

func isRejectedCredential(err error) bool {
	return errors.Is(err, auth.ErrUnauthorized) && !errors.Is(err, auth.ErrNoCredentials) || errors.Is(err, auth.ErrTooManyAttempts)
}

// translateAuthError converts an error of package auth to a response and returns any other unchanged.
func (e *exchange) translateAuthError(err error) error {
	switch {
	case errors.Is(err, auth.ErrNoCredentials):
		return newError(http.StatusUnauthorized, "unauthorized", "Authentication required.")
	case errors.Is(err, auth.ErrWrongPassword):
		return newError(http.StatusUnauthorized, "unauthorized", "Name or password is incorrect.")
	case errors.Is(err, auth.ErrUnauthorized):
		return &codedError{&apiError{http.StatusUnauthorized, "unauthorized", err.Error()}, auth.GetErrorCode(err)}
	case errors.Is(err, auth.ErrTooManyAttempts):
		e.writer.Header().Set("Retry-After", strconv.Itoa(int(auth.FailedLoginInterval/time.Second)))
		return newError(http.StatusTooManyRequests, "too_many_requests", "%v", err)
	case errors.Is(err, auth.ErrInvalidRequest):
		return newBadRequestError("%v", err)
	case errors.Is(err, auth.ErrNotFound):
		return newError(http.StatusNotFound, "not_found", "%v", err)
	case errors.Is(err, auth.ErrNameInUse):
		return newError(http.StatusConflict, "conflict", "%v", err)
	case errors.Is(err, auth.ErrNotHub):
		return newError(http.StatusBadRequest, "not_a_hub", "%v", err)
	case errors.Is(err, auth.ErrRenewalUnavailable), errors.Is(err, auth.ErrPasswordCheckUnavailable), errors.Is(err, auth.ErrGrantsChanged):
		return newError(http.StatusServiceUnavailable, "service_unavailable", "%v", err)
	}
	return err
}
