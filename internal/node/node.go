// Package node combines a store with its sync activity: configured links, incoming sessions,
// ad hoc replications and recovery. The embedded API and the server are both built on it.
package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// Expected outcomes of node operations.
var (
	ErrNotReady            = errors.New("node is not ready")
	ErrOffline             = errors.New("node is offline")
	ErrNoLink              = errors.New("database has no upstream or peer")
	ErrInvalidRequest      = errors.New("invalid sync request")
	ErrReplicationNotFound = errors.New("replication not found")
	ErrIncomplete          = replicate.ErrIncomplete
)

// Role is a node's position in the fleet. It selects the memory profile and the start-up check.
type Role = readiness.Role

// The roles. The empty role is RoleHub.
const (
	RoleHub    = readiness.RoleHub
	RoleDepot  = readiness.RoleDepot
	RoleTablet = readiness.RoleTablet
)

var profiles = map[Role]store.Profile{
	RoleHub: store.ProfileServer, RoleDepot: store.ProfileDepot, RoleTablet: store.ProfileTablet,
}

// Options configures a node.
type Options struct {
	// Store.Profile is derived from Role, and Store.Logger defaults to Logger.
	Store store.Options
	// Name identifies the node to operators. It defaults to the store's UUID.
	Name string
	Role Role
	// Links replace the stored links of their databases. Other stored links stay.
	Links []Link
	// ManualOnly treats every link as Manual, without storing that.
	ManualOnly bool
	// TLS configures outgoing connections.
	TLS *tls.Config
	// Dial replaces the WebSocket dialer of links.
	Dial transport.DialFunc
	// Transport replaces the network for every other request.
	Transport http.RoundTripper
	// SaveToken keeps the renewed token of a database's link outside the store.
	SaveToken func(database, token string) error
	// AttestationKeyPath, if not empty, keeps the registered attestation key outside the store.
	AttestationKeyPath string
	Tuning             replicate.Tuning
	Logger             *slog.Logger
	// ObserveSession reports each incoming session when it first settles in both directions.
	ObserveSession func(replicate.Result)
}

// Node is safe for concurrent use.
type Node struct {
	options    Options
	store      *store.Store
	engine     *replicate.Engine
	httpClient *remote.SyncClient
	logger     *slog.Logger
	instanceID string
	// directoryID changes when the data directory is copied or restored. Only Open and Close use directory.
	directoryID int64
	directory   directoryRecord
	closeOnce   sync.Once
	// authenticator is nil in a node that accepts no sessions over HTTP.
	authenticator atomic.Pointer[auth.Authenticator]

	// lifetime ends at Close, which then waits for tasks.
	lifetime context.Context
	shutDown context.CancelCauseFunc
	tasks    sync.WaitGroup

	// configurationMutex serializes changes of links. It is a channel because it is held while
	// sessions end.
	configurationMutex chan struct{}
	// linksStarted is closed once Open has started every link.
	linksStarted chan struct{}

	mutex sync.Mutex
	// online ends when the node goes offline; onlineAgain is closed when it comes back.
	online       context.Context
	goOffline    context.CancelCauseFunc
	onlineAgain  chan struct{}
	links        map[string]*link
	replications map[string]*replication
	// sessions holds all incoming sessions, and incoming the latest one of each client's link.
	sessions map[*incomingSession]struct{}
	incoming map[incomingKey]*incomingSession
	// completeChannels caches completeKey by database name.
	completeChannels map[string]cachedChannels

	gates    *gateRegistry
	devices  *deviceRegistry
	flush    chan struct{}
	counters counters

	attestationSeed attestationSeed
}

// Open opens the store and starts the stored and the given links.
func Open(options Options) (*Node, error) {
	if options.Role == "" {
		options.Role = RoleHub
	}
	profile, known := profiles[options.Role]
	if !known {
		return nil, fmt.Errorf("role is %q, expected hub, depot or tablet", options.Role)
	}
	options.Store.Profile = profile
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Store.Logger == nil {
		options.Store.Logger = options.Logger
	}
	s, err := store.Open(options.Store)
	if err != nil {
		return nil, err
	}
	if options.Name == "" {
		options.Name = s.UUID()
	}
	var n *Node
	if err := s.RetryAfterReopen(func() (err error) { n, err = startOnStore(options, s); return err }); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return n, nil
}

