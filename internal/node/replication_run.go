package node

import (
	"context"
	"crypto/rand"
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
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	// A replication between two other servers passes through a temporary database.
	relayPrefix  = "_relay_"
	probeTimeout = 30 * time.Second
)

// resolvedEndpoint is a local database, or else a database on another server.
type resolvedEndpoint struct {
	Endpoint
	local           *store.Database
	serverURL, name string
	isCoppice       bool
}

// isPermanent tells whether repeating the request is futile.
func isPermanent(err error) bool {
	return replicate.IsRefusal(err) || errors.Is(err, ErrInvalidRequest) ||
		errors.Is(err, store.ErrDatabaseNotFound) || errors.Is(err, store.ErrIllegalDatabaseName)
}

func (n *Node) resolveEndpoints(ctx context.Context, request ReplicationRequest) (source, target resolvedEndpoint, err error) {
	if source, err = n.resolveEndpoint(ctx, request.Source, false); err != nil {
		return source, target, fmt.Errorf("source %s: %w", request.Source.redact(), err)
	}
	if target, err = n.resolveEndpoint(ctx, request.Target, request.CreateTarget); err != nil {
		return source, target, fmt.Errorf("target %s: %w", request.Target.redact(), err)
	}
	if source.local != nil && source.local == target.local {
		err = fmt.Errorf("%w: source and target are the same database", ErrInvalidRequest)
	}
	return source, target, err
}

func (n *Node) resolveEndpoint(ctx context.Context, endpoint Endpoint, create bool) (resolved resolvedEndpoint, err error) {
	resolved = resolvedEndpoint{Endpoint: endpoint, name: endpoint.URL}
	if endpoint.isRemote() {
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

// probeServer finds out what kind of server holds the endpoint, and checks that the database
// exists and accepts the credentials.
func (n *Node) probeServer(ctx context.Context, e *resolvedEndpoint, create bool) (isSelf bool, err error) {
	address, err := replicate.ParseServerURL(e.URL)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	directory, escapedName := path.Split(strings.TrimSuffix(address.EscapedPath(), "/"))
	if e.name, err = url.PathUnescape(escapedName); err != nil || e.name == "" {
		return false, fmt.Errorf("%w: the URL names no database", ErrInvalidRequest)
	}
	e.serverURL = (&url.URL{Scheme: address.Scheme, User: address.User, Host: address.Host}).String() + directory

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
	if create && hasStatus(err, http.StatusNotFound) {
		if err = n.callServer(ctx, e, http.MethodPut, escapedName, new(struct{})); hasStatus(err, http.StatusPreconditionFailed) {
			err = nil
		}
	}
	return welcome.Instance == n.instanceID, err
}

func hasStatus(err error, statusCode int) bool {
	var status *replicate.StatusError
	return errors.As(err, &status) && status.StatusCode == statusCode
}

func (n *Node) callServer(ctx context.Context, e *resolvedEndpoint, method, escapedPath string, reply any) error {
	address, header, err := replicate.PrepareRequest(e.serverURL, escapedPath, e.Headers)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, http.NoBody)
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
		return replicate.ReadStatusError(response)
	}
	return json.UnmarshalRead(io.LimitReader(response.Body, 1<<20), reply)
}

func (n *Node) runReplication(ctx context.Context, r *replication) error {
	source, target, err := n.resolveEndpoints(ctx, r.request)
	if err != nil {
		return err
	}
	if source.local != nil || target.local != nil {
		return n.transfer(ctx, source, target, r.request, r.update)
	}

	relay := resolvedEndpoint{name: relayPrefix + strings.ToLower(rand.Text())}
	if relay.local, err = n.store.CreateDatabase(relay.name); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if !r.request.Continuous {
		group.SetLimit(1)
	}
	group.Go(func() error { return n.transfer(ctx, source, relay, r.request, r.update) })
	group.Go(func() error {
		return n.transfer(ctx, relay, target, ReplicationRequest{Continuous: r.request.Continuous}, r.update)
	})
	return errors.Join(group.Wait(), n.store.DeleteDatabase(relay.name))
}

