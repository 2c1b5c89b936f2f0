package console

import (
	"cmp"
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

const devicePageLength = 50

// NewAPIHandler serves GET /_utils/api/. The caller must admit administrators only.
func NewAPIHandler(n *node.Node) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /_utils/api/overview", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, readOverview(n))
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
	Databases []databaseSummary `json:"databases"`
	Tasks     []tasks.Task      `json:"tasks"`
}

type databaseSummary struct {
	Name          string `json:"name"`
	DocumentCount uint64 `json:"document_count"`
	ConflictCount uint64 `json:"conflict_count"`
	DiskBytes     uint64 `json:"disk_bytes"`
	Compacting    bool   `json:"compacting"`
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
	for _, name := range n.Store().DatabaseNames() {
		// An error means that the database was deleted since it was listed.
		if database, err := n.Store().Database(name); err == nil && !store.IsSystemDatabase(name) {
			info := database.Info()
			result.Databases = append(result.Databases, databaseSummary{name, info.DocumentCount, info.ConflictCount, database.EstimateDiskBytes() + database.AttachmentBytes(), info.CompactRunning})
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

// deviceStates lists the states of a device, from the most to the least recent contact.
var deviceStates = []string{"connected", "day", "week", "three_weeks", "stale"}

func classifyDevice(device devices.Device, now time.Time) string {
	const day = 24 * time.Hour
	switch age := now.Sub(device.LastContact); {
	case device.Connected:
		return "connected"
	case age < day:
		return "day"
	case age < 7*day:
		return "week"
	case age < 21*day:
		return "three_weeks"
	}
	return "stale"
}

type devicePage struct {
	Time time.Time `json:"time"`
	// Counts covers every device by state, and MatchCount those that pass the filters.
	Counts     map[string]int `json:"counts"`
	MatchCount int            `json:"match_count"`
	PageLength int            `json:"page_length"`
	Devices    []deviceRow    `json:"devices"`
}

type deviceRow struct {
	devices.Device
	State string `json:"state"`
}

// selectDevices returns one page of the devices whose name contains search and, unless state is
// empty, that are in that state.
func selectDevices(known []devices.Device, now time.Time, state, search string, skip int) devicePage {
	page := devicePage{Time: now, Counts: map[string]int{}, PageLength: devicePageLength}
	search = strings.ToLower(search)
	for _, device := range known {
		row := deviceRow{device, classifyDevice(device, now)}
		page.Counts[row.State]++
		if (state != "" && state != row.State) || !strings.Contains(strings.ToLower(device.Name), search) {
			continue
		}
		page.MatchCount++
		if page.MatchCount > skip && len(page.Devices) < devicePageLength {
			page.Devices = append(page.Devices, row)
		}
	}
	return page
}

func serveDevices(w http.ResponseWriter, r *http.Request, n *node.Node) {
	query := r.URL.Query()
	skip, err := strconv.ParseUint(cmp.Or(query.Get("skip"), "0"), 10, 31)
	state := query.Get("state")
	if err != nil || (state != "" && !slices.Contains(deviceStates, state)) {
		writeError(w, http.StatusBadRequest, "bad_request", "skip must be a non-negative integer, and state one of "+strings.Join(deviceStates, ", "))
		return
	}
	switch known, err := n.Devices(query.Get("database")); {
	case errors.Is(err, store.ErrDatabaseNotFound), errors.Is(err, store.ErrIllegalDatabaseName):
		writeError(w, http.StatusNotFound, "not_found", "Database does not exist.")
	case err != nil:
		writeError(w, http.StatusInternalServerError, "internal_server_error", err.Error())
	default:
		writeJSON(w, http.StatusOK, selectDevices(known, time.Now(), state, query.Get("search"), int(skip)))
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
