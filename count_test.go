package coppice_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice"
)

func TestCountReturnsGroupsInOrder(t *testing.T) {
	db := openDB(t)
	for number, status := range []string{"open", "done", "open"} {
		putJob(db, fmt.Sprint("job-", number), "crew", status, number)
	}
	groups := must(db.Count(t.Context(), coppice.CountQuery{GroupBy: []string{"status"}}))
	if len(groups) != 2 || string(groups[1].Key[0]) != `"open"` || groups[1].Count != 2 {
		t.Errorf("Count() = %+v, expected 1 done and 2 open", groups)
	}
	expectError(t, "an unknown index", getError(db.Count(t.Context(), coppice.CountQuery{Index: "absent"})), coppice.ErrInvalid)
}