func (n *Node) deleteRelayDatabases() error {
	for _, name := range n.store.DatabaseNames() {
		if strings.HasPrefix(name, relayPrefix) {
			if err := n.store.DeleteDatabase(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// transfer moves documents between a local database and any other, with the filters of request.
func (n *Node) transfer(ctx context.Context, source, target resolvedEndpoint, request ReplicationRequest, update func(func(*Task))) error {
	// The native protocol filters by channel only.
	needsFilter := request.DocumentIDs != nil || request.Selector != nil
	local, other, push := target, source, false
	if target.local == nil || !source.isRemote() {
		local, other, push = source, target, true
	}
	handle := local.local.WithAccess(store.FullAccess)
	if !needsFilter && (other.local != nil || other.isCoppice) {
		return n.transferNatively(ctx, handle, other, push, request, update)
	}
	if !other.isRemote() {
		return fmt.Errorf("%w: doc_ids and selector need the source or the target to be given as a URL", ErrInvalidRequest)
	}
	record := func(statistics couchclient.Statistics) {
		update(func(task *Task) {
			task.DocumentsRead, task.DocumentsWritten, task.WriteFailures = statistics.DocumentsRead, statistics.DocumentsWritten, statistics.WriteFailures
			task.Error, task.SetAside = statistics.LastError, nil
			for _, failure := range statistics.Failures {
				task.SetAside = append(task.SetAside, replicate.SetAside{ID: failure.ID, Reason: failure.Reason})
			}
		})
	}
	statistics, err := couchclient.Replicate(ctx, couchclient.Options{
		Local: handle, LocalID: n.store.UUID(), RemoteURL: other.URL, Headers: other.Headers, Client: n.httpClient,
		Push: push, Continuous: request.Continuous,
		Channels: request.Channels, DocumentIDs: request.DocumentIDs, Selector: request.Selector,
		OnProgress: record, Logger: n.logger,
	})
	record(statistics)
	return err
}

func (n *Node) transferNatively(ctx context.Context, handle *store.Handle, other resolvedEndpoint, push bool, request ReplicationRequest, update func(func(*Task))) error {
	record := func(progress replicate.Progress) {
		update(func(task *Task) {
			if task.Error = ""; push {
				task.recordDirection(progress.Push)
			} else {
				task.recordDirection(progress.Pull)
			}
		})
	}
	options := replicate.ClientOptions{Options: n.buildSessionOptions(handle), Push: push, Pull: !push, Continuous: request.Continuous}
	options.PushChannels, options.PullChannels = request.Channels, request.Channels
	options.OnProgress, options.Uncompressed = record, other.local != nil

	client := n.newClient(handle.Database(), func(replicate.Server) (replicate.ClientOptions, error) {
		for _, database := range []*store.Database{handle.Database(), other.local} {
			if database != nil && isClosed(database) {
				return options, fmt.Errorf("database %q: %w", database.Name(), store.ErrClosed)
			}
		}
		return options, nil
	})
	client.OnFailure = func(err error) { update(func(task *Task) { task.Error = err.Error() }) }
	client.Servers = []replicate.Server{{Name: other.redact(), Dial: func(ctx context.Context) (net.Conn, error) {
		if other.local != nil {
			return n.dialLocal(other.local), nil
		}
		return replicate.DialWebSocket(ctx, n.httpClient, other.serverURL, other.name, other.Headers)
	}}}
	if request.Continuous {
		return client.RunContinuously(ctx)
	}
	result, err := client.RunOnce(ctx)
	record(result.Progress)
	return err
}

func isClosed(database *store.Database) bool {
	select {
	case <-database.Closed():
		return true
	default:
		return false
	}
}

// dialLocal connects to a database of this node. The caller holds a task, and the session ends
// when the caller closes the connection.
func (n *Node) dialLocal(database *store.Database) net.Conn {
	client, server := net.Pipe()
	options := n.buildSessionOptions(database.WithAccess(store.FullAccess))
	options.Uncompressed = true
	// The client side reports every failure.
	n.tasks.Go(func() { _, _ = n.engine.RunServer(n.lifetime, server, options) })
	return client
}
