package httpapi

import (
	"errors"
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

// nodeHandler serves the endpoints that belong to no database.
type nodeHandler struct{ handler }

// computeUUID changes when the node is restored, which starts a new incarnation of the system database.
// PouchDB derives its checkpoint ids from it, and a live push writes checkpoints across a restore.
func (s *server) computeUUID() string {
	// The hubs of a sharded fleet share their checkpoints, and checkPushStart alone ends a push across a restore.
	if s.shards != nil {
		return fmt.Sprintf("%x", xxh3.HashString128(fmt.Sprint(s.store.ShardLayout())).Bytes())
	}
	var incarnationID uint64
	if database, err := s.store.Database(auth.DatabaseName); err == nil {
		incarnationID = database.IncarnationID()
	}
	return fmt.Sprintf("%x", xxh3.HashString128Seed(s.store.UUID(), incarnationID).Bytes())
}

func (h *nodeHandler) getWelcome() error {
	s := h.server
	return h.sendJSON(http.StatusOK, map[string]any{
		"couchdb":  "Welcome",
		"version":  couchDBVersion,
		"uuid":     s.computeUUID(),
		"instance": s.node.InstanceID(),
		"features": []string{"channels", "sync"},
		"vendor":   map[string]string{"name": "Coppice", "version": s.options.Version},
	})
}

func (h *nodeHandler) getHealth() error {
	if err := h.server.node.CheckUp(); err != nil {
		return err
	}
	if reason := h.server.node.DescribeSlowness(); reason != "" {
		return newError(http.StatusServiceUnavailable, "slow", "%s", reason)
	}
	return h.sendText(http.StatusOK, "{\"status\":\"ok\"}\n")
}

func (h *nodeHandler) getUUIDs() error {
	count := h.getIntegerParameter("count", 1)
	if count > maxUUIDCount {
		h.rejectParameter("count", "at most "+strconv.Itoa(maxUUIDCount))
	}
	if h.queryError != nil {
		return h.queryError
	}
	uuids := make([]string, count)
	for index := range uuids {
		uuids[index] = generateUUID()
	}
	return h.sendJSON(http.StatusOK, map[string]any{"uuids": uuids})
}

// listDatabases lists the databases in which the caller has a grant.
func (h *nodeHandler) listDatabases() error {
	start, end := h.getRangeParameters()
	skip, limit := h.getIntegerParameter("skip", 0), h.getIntegerParameter("limit", math.MaxInt)
	descending := h.getBooleanParameter("descending", false)
	if h.queryError != nil {
		return h.queryError
	}
	names := h.server.node.ListLogicalNames()
	if end != nil && !h.getBooleanParameter("inclusive_end", true) {
		names = slices.DeleteFunc(names, func(name string) bool { return name == *end })
	}
	if descending {
		slices.Reverse(names)
		start, end = end, start
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isGranted := h.principal.Access(name)
		return !isGranted || store.IsSystemDatabase(name) || start != nil && name < *start || end != nil && name > *end
	})
	names = names[min(skip, len(names)):]
	return h.sendJSON(http.StatusOK, names[:min(limit, len(names))])
}

func (h *nodeHandler) listActiveTasks() error {
	tasks := []any{}
	for _, task := range h.server.node.Tasks() {
		tasks = append(tasks, task)
	}
	for _, name := range h.server.store.DatabaseNames() {
		if database, err := h.server.store.Database(name); err == nil && h.server.isCompacting(database) {
			tasks = append(tasks, map[string]string{"type": "database_compaction", "database": name})
		}
	}
	return h.sendJSON(http.StatusOK, tasks)
}

