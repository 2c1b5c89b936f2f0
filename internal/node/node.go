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
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/node/supervisor"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// Expected outcomes of node operations.
var (
	ErrNotReady            = errors.New("node is not ready")
	ErrOffline             = supervisor.ErrOffline
	ErrNoLink              = errors.New("database has no upstream or peer")
	ErrInvalidRequest      = adhoc.ErrInvalidRequest
	ErrReplicationNotFound = adhoc.ErrNotFound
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
	// Region selects the replicas that a node with Store.ShardLayout prefers. With that layout, a depot is a gateway.
	Region string
	Shards ShardOptions
	// KeepsStoredRole stops Open from storing Role in a directory that has databases.
	KeepsStoredRole bool
	// Links replace the stored links of their databases. Other stored links stay.
	Links []Link
	// ManualOnly treats every link as Manual, without storing that.
	ManualOnly bool
	// TLS configures outgoing connections.
	TLS *tls.Config
	// Connect replaces the WebSocket dialer of links.
	Connect transport.ConnectFunc
	// Transport replaces the network for every other request.
	Transport *http.Transport
	// ProofKey replaces the key of sequence proofs that a hub with an authenticator derives from its identity key.
	ProofKey []byte
	// SaveToken keeps the renewed token of a database's link outside the store.
	SaveToken func(database, token string) error
	// LoadFleetRecord and SaveFleetRecord keep, outside the store, what a hub without Links needs to recover from its depots on an
	// empty disk. The former returns nil if nothing was saved. Both or neither must be set.
	LoadFleetRecord func() ([]byte, error)
	SaveFleetRecord func([]byte) error
	Tuning          replicate.Tuning
	Logger          *slog.Logger
	// HasFewFreeConnections, if not nil, makes a hub refuse and end standby connections, which must not displace sessions.
	HasFewFreeConnections func() bool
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
	// directoryID changes when the data directory is copied or restored. Only Open, runFlushes and Close use
	// directory and markedSequenceSum.
	directoryID int64
	// isDiskRestored and isDiskCopied describe the disk at the start.
	isDiskRestored, isDiskCopied bool
	// resumedStateTime is directoryRecord.StopTime.
	resumedStateTime  time.Time
	markedSequenceSum uint64
	directory         directoryRecord
	closeOnce         sync.Once
	// authenticator is nil in a node that accepts no sessions over HTTP.
	authenticator atomic.Pointer[auth.Authenticator]

	areAttachmentsPaused, hasDropReport atomic.Bool

	supervisor   *supervisor.Supervisor
	replications *adhoc.Manager

	// configurationMutex serializes changes of links. It is a channel because it is held while
	// sessions end.
	configurationMutex chan struct{}
	// linksStarted is closed once Open has started every link.
	linksStarted chan struct{}

	mutex sync.Mutex
	links map[string]*link
	// sessions holds all incoming sessions, and incoming the latest one of each client's link.
	sessions map[*incomingSession]struct{}
	incoming map[incomingKey]*incomingSession
	// completeChannels caches completeKey by database name.
	completeChannels map[string]cachedChannels

	// shards is nil in an unsharded fleet.
	shards *shardFollower
	// replicaChanges follows each acknowledgement of an upstream or peer, and each change of their sessions.
	replicaChanges notify.Broadcast
	// witnessChanges wakes runFleetRecordUpdates.
	witnessChanges chan struct{}
	// discardCount grows before and after each discard of a refused document.
	discardCount atomic.Uint64

	gates    *gateRegistry
	devices  *devices.Registry
	reports  *reportRelay
	flush    chan struct{}
	counters counters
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
		supervisor:         supervisor.New(),
		incoming:           make(map[incomingKey]*incomingSession),
		sessions:           make(map[*incomingSession]struct{}),
		completeChannels:   make(map[string]cachedChannels),
		gates:              newGateRegistry(),
		flush:              make(chan struct{}, 1),
		witnessChanges:     make(chan struct{}, 1),
	}
	if options.Transport != nil {
		n.httpClient.SetTransport(options.Transport)
	}
	if err := n.checkHubAttachments(); err != nil {
		return nil, err
	}
	if err := n.saveRole(); err != nil {
		return nil, fmt.Errorf("store the role: %w", err)
	}
	if err := n.loadDirectoryID(); err != nil {
		return nil, fmt.Errorf("identify the data directory: %w", err)
	}
	if err := n.restoreFleetRecord(); err != nil {
		return nil, fmt.Errorf("restore the fleet record that is beside the configuration: %w", err)
	}
	n.inspectDisk()
	var err error
	if n.shards, err = n.newShardFollower(); err != nil {
		return nil, err
	}
	n.reports = &reportRelay{changes: make(chan struct{}, 1), loaded: make(chan struct{}), cursors: map[string]reportCursor{}}
	n.devices = devices.NewRegistry(n.requestFlush, n.logger)
	n.devices.OnReports = n.addOwnReports
	n.replications = adhoc.NewManager(adhoc.Options{
		Store: s, Engine: n.engine, Supervisor: n.supervisor, HTTPClient: n.httpClient, Logger: n.logger, InstanceID: n.instanceID,
		CheckReady: n.CheckReady, DirectoryID: n.directoryID, BuildSessionOptions: n.buildSessionOptions, NewClient: n.newClient, ListRefusedIDs: n.listRefusedIDs,
	})
	n.supervisor.Go(n.runFlushes)
	n.supervisor.Go(n.runPendingReviews)
	n.startHistoryTasks()
	n.startObjectStorage()
	if err := errors.Join(n.replications.DeleteExpiredRelays(), n.startLinks()); err != nil {
		n.stopTasks()
		return nil, err
	}
	close(n.linksStarted)
	if options.ManualOnly {
		return n, nil
	}
	if n.shards != nil {
		n.supervisor.Go(n.shards.run)
	}
	if err := n.replications.Resume(); err != nil {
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
	n.supervisor.Stop()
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

// IsOnline tells whether outgoing sessions are allowed.
func (n *Node) IsOnline() bool { return n.supervisor.IsOnline() }

// Replications runs the node's ad hoc replications.
func (n *Node) Replications() *adhoc.Manager { return n.replications }

// Devices returns every node that has synced the database with this one, least recently seen first.
func (n *Node) Devices(name string) ([]devices.Device, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return nil, err
	}
	return n.devices.List(database)
}

func (n *Node) connect(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
	if n.options.Connect != nil {
		return n.options.Connect(ctx, serverURL, database, token)
	}
	n.httpClient.Clock.ObserveIssueTime(auth.GetIssueTime(token))
	return transport.ConnectWebSocket(ctx, n.httpClient, serverURL, database, buildTokenHeader(token))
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
	checkReady := func() error { return n.CheckReady(handle.Database().Name()) }
	return replicate.Options{Handle: handle, Name: n.options.Name, Role: string(n.options.Role), CheckReady: checkReady}
}
