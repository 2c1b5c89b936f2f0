package cli

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/httpapi"
)

// Bug 1820. A hub removes a duplicate asynchronously, so this server does it at once.
func TestQuarantineReleaseContinuesAfterARemovedDuplicate(t *testing.T) {
	for arguments, expected := range map[string]struct {
		exitCode  int
		remaining string
	}{
		"first duplicate last":    {0, "unreadable"},
		"first mistyped last":     {exitNotFound, "last unreadable"},
		"first unreadable last":   {exitNotFound, "last unreadable"},
		"duplicate first first":   {0, "last unreadable"},
		"mistyped duplicate last": {exitNotFound, "first duplicate last unreadable"},
	} {
		var mutex sync.Mutex
		rows := []httpapi.QuarantineRow{{ID: "first", DocumentID: "a"}, {ID: "duplicate", DocumentID: "a"}, {ID: "last", DocumentID: "b"}, {ID: "unreadable", DocumentID: "c"}}
		routes := http.NewServeMux()
		routes.HandleFunc("GET /orders/_quarantine", func(w http.ResponseWriter, _ *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			_ = json.MarshalWrite(w, httpapi.QuarantinePage{Rows: rows})
		})
		routes.HandleFunc("POST /orders/_quarantine/{id}/_release", func(w http.ResponseWriter, r *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			index := slices.IndexFunc(rows, func(row httpapi.QuarantineRow) bool { return row.ID == r.PathValue("id") })
			if index < 0 || rows[index].ID == "unreadable" {
				http.NotFound(w, r)
				return
			}
			documentID := rows[index].DocumentID
			rows = slices.DeleteFunc(rows, func(row httpapi.QuarantineRow) bool { return row.DocumentID == documentID })
		})
		exitCode, diagnostics := runCommand(t, routes, "quarantine release orders "+arguments)
		var remaining []string
		mutex.Lock()
		for _, row := range rows {
			remaining = append(remaining, row.ID)
		}
		mutex.Unlock()
		if exitCode != expected.exitCode || strings.Join(remaining, " ") != expected.remaining {
			t.Errorf("release %s: exit code %d and the records %v, expected %+v: %s", arguments, exitCode, remaining, expected, diagnostics)
		}
	}
}