// nodeStatus is the body of GET /_status.
type nodeStatus struct {
	Name           string                    `json:"name"`
	Role           node.Role                 `json:"role"`
	Version        string                    `json:"version"`
	Online         bool                      `json:"online"`
	NotReady       string                    `json:"not_ready,omitempty"`
	DiskBytes      uint64                    `json:"disk_bytes"`
	DiskFull       bool                      `json:"disk_full"`
	StorageError   string                    `json:"storage_error,omitempty"`
	Alarms         uint64                    `json:"alarms"`
	Corruptions    uint64                    `json:"corruptions"`
	Damage         *store.Damage             `json:"damage,omitzero"`
	Warnings       []string                  `json:"warnings,omitempty"`
	Sync           node.Statistics           `json:"sync"`
	Auth           *node.AuthStatus          `json:"auth,omitzero"`
	ObjectStorage  *node.ObjectStorageStatus `json:"object_storage,omitzero"`
	AwaitingBackup []string                  `json:"drops_awaiting_backup,omitempty"`
}

func (h *nodeHandler) getStatus() error {
	n, storage := h.server.node, h.server.store.Statistics()
	status := nodeStatus{
		Name: n.Name(), Role: n.Role(), Version: h.server.options.Version, Online: n.IsOnline(), Sync: n.Statistics(), Auth: n.AuthStatus(),
		DiskBytes: storage.DiskBytes, DiskFull: storage.DiskFull, Alarms: storage.AlarmCount, Corruptions: storage.CorruptionCount,
		Damage:         h.server.store.Damage(),
		AwaitingBackup: n.ListDatabasesAwaitingBackup(),
		ObjectStorage:  n.GetObjectStorageStatus(),
		Warnings:       n.ListWarnings(h.server.store.DatabaseNames()...),
	}
	if err := n.CheckReady(""); err != nil {
		status.NotReady = err.Error()
	}
	if storage.Failure != nil {
		status.StorageError = storage.Failure.Error()
	}
	return h.sendJSON(http.StatusOK, status)
}

func (h *nodeHandler) putOnline() error { return h.putSwitch(h.server.node.SetOnline) }

// putSwitch passes the request's body to set.
func (h *nodeHandler) putSwitch(set func(bool)) error {
	var value *bool
	if err := h.decodeJSON(&value); err != nil {
		return err
	}
	if value == nil {
		return newBadRequestError("The request body must be true or false.")
	}
	set(*value)
	return h.sendOK(http.StatusOK)
}

// BackupHeader holds the id with which the receiver of a backup confirms that it has stored it.
const BackupHeader = "Coppice-Backup"

func (h *nodeHandler) confirmBackup() error {
	if err := h.server.store.ConfirmBackup(h.documentID); errors.Is(err, store.ErrNotFound) {
		return newError(http.StatusNotFound, "not_found", "The id is that of none of the latest backups since the node started.")
	} else if err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *nodeHandler) getBackup() error {
	h.writer.Header().Set("Content-Type", "application/octet-stream")
	if h.request.Method == http.MethodHead {
		return h.server.node.CheckComplete()
	}
	options := store.BackupOptions{CheckComplete: h.server.node.CheckComplete}
	createsHold := h.getBooleanParameter("object_references", false)
	if createsHold && !h.mayOriginWrite() {
		return newError(http.StatusForbidden, "forbidden", foreignOriginReason)
	}
	h.writer.Header().Set(BackupHeader, h.server.store.BeginBackup())
	if createsHold {
		options.HoldName = h.server.store.GenerateHoldName()
		h.writer.Header().Set(HoldHeader, options.HoldName)
	}
	return h.server.store.WriteBackup(h.request.Context(), &h.response, options)
}

func (h *nodeHandler) getMetrics() error { return h.delegateRequest(h.server.metrics) }

// getConsoleAsset is public: the assets are a login page and scripts, and hold no data.
func (h *nodeHandler) getConsoleAsset() error { return h.delegateRequest(h.server.consoleAssets) }

func (h *nodeHandler) getConsoleData() error { return h.delegateRequest(h.server.consoleAPI) }

func (h *nodeHandler) delegateRequest(handler http.Handler) error {
	h.writer.Header().Del("Content-Type")
	handler.ServeHTTP(&h.response, h.request)
	return nil
}
