package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// revisionIndex changes with every winner. checkDiskOffline verifies its entries.
var revisionIndex = index.New([]index.Field{{Name: "_rev", Path: selector.Path{"_rev"}}}, nil)

// queryDocuments usually defines revisionIndex and otherwise deletes it, so that builds meet faults and writes.
// It then compares a query with the listing, unless a document changes meanwhile.
func (p *process) queryDocuments(random *rand.Rand) {
	handle := p.getReadyHandle()
	if handle == nil || !p.checkError("UpdateLocalIndexes", handle.Database().UpdateLocalIndexes(func(design *index.Design) error {
		if design.SetIndex("revisions", revisionIndex); random.IntN(8) == 0 {
			design.DeleteIndex("revisions")
		}
		return nil
	})) {
		return
	}
	database := handle.Database()
	sequence := database.DurableSequence()
	var expected, actual []string
	err := handle.ListDocuments(store.IDRange{}, func(entry store.Entry) bool {
		expected = append(expected, entry.Winner.String()+" "+entry.ID)
		return true
	})
	everything, _ := selector.Parse([]byte("{}")) // cannot fail
	for cursor := handle.NewQueryCursor(store.Query{Selector: everything, Order: revisionIndex, Limit: len(p.fleet.documents) + 1}); err == nil && !cursor.IsDone(); {
		var rows []store.Row
		rows, err = cursor.ReadPage(p.lifetime)
		for _, row := range rows {
			actual = append(actual, row.Winner.ID.String()+" "+row.ID)
		}
	}
	if !p.checkError("query", err) || !p.checkError("WaitUntilDurable", database.WaitUntilDurable()) || database.DurableSequence() != sequence {
		return
	}
	if isBuilt, _ := database.IsIndexBuilt(revisionIndex); isBuilt { // only a statistic
		p.fleet.countEvent("checked indexed query")
	}
	slices.Sort(expected)
	slices.Sort(actual)
	if !slices.Equal(actual, expected) && !p.isCrashed.Load() {
		p.reportFailure("the query returns %q, but the listing %q", actual, expected)
	}
}
