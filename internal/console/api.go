package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/store"
)

const (
	devicePageLength = 50
	// shardTimeout keeps an unresponsive hub from delaying the overview that reports it.
	shardTimeout = 3 * time.Second
)

// A ShardSummarizer sums the shards of the sharded database, without its name.
type ShardSummarizer func(context.Context) (DatabaseSummary, error)

// NewAPIHandler serves GET /_utils/api/. The caller must admit administrators only.
func NewAPIHandler(n *node.Node, summarizeShards ShardSummarizer) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /_utils/api/overview", func(w http.ResponseWriter, r *http.Request) {
		result := readOverview(n)
		if name := n.Store().ShardLayout().Database; n.IsRouted(name) {
			ctx, cancel := context.WithTimeout(r.Context(), shardTimeout)
			defer cancel()
			summary, err := summarizeShards(ctx)
			if err != nil {
				result.Problems = append(result.Problems, fmt.Sprintf("database %s: its counts are unknown: %v", name, err))
			}
			summary.Name = name
			result.Databases = slices.Insert(result.Databases, 0, summary)
		}
		writeJSON(w, http.StatusOK, result)
	})
	mux.HandleFunc("GET /_utils/api/devices", func(w http.ResponseWriter, r *http.Request) { serveDevices(w, r, n) })
	return mux
}

type overview struct {
	Name      string            `json:"name"`
	Role      node.Role         `json:"role"`
	Time      time.Time         `json:"time"`
	Problems  []string          `json:"problems"`
	DiskBytes uint64            `json:"disk_bytes"`
	Sync      node.Statistics   `json:"sync"`
	Databases []DatabaseSummary `json:"databases"`
	Tasks     []tasks.Task      `json:"tasks"`
}

// A DatabaseSummary is a row of the overview.
type DatabaseSummary struct {
	Name               string `json:"name"`
	DocumentCount      uint64 `json:"document_count"`
	ConflictCount      uint64 `json:"conflict_count"`
	PendingRecordCount int    `json:"pending_record_count"`
	DiskBytes          uint64 `json:"disk_bytes"`
	Compacting         bool   `json:"compacting"`
}

func readOverview(n *node.Node) overview {
	storage := n.Store().Statistics()
	result := overview{
		Name: n.Name(), Role: n.Role(), Time: time.Now(), DiskBytes: storage.DiskBytes,
		Sync: n.Statistics(), Tasks: n.Tasks(), Problems: listStorageProblems(storage),
	}
	if damage := n.Store().Damage(); damage != nil {
		result.Problems = append(result.Problems, fmt.Sprintf("Storage was damaged: %s. 'coppice acknowledge-damage' clears this alarm.", damage))
	}
	if err := n.CheckReady(""); err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
	result.Problems = append(result.Problems, n.ListWarnings(n.Store().DatabaseNames()...)...)
	if !n.IsOnline() {
		result.Problems = append(result.Problems, "This node is set offline, so it opens no sync session.")
	}
	result.Problems = append(result.Problems, listManualLinkProblems(n)...)
	for _, name := range n.ListLogicalNames() {
		// An error means that the database is sharded, or was deleted since it was listed.
		if database, err := n.Store().Database(name); err == nil && !store.IsSystemDatabase(name) {
			info := database.Info()
			result.Databases = append(result.Databases, DatabaseSummary{name, info.DocumentCount, info.ConflictCount, database.CountPendingRecords(), database.EstimateDiskBytes() + database.AttachmentBytes(), info.CompactRunning})
		}
	}
	return result
}

// listManualLinkProblems covers the links that are no task between their syncs.
func listManualLinkProblems(n *node.Node) (problems []string) {
	for _, link := range n.Links() {
		if !link.Manual {
			continue
		}
		status, err := n.SyncStatus(link.Database)
		if err != nil {
			problems = append(problems, fmt.Sprintf("database %s: %v", link.Database, err))
		} else if status.RefusedCount+status.DeferredCount > 0 {
			problems = append(problems, fmt.Sprintf("database %s: documents refused by a server: %d; set aside here: %d. 'coppice status' lists them.",
				link.Database, status.RefusedCount, status.DeferredCount))
		} else if status.LastError != "" {
			problems = append(problems, fmt.Sprintf("database %s: the last sync failed: %s", link.Database, status.LastError))
		}
	}
	return problems
}

func listStorageProblems(storage store.Statistics) (problems []string) {
	if storage.DiskFull {
		problems = append(problems, "The disk is full, so writes are refused.")
	}
	if storage.Failure != nil {
		problems = append(problems, "Storage failure: "+storage.Failure.Error())
	}
	if storage.CorruptionCount > 0 || storage.AlarmCount > 0 {
		problems = append(problems, fmt.Sprintf("%d corrupt reads and %d alarms since the start; see the log.", storage.CorruptionCount, storage.AlarmCount))
	}
	return problems
}

type devicePage struct {
	Time time.Time `json:"time"`
	// Counts covers every device by state, and MatchCount those that pass the filters.
	Counts       map[string]int `json:"counts"`
	MatchCount   int            `json:"match_count"`
	PendingCount int            `json:"pending_count"`
	PageLength   int            `json:"page_length"`
	Devices      []devices.Row  `json:"devices"`
}

func serveDevices(w http.ResponseWriter, r *http.Request, n *node.Node) {
	query := r.URL.Query()
	skip, err := strconv.ParseUint(cmp.Or(query.Get("skip"), "0"), 10, 31)
	selection := devices.Query{State: query.Get("state"), Search: query.Get("search"), Skip: int(skip), Limit: devicePageLength}
	if selection.State == "pending" {
		selection.State, selection.HasPendingEdits = "", true
	}
	if err != nil || (selection.State != "" && !slices.Contains(devices.States, selection.State)) {
		writeError(w, http.StatusBadRequest, "bad_request", "skip must be a non-negative integer, and state pending or one of "+strings.Join(devices.States, ", "))
		return
	}
	// Each replica on the hub of a sharded database has the same devices.
	names := append(n.ListStoredNames(query.Get("database")), query.Get("database"))
	switch page, err := n.ListDevices(r.Context(), names[0], selection); {
	case errors.Is(err, store.ErrDatabaseNotFound), errors.Is(err, store.ErrIllegalDatabaseName):
		writeError(w, http.StatusNotFound, "not_found", "Database does not exist.")
	case err != nil:
		writeError(w, http.StatusInternalServerError, "internal_server_error", err.Error())
	default:
		writeJSON(w, http.StatusOK, devicePage{time.Now(), page.Counts, page.Total, page.PendingDeviceCount, devicePageLength, page.Rows})
	}
}

func writeError(w http.ResponseWriter, status int, kind, reason string) {
	writeJSON(w, status, map[string]string{"error": kind, "reason": reason})
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.MarshalWrite(w, value, jsontext.AllowInvalidUTF8(true)) // fails only if the client is gone
}
