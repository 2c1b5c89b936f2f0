package revhistory

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
)

func TestDiffNamesTheLatestChangeOfAValueThatAMergedBranchHasKept(t *testing.T) {
	hub, early := forkReplicas(t, `{"status":"open"}`)
	late := newReplica(t, "late", hub.policy)
	hub.editWinner(`{"status":"closed"}`)
	late.pullState(hub)
	reopening := hub.editWinner(`{"status":"open"}`)
	for count := range 3 {
		early.editWinner(fmt.Sprintf(`{"status":"open","count":%d}`, count))
	}
	hub.pullState(early)
	hub.records = append(hub.records, early.records...)
	hub.writeRevisions(hub.planMerge())
	late.editWinner(`{"status":"done"}`)
	hub.pullState(late)
	changes := hub.buildGraph().ListDiffRows(Conditions{})[0].Changes
	if change := changes[len(changes)-1]; change.WinnerEdit.Revision != reopening {
		t.Errorf("%s was changed by %s, expected %s", change.Path, change.WinnerEdit.Revision, reopening)
	}
}

func TestRowSpansTheUploadersRevisionWithoutAContent(t *testing.T) {
	hub, tablet := forkReplicas(t, `{"result":"fail"}`)
	tablet.editWinner(`{"result":"pass","signature":1}`)
	tablet.records = tablet.records[len(tablet.records)-1:]
	tablet.editWinner(`{"result":"pass","signature":2}`)
	hub.pullState(tablet)
	for _, record := range tablet.records {
		record.DropDelta()
		record.AssignToDevice("tablet", 1)
		hub.records = append(hub.records, record)
	}
	rows, _ := hub.buildGraph().ListRows(revtree.RevisionID{}, 1)
	if len(rows[0].Changes) != 2 || rows[0].Parent.Generation() != 1 {
		t.Errorf("row = %+v, expected both changes since generation 1", rows[0])
	}
}
