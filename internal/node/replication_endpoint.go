package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	connectTimeout = 10 * time.Second
	probeTimeout   = 30 * time.Second
)

// resolvedEndpoint is a local database, or else a database on another server.
type resolvedEndpoint struct {
	Endpoint
	local           *store.Database
	serverURL, name string
	isCoppice       bool
	// openConn holds the sync connection that identified the server, until a session takes it.
	openConn chan net.Conn
}

func (e resolvedEndpoint) takeConn() net.Conn {
	select {
	case conn := <-e.openConn:
		return conn
	default:
		return nil
	}
}

func (e resolvedEndpoint) closeUnusedConn() {
	if conn := e.takeConn(); conn != nil {
		_ = conn.Close()
	}
}

// isPermanent tells whether repeating the request is futile.
func isPermanent(err error) bool {
	return replicate.IsRefusal(err) || errors.Is(err, ErrInvalidRequest) ||
		errors.Is(err, store.ErrDatabaseNotFound) || errors.Is(err, store.ErrIllegalDatabaseName)
}

// resolveEndpoints may, with mayConnect, leave a connection open in the remote endpoint.
func (n *Node) resolveEndpoints(ctx context.Context, request ReplicationRequest, mayConnect bool) (source, target resolvedEndpoint, err error) {
	connect := mayConnect && request.Source.isRemote() != request.Target.isRemote() && !request.needsDocumentFilter()
	if source, err = n.resolveEndpoint(ctx, request.Source, false, connect); err != nil {
		return source, target, fmt.Errorf("source %s: %w", request.Source.redact(), err)
	}
	if target, err = n.resolveEndpoint(ctx, request.Target, request.CreateTarget, connect); err != nil {
		return source, target, fmt.Errorf("target %s: %w", request.Target.redact(), err)
	}
	if source.local != nil && source.local == target.local {
		err = fmt.Errorf("%w: source and target are the same database", ErrInvalidRequest)
	}
	return source, target, err
}

func (n *Node) resolveEndpoint(ctx context.Context, endpoint Endpoint, create, connect bool) (resolved resolvedEndpoint, err error) {
	resolved = resolvedEndpoint{Endpoint: endpoint, name: endpoint.URL}
	if endpoint.isRemote() {
		if err := resolved.parseURL(); err != nil || connect && n.connectDirectly(ctx, &resolved) {
			return resolved, err
		}
		if isSelf, err := n.probeServer(ctx, &resolved, create); err != nil || !isSelf {
			return resolved, err
		}
	}
	switch {
	case strings.HasPrefix(resolved.name, "_"):
		err = fmt.Errorf("%w: system database %q cannot be replicated", ErrInvalidRequest, resolved.name)
	case create:
		resolved.local, err = n.openOrCreateDatabase(resolved.name)
	default:
		resolved.local, err = n.store.Database(resolved.name)
	}
	if err == nil {
		err = n.CheckReady(resolved.name)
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

// connectDirectly saves the two round trips of probeServer when the server is Coppice and the
// database exists. After any failure, probeServer finds the cause.
func (n *Node) connectDirectly(ctx context.Context, e *resolvedEndpoint) bool {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := replicate.DialWebSocket(ctx, n.httpClient, e.serverURL, e.name, e.Headers)
	if err != nil {
		return false
	}
	e.isCoppice, e.openConn = true, make(chan net.Conn, 1)
	e.openConn <- conn
	return true
}

// probeServer finds out what kind of server holds the endpoint, and checks that the database
// exists and accepts the credentials.
func (n *Node) probeServer(ctx context.Context, e *resolvedEndpoint, create bool) (isSelf bool, err error) {
	escapedName := url.PathEscape(e.name)
	var welcome struct {
		Instance string `json:"instance"`
		Vendor   struct {
			Name string `json:"name"`
		} `json:"vendor"`
	}
	// A proxy may expose only the database; it is then treated as CouchDB.
	if err := n.callServer(ctx, e, http.MethodGet, "", &welcome); err != nil && !replicate.IsRefusal(err) {
		return false, err
	}
	e.isCoppice = welcome.Vendor.Name == "Coppice"
	err = n.callServer(ctx, e, http.MethodGet, escapedName, new(struct{}))
	if create && remote.GetStatusCode(err) == http.StatusNotFound {
		if err = n.callServer(ctx, e, http.MethodPut, escapedName, new(struct{})); remote.GetStatusCode(err) == http.StatusPreconditionFailed {
			err = nil
		}
	}
	return welcome.Instance == n.instanceID, err
}

func (n *Node) callServer(ctx context.Context, e *resolvedEndpoint, method, escapedPath string, reply any) error {
	address, header, err := remote.SplitCredentials(e.serverURL, e.Headers)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address+"/"+escapedPath, http.NoBody)
	if err != nil {
		return err
	}
	request.Header = header
	response, err := n.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return remote.ReadStatusError(response)
	}
	return json.UnmarshalRead(io.LimitReader(response.Body, 1<<20), reply)
}