// startOnStore leaves s open if it fails.
func startOnStore(options Options, s *store.Store) (*Node, error) {
	n := &Node{
		options: options, store: s, logger: options.Logger, instanceID: rand.Text(),
		engine:             replicate.NewEngine(options.Tuning),
		httpClient:         remote.NewSyncClient(options.TLS),
		configurationMutex: make(chan struct{}, 1),
		linksStarted:       make(chan struct{}),
		links:              make(map[string]*link),
		replications:       make(map[string]*replication),
		incoming:           make(map[incomingKey]*incomingSession),
		sessions:           make(map[*incomingSession]struct{}),
		devices:            newDeviceRegistry(),
		completeChannels:   make(map[string]cachedChannels),
		gates:              newGateRegistry(),
		flush:              make(chan struct{}, 1),
	}
	if options.Transport != nil {
		n.httpClient.Transport = options.Transport
	}
	if err := n.loadDirectoryID(); err != nil {
		return nil, fmt.Errorf("identify the data directory: %w", err)
	}
	n.lifetime, n.shutDown = context.WithCancelCause(context.Background())
	n.online, n.goOffline = context.WithCancelCause(n.lifetime)
	n.tasks.Go(n.runFlushes)
	if err := errors.Join(n.deleteRelayDatabases(), n.startLinks()); err != nil {
		n.stopTasks()
		return nil, err
	}
	close(n.linksStarted)
	if err := n.resumeReplications(); err != nil {
		n.stopTasks()
		return nil, err
	}
	return n, nil
}

// Close ends all sessions and closes the store.
func (n *Node) Close() error {
	n.stopTasks()
	n.closeOnce.Do(n.replaceCopyMarker) // Only the first call holds the lock of the directory.
	return n.store.Close()
}

func (n *Node) stopTasks() {
	n.mutex.Lock()
	n.shutDown(store.ErrClosed)
	n.mutex.Unlock()
	n.tasks.Wait()
	n.flushStatus()
	n.httpClient.CloseIdleConnections()
}

// Store returns the node's store.
func (n *Node) Store() *store.Store { return n.store }

// Name returns the name that the node gives its peers.
func (n *Node) Name() string { return n.options.Name }

// Role returns the node's role.
func (n *Node) Role() Role { return n.options.Role }

// InstanceID identifies this run of the node. Unlike the store's UUID, no copy of the disk shares it.
func (n *Node) InstanceID() string { return n.instanceID }

// SetOnline ends all outgoing sessions and prevents new ones, or allows them again.
func (n *Node) SetOnline(online bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch isOnline := n.onlineAgain == nil; {
	case online && !isOnline:
		n.online, n.goOffline = context.WithCancelCause(n.lifetime)
		close(n.onlineAgain)
		n.onlineAgain = nil
	case !online && isOnline:
		n.goOffline(ErrOffline)
		n.onlineAgain = make(chan struct{})
	}
}

// IsOnline tells whether outgoing sessions are allowed.
func (n *Node) IsOnline() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.onlineAgain == nil
}

// bindContext returns a context that also ends, with the same cause, when owner does.
func bindContext(ctx, owner context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if owner.Err() != nil {
		cancel(context.Cause(owner))
	}
	stop := context.AfterFunc(owner, func() { cancel(context.Cause(owner)) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

// beginTask registers work that Close must wait for. The caller must call n.tasks.Done.
func (n *Node) beginTask() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.lifetime.Err() != nil {
		return store.ErrClosed
	}
	n.tasks.Add(1)
	return nil
}

// runOnline runs work until it returns, the node goes offline, or the node closes.
func (n *Node) runOnline(ctx context.Context, work func(context.Context) error) error {
	if err := n.beginTask(); err != nil {
		return err
	}
	defer n.tasks.Done()
	n.mutex.Lock()
	online := n.online
	n.mutex.Unlock()
	ctx, cancel := bindContext(ctx, online)
	defer cancel(nil)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return work(ctx)
}

// runWheneverOnline restarts work each time that the node comes back online.
func (n *Node) runWheneverOnline(ctx context.Context, work func(context.Context) error, onOffline func()) error {
	for {
		if err := n.runOnline(ctx, work); !errors.Is(err, ErrOffline) {
			return err
		}
		onOffline()
		n.mutex.Lock()
		onlineAgain := n.onlineAgain
		n.mutex.Unlock()
		if onlineAgain != nil {
			select {
			case <-onlineAgain:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}

func (n *Node) dial(ctx context.Context, serverURL, database, token string, earlyData transport.EarlyData) (net.Conn, error) {
	if n.options.Dial != nil {
		return n.options.Dial(ctx, serverURL, database, token, earlyData.Preface)
	}
	n.httpClient.Clock.ObserveIssueTime(auth.GetIssueTime(token))
	return transport.DialWebSocket(ctx, n.httpClient.Client, serverURL, database, buildTokenHeader(token), earlyData)
}

// SetTLS replaces Options.TLS for later connections.
func (n *Node) SetTLS(config *tls.Config) { n.httpClient.SetTLS(config) }

func buildTokenHeader(token string) http.Header {
	if token == "" {
		return nil
	}
	return http.Header{"Authorization": {"Bearer " + token}}
}

func (n *Node) buildSessionOptions(handle *store.Handle) replicate.Options {
	return replicate.Options{Handle: handle, Name: n.options.Name, Role: string(n.options.Role)}
}

func (n *Node) openOrCreateDatabase(name string) (*store.Database, error) {
	database, err := n.store.CreateDatabase(name)
	if errors.Is(err, store.ErrDatabaseExists) {
		return n.store.Database(name)
	}
	return database, err
}
