package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/store/queries"
	"github.com/portmere/coppice/test/require"
)

func TestQueryPagesComeFromOneSnapshot(t *testing.T) {
	f := newFixture(t)
	putNumber := func(id, number int) {
		f.extendWinner(Edit{ID: fmt.Sprint(id), Body: fmt.Appendf(nil, `{"n":%d,"padding":%q}`, number, strings.Repeat("x", queries.PageBytes/4))})
	}
	for id := range 10 {
		putNumber(id, id)
	}
	query := Query{Selector: parseTestSelector(t, `{}`), Order: f.defineIndex("n", `{"fields":["n"]}`), Limit: 100}
	f.waitForIndexes()
	cursor := f.NewQueryCursor(query)
	rows, err := cursor.ReadPage(t.Context())
	require.NoError(t, err)
	requireEqual(t, "IsDone after the first page", cursor.IsDone(), false)
	putNumber(0, 100)
	putNumber(9, -1)
	var ids string
	for _, row := range append(rows, readRows(t, cursor)...) {
		ids += row.ID
	}
	requireEqual(t, "ids", ids, "0123456789")
}

func TestPartialIndexFiltersByConflicts(t *testing.T) {
	f := newFixture(t)
	f.addBranch("conflicted", nil, "1-a")
	f.addBranch("conflicted", nil, "1-b")
	f.addBranch("plain", nil, "1-a")
	order := f.defineIndex("conflicted", `{"fields":["text"],"partial_filter_selector":{"_conflicts":{"$exists":true}}}`)
	f.waitForIndexes()
	for _, includesConflicts := range []bool{false, true} {
		rows := readRows(t, f.NewQueryCursor(Query{Selector: parseTestSelector(t, `{}`), Order: order, IncludesConflicts: includesConflicts, Limit: 10}))
		if len(rows) != 1 || rows[0].ID != "conflicted" {
			t.Errorf("IncludesConflicts=%t: rows are %s, expected the conflicted document", includesConflicts, formatRows(rows))
		}
	}
}

func TestIndexThatADeviceReturnsIsIgnored(t *testing.T) {
	hub, restored := newHub(t), newFixture(t)
	hub.apply(Edit{ID: "_design/a", Body: []byte(`{"channels":["crew"],"language":"query"}`), Channels: []string{"crew"}})
	tablet := newSubscriber(t, hub, "crew")
	copyDocument(t, hub.Handle, tablet.Handle, "_design/a", true)
	requireEqual(t, "result", copyDocument(t, tablet.Handle, restored.db.WithAccess(buildAccess("crew")), "_design/a", false), MergeResult{})
	requireEqual(t, "leaves", restored.getLeaves("_design/a"), nil)
}

func TestSubscriberDeletesItsEarlierIndexBesideThatOfTheHub(t *testing.T) {
	hub := newHub(t)
	pulled := hub.apply(Edit{ID: "_design/a", Body: []byte(`{"channels":["crew"],"language":"query"}`), Channels: []string{"crew"}})
	tablet := newSubscriber(t, hub, "crew")
	own := tablet.apply(Edit{ID: "_design/a", Body: []byte(`{"language":"query"}`)})
	tablet.db.firstUnacknowledged.Store(1)
	copyDocument(t, hub.Handle, tablet.Handle, "_design/a", true)
	_, err := writeEdit(tablet.Handle, Edit{ID: "_design/a", Parent: pulled, Deleted: true})
	require.ErrorIs(t, err, ErrForbidden)
	tablet.apply(Edit{ID: "_design/a", Parent: own, Deleted: true})
}
