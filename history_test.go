package coppice_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice"
)

func TestUpstreamExplainsAConflictAndListsTheHistory(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPut, serverURL+"/orders/_policy", strings.NewReader(`{"history_days":1}`)))
	request.Header.Set("Content-Type", "application/json")
	must(0, must(http.DefaultClient.Do(request)).Body.Close())
	first, second := openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)
	must(first.Sync(t.Context(), nil))
	fork := must(first.Put("a/1", "", map[string]int{"due": 0}))
	must(first.Sync(t.Context(), nil))
	must(second.Sync(t.Context(), nil))
	must(second.Put("a/1", fork, map[string]int{"due": 0, "result": 1}))
	for due, revision := 1, fork; due <= 120; due++ {
		revision = must(first.Put("a/1", revision, map[string]int{"due": due}))
	}
	must(first.Sync(t.Context(), nil))
	must(second.Sync(t.Context(), nil))

	row := must(second.GetDiff(t.Context(), "a/1")).Rows[0]
	due, result := row.Changes[0], row.Changes[1]
	if row.State != "mergeable" || string(due.Base) != "0" || string(due.Winner.Value) != "120" || due.Loser != nil ||
		result.Base != nil || result.Loser.Author != "admin" || result.Loser.Time.IsZero() {
		t.Errorf("GetDiff has the row %+v", row)
	}
	rowCount := 0
	for row, err := range second.ListHistory(t.Context(), "a/1") {
		if rowCount++; err != nil || len(row.Changes) != 1 {
			t.Fatalf("ListHistory yields %+v, %v", row, err)
		}
	}
	if rowCount != 122 {
		t.Errorf("ListHistory yields %d rows, expected 122", rowCount)
	}

	expectError(t, "GetDiff of a missing document", getError(second.GetDiff(t.Context(), "missing")), coppice.ErrNotFound)
	expectError(t, "GetDiff without a link", getError(openDB(t).GetDiff(t.Context(), "a/1")), coppice.ErrNoLink)
	second.SetOnline(false)
	expectError(t, "GetDiff while offline", getError(second.GetDiff(t.Context(), "a/1")), coppice.ErrOffline)
}
