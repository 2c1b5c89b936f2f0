// Package adhoc runs the replications that POST /_replicate requests: between local databases, Coppice
// servers and CouchDB servers. It stores the continuous ones, and resumes them after a restart.
package adhoc

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/node/supervisor"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Expected outcomes of Run and Cancel.
var (
	ErrInvalidRequest  = errors.New("invalid sync request")
	ErrOtherCredential = errors.New("a continuous replication with these endpoints and filters runs with another credential; cancel it first, or name the channels")
	ErrNotFound        = errors.New("replication not found")
)

// Options is what a Manager needs of its node. Every field is required.
type Options struct {
	Store      *store.Store
	Engine     *replicate.Engine
	Supervisor *supervisor.Supervisor
	HTTPClient *remote.SyncClient
	Logger     *slog.Logger
	// InstanceID identifies a URL that names this node.
	InstanceID string
	// CheckReady fails for a database that does not serve yet.
	CheckReady func(name string) error
	// ListRefusedIDs returns the documents of a database that its upstream has refused.
	ListRefusedIDs func(name string) ([]string, error)
	// DirectoryID differs between copies of the data directory.
	DirectoryID         int64
	BuildSessionOptions func(*store.Handle) replicate.Options
	NewClient           func(database *store.Database, prepare func(replicate.Server) (replicate.ClientOptions, error)) *replicate.Client
}

// A Manager holds the running replications. It is safe for concurrent use.
type Manager struct {
	options Options
	// configurationMutex serializes changes of the continuous replications. It is a channel because it
	// is held while sessions end.
	configurationMutex chan struct{}
	// isDiskOld is set by SuspendResumed, which may precede Resume. configurationMutex guards it.
	isDiskOld bool
	// storedKeys has the keys under which Resume found each Request.ID. Up to 0.5.0, a key depended on
	// the formatting of the filters. configurationMutex guards it.
	storedKeys map[string][]string

	sessionLocks couchclient.SessionLocks
	// oneShotMutex guards latestRuns, which has the newest unfinished run by the hash of its request. It precedes mutex.
	oneShotMutex sync.Mutex
	latestRuns   map[[sha256.Size]byte]*oneShotRun

	mutex        sync.Mutex
	replications map[string]*replication
}

// NewManager returns a manager without replications; see Resume.
func NewManager(options Options) *Manager {
	return &Manager{
		options: options, configurationMutex: make(chan struct{}, 1),
		latestRuns: make(map[[sha256.Size]byte]*oneShotRun), replications: make(map[string]*replication),
	}
}

func (m *Manager) lockConfiguration() (unlock func()) {
	m.configurationMutex <- struct{}{}
	return func() { <-m.configurationMutex }
}

// ListTasks describes the running replications.
func (m *Manager) ListTasks() (list []tasks.Task) {
	m.mutex.Lock()
	running := slices.Collect(maps.Values(m.replications))
	m.mutex.Unlock()
	for _, r := range running {
		list = append(list, r.getTask())
	}
	return list
}
