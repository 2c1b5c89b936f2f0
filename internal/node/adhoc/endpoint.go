package adhoc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const probeTimeout = 30 * time.Second

// resolvedEndpoint is a local database, or else a database on another server.
type resolvedEndpoint struct {
	Endpoint
	local           *store.Database
	serverURL, name string
	isCoppice       bool
	// isOwn tells that the database is on this node, whether or not it is opened as local.
	isOwn bool
	// isAssumed tells that the server was not probed, so that isCoppice may be wrong.
	isAssumed bool
	// usesCouchProtocol rules out the native protocol even if isCoppice.
	usesCouchProtocol bool
}

// isPermanent tells whether repeating the request is futile.
func isPermanent(err error) bool {
	return replicate.IsRefusal(err) || errors.Is(err, ErrInvalidRequest) ||
		errors.Is(err, store.ErrDatabaseNotFound) || errors.Is(err, store.ErrIllegalDatabaseName)
}

func (m *Manager) resolveEndpoints(ctx context.Context, request Request) (source, target resolvedEndpoint, err error) {
	if source, err = m.resolveEndpoint(ctx, request.Source, false); err != nil {
		return source, target, fmt.Errorf("source %s: %w", request.Source.redact(), err)
	}
	if target, err = m.resolveEndpoint(ctx, request.Target, request.CreateTarget); err != nil {
		return source, target, fmt.Errorf("target %s: %w", request.Target.redact(), err)
	}
	if source.isOwn && target.isOwn && source.name == target.name {
		err = fmt.Errorf("%w: source and target are the same database", ErrInvalidRequest)
	}
	return source, target, err
}

func (m *Manager) resolveEndpoint(ctx context.Context, endpoint Endpoint, create bool) (resolved resolvedEndpoint, err error) {
	resolved = resolvedEndpoint{Endpoint: endpoint, name: endpoint.URL, isOwn: true}
	if endpoint.isRemote() {
		if err := resolved.parseURL(); err != nil {
			return resolved, err
		}
		if resolved.isOwn, err = m.probeServer(ctx, &resolved, create); err != nil || !resolved.isOwn {
			return resolved, err
		}
		// A local database has full access, so any other credential reaches this node as it would another.
		if isAdmin, err := m.probeAdmin(ctx, &resolved); err != nil || !isAdmin {
			return resolved, err
		}
	}
	switch {
	case store.IsSystemDatabase(resolved.name):
		err = fmt.Errorf("%w: system database %q cannot be replicated", ErrInvalidRequest, resolved.name)
	case m.options.Store.ShardLayout().IsSharded(resolved.name) && !slices.Contains(m.options.Store.DatabaseNames(), resolved.name):
		err = fmt.Errorf("%w: database %q is sharded, expected its URL in place of its name", ErrInvalidRequest, resolved.name)
	case create:
		resolved.local, err = m.options.Store.OpenOrCreateDatabase(resolved.name)
	default:
		resolved.local, err = m.options.Store.Database(resolved.name)
	}
	if err == nil {
		err = m.options.CheckReady(resolved.name)
	}
	return resolved, err
}

func (e *resolvedEndpoint) parseURL() error {
	address, err := remote.ParseURL(e.URL)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	directory, escapedName := path.Split(strings.TrimSuffix(address.EscapedPath(), "/"))
	if e.name, err = url.PathUnescape(escapedName); err != nil || e.name == "" {
		return fmt.Errorf("%w: the URL names no database", ErrInvalidRequest)
	}
	e.serverURL = (&url.URL{Scheme: address.Scheme, User: address.User, Host: address.Host}).String() + directory
	return nil
}

// assumeEndpoint is resolveEndpoint without network requests. It assumes that the database
// exists and that a remote server is Coppice.
func (m *Manager) assumeEndpoint(ctx context.Context, endpoint Endpoint) (resolvedEndpoint, error) {
	if !endpoint.isRemote() {
		return m.resolveEndpoint(ctx, endpoint, false)
	}
	resolved := resolvedEndpoint{Endpoint: endpoint, isCoppice: true, isAssumed: true}
	err := resolved.parseURL()
	return resolved, err
}

// probeServer finds out what kind of server holds the endpoint, and checks that the database
// exists and accepts the credentials.
func (m *Manager) probeServer(ctx context.Context, e *resolvedEndpoint, create bool) (isSelf bool, err error) {
	escapedName := remote.EscapeSegment(e.name)
	var welcome struct {
		Instance string `json:"instance"`
		Vendor   struct {
			Name string `json:"name"`
		} `json:"vendor"`
	}
	var info struct {
		Cluster struct {
			ShardCount int `json:"q"`
		} `json:"cluster"`
	}
	err = m.callServer(ctx, e, http.MethodGet, escapedName, "", &info)
	if create && remote.GetStatusCode(err) == http.StatusNotFound {
		if err = m.callServer(ctx, e, http.MethodPut, escapedName, "", new(struct{})); remote.GetStatusCode(err) == http.StatusPreconditionFailed {
			err = nil
		}
	}
	if err == nil {
		// A server without a welcome is treated as CouchDB.
		err = m.probeOptionalPath(ctx, e, "", &welcome)
	}
	// The hubs of a sharded database serve it only by CouchDB's protocol, even to themselves.
	e.isCoppice = welcome.Vendor.Name == "Coppice" && info.Cluster.ShardCount == 0
	return welcome.Instance == m.options.InstanceID && e.isCoppice, err
}

// probeOptionalPath reads a path outside the database, which has just answered. A proxy may refuse
// that path or give it to another application, so only the lack of any response is an error.
func (m *Manager) probeOptionalPath(ctx context.Context, e *resolvedEndpoint, escapedPath string, reply any) error {
	isForeign := func(err error) bool {
		return errors.As(err, new(*jsontext.SyntacticError)) || errors.As(err, new(*json.SemanticError))
	}
	err := couchclient.RetryTransient(ctx, isForeign, func() error { return m.callServer(ctx, e, http.MethodGet, escapedPath, "", reply) })
	if isForeign(err) || remote.GetStatusCode(err) != 0 {
		return nil
	}
	return err
}

// probeAdmin tells whether the credential of e is that of a server admin.
func (m *Manager) probeAdmin(ctx context.Context, e *resolvedEndpoint) (isAdmin bool, err error) {
	var session struct {
		User struct {
			Roles []string `json:"roles"`
		} `json:"userCtx"`
	}
	err = m.probeOptionalPath(ctx, e, "_session", &session)
	return slices.Contains(session.User.Roles, "_admin"), err
}

func (m *Manager) callServer(ctx context.Context, e *resolvedEndpoint, method, escapedPath, body string, reply any) error {
	address, header, err := remote.SplitCredentials(e.serverURL, e.Headers)
	if err != nil {
		return err
	}
	return couchclient.RetryThrottled(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, method, address+"/"+escapedPath, strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header = header
		response, err := m.options.HTTPClient.Do(request)
		if err != nil {
			return err
		}
		return remote.DecodeReply(response, 1<<20, reply)
	})
}
