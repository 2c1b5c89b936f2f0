package coppice_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/portmere/coppice"
)

func formatIDs(page coppice.Page) string {
	var ids []string
	for _, d := range page.Documents {
		ids = append(ids, d.ID)
	}
	return strings.Join(ids, " ")
}

func putJob(db *coppice.DB, id, channel, status string, due int) {
	current, _ := db.Get(id) // an absent document has no revision
	must(db.Put(id, current.Revision, map[string]any{"channels": []string{channel}, "status": status, "due": due}))
}

var openJobs = coppice.Query{Selector: `{"status":"open"}`, Sort: []string{"due"}}

func TestFindGivesOneResultWithAndWithoutIndex(t *testing.T) {
	directory := t.TempDir()
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	for number, status := range []string{"open", "done", "open", "open"} {
		putJob(db, fmt.Sprint("job-", number), "crew", status, 10-number)
	}
	checkQueries := func(expectedIndex string) {
		t.Helper()
		q := openJobs
		q.Limit, q.Fields = 2, []string{"due"}
		first := must(db.Find(t.Context(), q))
		q.Bookmark = first.Bookmark
		actual := fmt.Sprintf("%s, %s, %s, %q", formatIDs(first), formatIDs(must(db.Find(t.Context(), q))), first.Documents[0].Body, first.Index)
		if expected := fmt.Sprintf(`job-3 job-2, job-0, {"due":7}, %q`, expectedIndex); actual != expected {
			t.Errorf("pages = %s, expected %s", actual, expected)
		}
	}
	checkQueries("")
	must(0, db.CreateIndex(coppice.Index{Name: "by-due", Fields: []string{"status", "due"}}))
	checkQueries("by-due")
	must(0, db.Close())
	db = must(coppice.Open(directory, "orders", coppice.Options{}))
	defer db.Close()
	checkQueries("by-due")
	if pendingCount := must(db.Status()).PendingEdits; pendingCount != 4 {
		t.Errorf("PendingEdits = %d, expected 4: a local index is no document", pendingCount)
	}
	must(0, db.DeleteIndex("by-due"))
	checkQueries("")
	expectError(t, "second DeleteIndex", db.DeleteIndex("by-due"), coppice.ErrNotFound)

	count := 0
	for d, err := range db.FindEach(t.Context(), coppice.Query{}) {
		must(db.Delete(d.ID, must(d.Revision, err)))
		count++
	}
	if remaining := formatIDs(must(db.Find(t.Context(), coppice.Query{}))); count != 4 || remaining != "" {
		t.Errorf("FindEach deleted %d documents and left %q, expected 4 and none", count, remaining)
	}
}

func TestFindRejectsInvalidQueries(t *testing.T) {
	db := openDB(t)
	for _, q := range []coppice.Query{
		{Selector: `{"a":`}, {Selector: 1}, {Limit: -1}, {Descending: true}, {Sort: []string{"a..b"}}, {Fields: []string{""}}, {Bookmark: "x"}, {Index: "absent"},
	} {
		expectError(t, fmt.Sprintf("%+v", q), getError(db.Find(t.Context(), q)), coppice.ErrInvalid)
	}
	expectError(t, "index without fields", db.CreateIndex(coppice.Index{Name: "a"}), coppice.ErrInvalid)
}

func TestWatchQueryFollowsSyncAndReassignment(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	office, tablet := openLinkedDB(t, serverURL), openLinkedDB(t, serverURL, "crew")
	must(0, tablet.CreateIndex(coppice.Index{Name: "by-due", Fields: []string{"status", "due"}}))
	must(office.Sync(t.Context(), nil))
	must(tablet.Sync(t.Context(), nil))
	ctx, cancel := context.WithCancel(t.Context())
	next, stopWatch := iter.Pull2(tablet.WatchQuery(ctx, openJobs))
	defer stopWatch()
	for _, step := range []struct {
		id, channel, status string
		due                 int
		expected            string
	}{{"a", "crew", "open", 2, "a"}, {"b", "crew", "open", 1, "b a"}, {"b", "crew", "open", 3, "a b"}, {"a", "other", "open", 2, "b"}, {"b", "crew", "done", 3, ""}} {
		putJob(office, step.id, step.channel, step.status, step.due)
		must(office.Sync(t.Context(), nil))
		must(tablet.Sync(t.Context(), nil))
		page, err, _ := next()
		if actual := formatIDs(must(page, err)); actual != step.expected {
			t.Errorf("after %+v, the result is %q", step, actual)
		}
	}
	putJob(tablet, "c", "crew", "done", 1) // changes no result
	go cancel()
	_, err, _ := next()
	expectError(t, "end of WatchQuery", err, context.Canceled)
}
