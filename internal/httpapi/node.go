package httpapi

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

const (
	// couchDBVersion is the version whose API is implemented. Clients select features by it.
	couchDBVersion = "3.3.1"
	maxUUIDCount   = 1000
)

// computeUUID changes when the node is restored, which starts a new incarnation of the system database.
// PouchDB derives its checkpoint ids from it, and a live push writes checkpoints across a restore.
func (s *server) computeUUID() string {
	var incarnationID uint64
	if database, err := s.store.Database(auth.DatabaseName); err == nil {
		incarnationID = database.IncarnationID()
	}
	return fmt.Sprintf("%x", xxh3.HashString128Seed(s.store.UUID(), incarnationID).Bytes())
}

func (e *exchange) getWelcome() error {
	s := e.server
	return e.sendJSON(http.StatusOK, map[string]any{
		"couchdb":  "Welcome",
		"version":  couchDBVersion,
		"uuid":     s.computeUUID(),
		"instance": s.node.InstanceID(),
		"features": []string{"channels", "sync"},
		"vendor":   map[string]string{"name": "Coppice", "version": s.options.Version},
	})
}

func (e *exchange) getHealth() error {
	if err := e.server.node.CheckUp(); err != nil {
		return err
	}
	return e.sendText(http.StatusOK, "{\"status\":\"ok\"}\n")
}

func (e *exchange) getUUIDs() error {
	count := e.getIntegerParameter("count", 1)
	if count > maxUUIDCount {
		e.rejectParameter("count", "at most "+strconv.Itoa(maxUUIDCount))
	}
	if e.queryError != nil {
		return e.queryError
	}
	uuids := make([]string, count)
	for index := range uuids {
		uuids[index] = generateUUID()
	}
	return e.sendJSON(http.StatusOK, map[string]any{"uuids": uuids})
}

// listDatabases lists the databases in which the caller has a grant.
func (e *exchange) listDatabases() error {
	start, end := e.getRangeParameters()
	skip, limit := e.getIntegerParameter("skip", 0), e.getIntegerParameter("limit", math.MaxInt)
	descending := e.getBooleanParameter("descending", false)
	if e.queryError != nil {
		return e.queryError
	}
	names := slices.Sorted(slices.Values(e.server.store.DatabaseNames()))
	if end != nil && !e.getBooleanParameter("inclusive_end", true) {
		names = slices.DeleteFunc(names, func(name string) bool { return name == *end })
	}
	if descending {
		slices.Reverse(names)
		start, end = end, start
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isGranted := e.principal.Access(name)
		return !isGranted || store.IsSystemDatabase(name) || start != nil && name < *start || end != nil && name > *end
	})
	names = names[min(skip, len(names)):]
	return e.sendJSON(http.StatusOK, names[:min(limit, len(names))])
}

func (e *exchange) listActiveTasks() error {
	tasks := []any{}
	for _, task := range e.server.node.Tasks() {
		tasks = append(tasks, task)
	}
	for _, name := range e.server.store.DatabaseNames() {
		if database, err := e.server.store.Database(name); err == nil && e.server.isCompacting(database) {
			tasks = append(tasks, map[string]string{"type": "database_compaction", "database": name})
		}
	}
	return e.sendJSON(http.StatusOK, tasks)
}

// nodeStatus is the body of GET /_status.
type nodeStatus struct {
	Name         string           `json:"name"`
	Role         node.Role        `json:"role"`
	Version      string           `json:"version"`
	Online       bool             `json:"online"`
	NotReady     string           `json:"not_ready,omitempty"`
	DiskBytes    uint64           `json:"disk_bytes"`
	DiskFull     bool             `json:"disk_full"`
	StorageError string           `json:"storage_error,omitempty"`
	Alarms       uint64           `json:"alarms"`
	Corruptions  uint64           `json:"corruptions"`
	Damage       *store.Damage    `json:"damage,omitzero"`
	Warnings     []string         `json:"warnings,omitempty"`
	Sync         node.Statistics  `json:"sync"`
	Auth         *node.AuthStatus `json:"auth,omitzero"`
}

func (e *exchange) getStatus() error {
	n, storage := e.server.node, e.server.store.Statistics()
	status := nodeStatus{
		Name: n.Name(), Role: n.Role(), Version: e.server.options.Version, Online: n.IsOnline(), Sync: n.Statistics(), Auth: n.AuthStatus(),
		DiskBytes: storage.DiskBytes, DiskFull: storage.DiskFull, Alarms: storage.AlarmCount, Corruptions: storage.CorruptionCount,
		Damage:   e.server.store.Damage(),
		Warnings: n.ListWarnings(e.server.store.DatabaseNames()...),
	}
	if err := n.CheckReady(""); err != nil {
		status.NotReady = err.Error()
	}
	if storage.Failure != nil {
		status.StorageError = storage.Failure.Error()
	}
	return e.sendJSON(http.StatusOK, status)
}

func (e *exchange) putOnline() error {
	var online *bool
	if err := e.decodeJSON(&online); err != nil {
		return err
	}
	if online == nil {
		return newBadRequestError("The request body must be true or false.")
	}
	e.server.node.SetOnline(*online)
	return e.sendOK(http.StatusOK)
}

func (e *exchange) getBackup() error {
	e.writer.Header().Set("Content-Type", "application/octet-stream")
	if e.request.Method == http.MethodHead {
		return nil
	}
	ctx, cancel := e.bindContext()
	defer cancel()
	return e.server.store.Backup(ctx, &e.response)
}

func (e *exchange) getMetrics() error { return e.delegateRequest(e.server.metrics) }

// getConsoleAsset is public: the assets are a login page and scripts, and hold no data.
func (e *exchange) getConsoleAsset() error { return e.delegateRequest(e.server.consoleAssets) }

func (e *exchange) getConsoleData() error { return e.delegateRequest(e.server.consoleAPI) }

func (e *exchange) delegateRequest(handler http.Handler) error {
	e.writer.Header().Del("Content-Type")
	handler.ServeHTTP(&e.response, e.request)
	return nil
}
