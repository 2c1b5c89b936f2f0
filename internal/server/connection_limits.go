package server

import (
	"container/list"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/auth"
)

// A connection is anonymous until a request on it has authenticated. It then counts against the
// principal of its latest such request, also while it is idle. See journal/connection-shares.md.
const (
	// spareConnections is how many anonymous connections fit beside maxConnections authenticated ones.
	spareConnections = 128
	// reserveDivisor keeps a tenth of maxConnections for administrators, hubs and depots.
	reserveDivisor = 10
	// shareDivisor refuses a credential that holds more than an eighth as many connections as remain free.
	shareDivisor = 8
)

// connectionOwner identifies a user or a credential.
type connectionOwner struct {
	role auth.Role
	name string
}

// connectionLimits is shared by the listeners of a server.
type connectionLimits struct {
	maxConnections int64
	setUpSlots     chan struct{}
	// waitingCount is the length of the queue for setUpSlots.
	waitingCount atomic.Int64

	mutex sync.Mutex
	// openCount changes only under mutex.
	openCount   atomic.Int64
	anonymous   list.List // of *connection, oldest first
	ownerCounts map[connectionOwner]int64
}

func newConnectionLimits(maxConnections int64) *connectionLimits {
	return &connectionLimits{maxConnections: maxConnections, setUpSlots: newSetUpSlots(), ownerCounts: map[connectionOwner]int64{}}
}

// addConnection counts c as anonymous. On a full server it returns the oldest anonymous connection,
// which the caller must close. Refusing c instead would let idle sockets lock out an administrator.
func (l *connectionLimits) addConnection(c *connection) (evicted *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.anonymousEntry = l.anonymous.PushBack(c)
	if l.openCount.Add(1) > l.maxConnections+spareConnections {
		evicted = l.anonymous.Front().Value.(*connection)
		l.removeConnectionLocked(evicted)
	}
	return evicted
}

// removeConnection stops counting c. It is idempotent.
func (l *connectionLimits) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeConnectionLocked(c)
}

func (l *connectionLimits) removeConnectionLocked(c *connection) (wasCounted bool) {
	switch {
	case c.anonymousEntry != nil:
		l.anonymous.Remove(c.anonymousEntry)
	case c.owner == connectionOwner{}:
		return false
	case l.ownerCounts[c.owner] == 1:
		delete(l.ownerCounts, c.owner)
	default:
		l.ownerCounts[c.owner]--
	}
	c.anonymousEntry, c.owner = nil, connectionOwner{}
	l.openCount.Add(-1)
	return true
}

// admitConnection implements httpapi.Options.AdmitConnection for the requests of serveHTTP.
func admitConnection(request *http.Request, principal *auth.Principal) error {
	c := request.Context().Value(connectionKey{}).(*connection)
	return c.limits.assignConnection(c, principal)
}

// assignConnection counts c against principal, or returns the limit that this would exceed.
func (l *connectionLimits) assignConnection(c *connection, principal *auth.Principal) error {
	owner := connectionOwner{principal.Role, principal.Name}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.owner == owner {
		return nil
	}
	limit := l.maxConnections
	if !principal.Admin && principal.Role != auth.RoleHub && principal.Role != auth.RoleDepot {
		limit -= limit / reserveDivisor
	}
	freeCount := limit - (l.openCount.Load() - int64(l.anonymous.Len()))
	if c.owner != (connectionOwner{}) {
		freeCount++ // A proxy reuses a connection for several principals.
	}
	switch heldCount := l.ownerCounts[owner]; {
	case freeCount <= 0:
		return fmt.Errorf("the server is at its limit of %d connections", limit)
	case !principal.Admin && heldCount*shareDivisor > freeCount:
		return fmt.Errorf("%q holds %d connections, its whole share while %d are free", principal.Name, heldCount, freeCount)
	}
	if l.removeConnectionLocked(c) {
		c.owner = owner
		l.ownerCounts[owner]++
		l.openCount.Add(1)
	}
	return nil
}
