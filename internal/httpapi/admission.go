package httpapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
)

var errAdmissionChanged = errors.New("the server has begun or ended a catch-up on credentials and revocations; repeat the request")

// authenticateIfCurrent replaces the outcome of authenticate with 503 while the server cannot judge
// the credential, because an old disk lacks revocations and an empty one lacks keys.
func (e *exchange) authenticateIfCurrent(authenticate func() (*auth.Principal, error)) (*auth.Principal, error) {
	// The verdict is read before and after authenticate, during which a catch-up may end or begin.
	before := e.server.node.GetVerdict(auth.DatabaseName)
	principal, err := authenticate()
	if errors.Is(err, auth.ErrNoCredentials) {
		return nil, err
	}
	if depot := auth.FindGrantlessDepot(err); depot != nil && e.isCredentialExchange() {
		principal, err = depot, nil
	}
	for _, verdict := range []*readiness.Verdict{before, e.server.node.GetVerdict(auth.DatabaseName)} {
		switch {
		case err == nil && e.isAdmitted(principal, verdict):
		case err == nil && verdict.AdmitsHubReaders && principal.Role == auth.RoleHub && e.isCredentialSession():
			principal = principal.WithoutWrites()
		case err == nil, !verdict.Credentials.AdmitsClients(), verdict.Credentials == readiness.AdmitKnown && auth.IsRecordMissing(err):
			return nil, newError(http.StatusServiceUnavailable, "service_unavailable",
				"The server is catching up on credentials and revocations: database %q %s.", auth.DatabaseName, verdict.Reason)
		}
	}
	return principal, err
}

// isAdmitted tells whether an authenticated principal gets its ordinary access.
func (e *exchange) isAdmitted(principal *auth.Principal, verdict *readiness.Verdict) bool {
	return verdict.Credentials.AdmitsClients() || e.server.options.Authenticator.IsNodeAdmin(principal) ||
		verdict.Credentials == readiness.AdmitDepots && principal.Role == auth.RoleDepot && e.isCredentialExchange()
}

func (e *exchange) isCredentialExchange() bool {
	return e.isCredentialSession() || e.route.Pattern == auth.StatementsPath
}

func (e *exchange) isCredentialSession() bool {
	return e.isSyncSession() && e.databaseName == auth.DatabaseName
}

// needsBinding is false for a public route whose work does not depend on the credential.
func (e *exchange) needsBinding() bool {
	return e.principal != nil && (e.route.Permission != PermissionPublic || e.route.Pattern == auth.StatementsPath)
}

// bindRequest makes the context of the request end when the caller's access does. It precedes every handler.
func (e *exchange) bindRequest() error {
	if !e.needsBinding() {
		return nil
	}
	// The context of an in-process request is derived from a bound one.
	if !e.isInProcess {
		ctx, cancel := e.bindToAccess(e.request.Context())
		e.request, e.cleanups = e.request.WithContext(ctx), append(e.cleanups, cancel)
	}
	e.requestContext, e.isGuarded = e.request.Context(), !e.route.changesState()
	return e.checkBinding()
}

// bindToAccess returns a child of parent that ends when the caller's access does.
func (e *exchange) bindToAccess(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := e.server.options.Authenticator.Bind(parent, e.principal)
	// The node ends bound contexts when the verdict changes, which it may have since the admission.
	if e.isAdmitted(e.principal, e.server.node.GetVerdict(auth.DatabaseName)) == e.principal.IsReadOnly {
		cancel()
		ctx = auth.NewEndedBinding(parent, errAdmissionChanged)
	}
	return ctx, cancel
}

// checkBinding returns the response to a request whose context has ended with the caller's access.
func (e *exchange) checkBinding() error {
	reason := auth.CheckBinding(e.request.Context())
	if reason == nil || errors.Is(reason, auth.ErrUnauthorized) {
		return e.translateAuthError(reason)
	}
	return newError(http.StatusServiceUnavailable, "service_unavailable", "%v", reason)
}

// recheckAccess is checkBinding after the server has applied every durable record. A slow client can make any request last for days.
func (e *exchange) recheckAccess() error {
	if !e.needsBinding() {
		return nil
	}
	if err := e.server.options.Authenticator.CheckPrincipal(e.principal); err != nil && e.checkBinding() == nil {
		return new(classifyError(e.translateAuthError(err)))
	}
	return e.checkBinding()
}
