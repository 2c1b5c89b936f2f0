package revhistory

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// forkReplicas returns two replicas with the revision base.
func forkReplicas(t testing.TB, base string) (hub, tablet *replica) {
	hub, tablet = newReplica(t, "hub", parsePolicy(t, "")), newReplica(t, "tablet", parsePolicy(t, ""))
	hub.editWinner(base)
	tablet.pullState(hub)
	return hub, tablet
}

func TestFiveEditsFromGeneration60MergeInto900AndAreAttributed(t *testing.T) {
	const format = `{"due":%d,"result":%d,"step":%d}`
	hub, tablet := forkReplicas(t, fmt.Sprintf(format, 0, 0, 0))
	for generation := 2; generation <= 900; generation++ {
		if hub.editWinner(fmt.Sprintf(format, min(generation, 700), 0, 0)); generation == 60 {
			tablet.pullState(hub)
		}
	}
	for step := range 5 {
		tablet.editWinner(fmt.Sprintf(format, 60, min(step, 1), step))
	}
	hub.pullState(tablet)
	if rows := hub.buildGraph().ListDiffRows(Conditions{}); rows[0].State != StateUnknownBase {
		t.Errorf("state = %s without the ids between generations 60 and 63, expected %s", rows[0].State, StateUnknownBase)
	}
	hub.records = append(hub.records, tablet.records...)
	var actual []string
	for _, c := range hub.buildGraph().ListDiffRows(Conditions{})[0].Changes {
		for _, edit := range []*Edit{c.WinnerEdit, c.LoserEdit} {
			if edit != nil {
				actual = append(actual, fmt.Sprintf("%s from %s by %s at %d", c.Path, c.Base, edit.Author, edit.Revision.Generation()))
			}
		}
	}
	if expected := []string{"/due from 60 by hub at 700", "/result from 0 by tablet at 62", "/step from 0 by tablet at 65"}; !slices.Equal(actual, expected) {
		t.Errorf("changes = %q, expected %q", actual, expected)
	}
	if merge := hub.planMerge(); merge == nil || string(merge.Leaf.Body) != fmt.Sprintf(format, 700, 1, 4) {
		t.Errorf("merge = %+v, expected the changes of both sides", merge)
	}
}

func TestConflictStaysForEachReason(t *testing.T) {
	for _, c := range []struct {
		loser      string
		conditions Conditions
		expected   ConflictState
	}{
		{`{"channels":["x"],"b":1}`, Conditions{Channels: []string{"x"}}, StateMergeable},
		{`{"channels":["x"],"a":9}`, Conditions{Channels: []string{"x"}}, StateMemberConflict},
		{`{"channels":["y"],"a":9}`, Conditions{Channels: []string{"x"}}, StateChannelsDiffer},
		{`{"channels":["y"]}`, Conditions{Channels: []string{"y"}}, StateChannelsDiffer},
		{`{"channels":["x"],"b":1}`, Conditions{Channels: []string{"x"}, HasDeleteConflict: true}, StateDeleteConflict},
	} {
		hub, tablet := forkReplicas(t, `{"channels":["x"]}`)
		hub.editWinner(`{"channels":["x"],"a":1}`)
		hub.editWinner(`{"channels":["x"],"a":2}`)
		tablet.editWinner(c.loser)
		hub.pullState(tablet)
		graph := hub.buildGraph()
		state, merge := graph.ListDiffRows(c.conditions)[0].State, graph.PlanMerge(c.conditions, acceptLoser)
		if state != c.expected || (merge != nil) != (c.expected == StateMergeable) {
			t.Errorf("loser %s, %+v: state %s and merge %v, expected %s", c.loser, c.conditions, state, merge, c.expected)
		}
		if graph.PlanMerge(c.conditions, func(*revtree.Leaf) bool { return false }) != nil ||
			NewGraph(hub.state, hub.records, new(fieldmerge.Policy)).PlanMerge(c.conditions, acceptLoser) != nil {
			t.Errorf("loser %s was merged although it is not eligible, or by the default policy", c.loser)
		}
	}
}

func TestMergeBeyondTheBodyLimitIsNotPlanned(t *testing.T) {
	hub, tablet := forkReplicas(t, `{}`)
	text := strings.Repeat("x", document.MaxBodyBytes/2)
	hub.editWinner(`{"a":"` + text + `"}`)
	tablet.editWinner(`{"b":"` + text + `"}`)
	if hub.pullState(tablet); hub.planMerge() != nil {
		t.Error("planned a merge above MaxBodyBytes")
	}
}

func TestLosersAttachmentGetsTheGenerationOfTheMerge(t *testing.T) {
	hub, tablet := forkReplicas(t, `{}`)
	plan, photo := revtree.Attachment{Name: "plan", RevisionPosition: 2}, revtree.Attachment{Name: "photo", RevisionPosition: 2, RequiresProof: true}
	hub.editWinner(`{}`, plan)
	hub.editWinner(`{}`, plan)
	tablet.editWinner(`{}`, photo)
	hub.pullState(tablet)
	photo.RevisionPosition = 4
	if merge := hub.planMerge(); merge == nil || !slices.Equal(merge.Leaf.Attachments, []revtree.Attachment{photo, plan}) {
		t.Errorf("merge = %+v, expected the attachments %+v and %+v", merge, photo, plan)
	}
}

func TestOnlyForksAfterAStockResolutionMerge(t *testing.T) {
	hub, tablet := forkReplicas(t, `{}`)
	early := newReplica(t, "early", hub.policy)
	early.pullState(hub)
	hub.editWinner(`{"a":1}`)
	hub.editWinner(`{"a":2}`)
	loser := tablet.editWinner(`{"a":3}`)
	hub.pullState(tablet)
	hub.writeRevisions(&Merge{Winner: loser, Leaf: buildLeaf(t, loser, true, `{}`)})
	tablet.pullState(hub)
	hub.editWinner(`{"a":4}`)
	hub.editWinner(`{"a":5}`)
	tablet.editWinner(`{"a":2,"b":1}`)
	if hub.pullState(tablet); hub.planMerge() == nil {
		t.Error("no merge, although the fork was the only live leaf beside the tombstone")
	}
	// The early branch may contain the deleted one, and so may the winner once it has merged that.
	losers := []revtree.RevisionID{early.editWinner(`{"c":1}`)}
	hub.pullState(early)
	leaf := buildLeaf(t, hub.getWinnerID(), false, `{"a":5,"c":1}`)
	leaf.ID = MarkRevisionID(leaf.ID, ManualMerge, losers)
	hub.writeRevisions(&Merge{leaf, hub.getWinnerID(), losers, []revtree.Leaf{BuildTombstone(losers[0], leaf.ID)}})
	if merge := hub.planMerge(); merge != nil {
		t.Errorf("merged into %s, although the winner has a fork from before the resolution", merge.Leaf.Body)
	}
}

func TestMergeWithAMissingTombstoneHasNoKnownBase(t *testing.T) {
	hub, tablet := forkReplicas(t, `{"a":0}`)
	other := newReplica(t, "other", hub.policy)
	other.pullState(hub)
	hub.editWinner(`{"a":0,"b":1}`)
	hub.editWinner(`{"a":0,"b":2}`)
	other.editWinner(`{"a":0,"c":1}`)
	loser := tablet.editWinner(`{"a":1}`)
	hub.pullState(other)
	hub.pullState(tablet)
	merge := hub.planMerge()
	index := slices.Index(merge.Losers, loser)
	hub.writeRevisions(&Merge{merge.Leaf, merge.Winner, slices.Delete(merge.Losers, index, index+1), slices.Delete(merge.Tombstones, index, index+1)})
	// Against the root as its base, this edit would be no change, and be lost.
	tablet.editWinner(`{"a":0}`)
	hub.pullState(tablet)
	if state := hub.buildGraph().ListDiffRows(Conditions{})[0].State; state != StateUnknownBase {
		t.Errorf("state = %s, expected %s", state, StateUnknownBase)
	}
}

// BenchmarkMergeDisjointBranches includes the graph, the base search, the merge and all revision ids. The target is one second.
func BenchmarkMergeDisjointBranches(b *testing.B) {
	const branchCount = 2000
	for _, depth := range []int{1, 900} {
		b.Run(fmt.Sprintf("generations=%d", depth), func(b *testing.B) {
			prefix := `{"text":"` + strings.Repeat("x", 1500) + `",`
			hub, _ := forkReplicas(b, prefix+`"due":0}`)
			var uploads []*revtree.State
			for generation := range depth {
				for len(uploads) < branchCount*(generation+1)/depth {
					tablet := newReplica(b, "tablet", nil)
					tablet.options.Writer += revtree.WriterID(len(uploads))
					tablet.state = hub.state.Clone()
					tablet.editWinner(fmt.Sprintf(`%s"due":%d,"member%d":1}`, prefix, generation, len(uploads)))
					uploads = append(uploads, tablet.state)
				}
				hub.editWinner(fmt.Sprintf(`%s"due":%d}`, prefix, generation+1))
			}
			for _, upload := range uploads {
				if _, err := hub.state.Merge(upload, hub.options); err != nil {
					b.Fatal(err)
				}
			}
			for b.Loop() {
				if merge := hub.planMerge(); len(merge.Losers) != branchCount || strings.Count(string(merge.Leaf.Body), "member") != branchCount {
					b.Fatalf("merged %d losers, expected %d", len(merge.Losers), branchCount)
				}
			}
		})
	}
}

// resolveConflict keeps body in place of the two live leaves of r.
func (r *replica) resolveConflict(body string) {
	leaves := r.state.Leaves()
	losers, leaf := []revtree.RevisionID{leaves[1].ID}, buildLeaf(r.t, leaves[0].ID, false, body)
	leaf.ID = MarkRevisionID(leaf.ID, ManualMerge, losers)
	r.writeRevisions(&Merge{leaf, leaves[0].ID, losers, []revtree.Leaf{BuildTombstone(losers[0], leaf.ID)}})
}

// buildSharedConflict returns two replicas that both have a mergeable conflict.
func buildSharedConflict(t *testing.T) (hub, tablet *replica) {
	hub, tablet = forkReplicas(t, `{"a":0,"b":0}`)
	hub.editWinner(`{"a":1,"b":0}`)
	tablet.editWinner(`{"a":0,"b":1}`)
	hub.pullState(tablet)
	tablet.pullState(hub)
	return hub, tablet
}

func TestOppositeResolutionsStayAConflict(t *testing.T) {
	hub, tablet := buildSharedConflict(t)
	hub.resolveConflict(`{"a":1,"b":0}`)
	tablet.resolveConflict(`{"a":0,"b":1}`)
	if hub.pullState(tablet); hub.planMerge() != nil {
		t.Errorf("merged into %s, expected a conflict", hub.planMerge().Leaf.Body)
	}
}

func TestDeletionThatHasSeenEveryEditEndsAnAutomaticMerge(t *testing.T) {
	var deletions []revtree.RevisionID
	deleteWinner := func(r *replica) {
		tombstone := buildLeaf(r.t, r.getWinnerID(), true, `{}`)
		if r.writeRevisions(&Merge{Winner: r.getWinnerID(), Leaf: tombstone}); r.state.LiveLeafCount() == 0 {
			deletions = append(deletions, tombstone.ID)
		}
	}
	for name, test := range map[string]struct {
		run       func(hub, tablet *replica)
		isDeleted bool
	}{
		"after a resolution": {func(_, tablet *replica) { tablet.resolveConflict(`{"a":2}`); deleteWinner(tablet) }, true},
		"of both leaves":     {func(_, tablet *replica) { deleteWinner(tablet); deleteWinner(tablet) }, true},
		"of one leaf":        {func(_, tablet *replica) { deleteWinner(tablet) }, false},
		"of one of two merges": {func(hub, tablet *replica) {
			tablet.editWinner(`{"a":1,"b":1,"c":1}`)
			tablet.writeRevisions(tablet.planMerge())
			tablet.pullState(hub)
			deleteWinner(tablet)
		}, false},
		"beside a later edit": {func(hub, tablet *replica) {
			hub.editWinner(`{"a":3}`)
			deleteWinner(tablet)
			deleteWinner(tablet)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			deletions = nil
			hub, tablet := buildSharedConflict(t)
			hub.writeRevisions(hub.planMerge())
			test.run(hub, tablet)
			hub.pullState(tablet)
			if plan := hub.buildGraph().PlanMerge(Conditions{HasDeleteConflict: true, Deletions: deletions}, acceptLoser); plan != nil {
				hub.writeRevisions(plan)
			}
			if count := hub.state.LiveLeafCount(); (count == 0) != test.isDeleted {
				t.Errorf("%d live leaves, expected a deletion: %t", count, test.isDeleted)
			}
		})
	}
}

func TestOppositeResolutionsStayAConflictAfterEachHasMetAnAutomaticMerge(t *testing.T) {
	first, tablet := buildSharedConflict(t)
	second, other := newReplica(t, "second", first.policy), newReplica(t, "other", first.policy)
	other.pullState(tablet)
	first.writeRevisions(first.planMerge())
	second.pullState(first)
	second.records = slices.Clone(first.records)
	tablet.resolveConflict(`{"a":1,"b":0}`)
	other.resolveConflict(`{"a":0,"b":1}`)
	for hub, client := range map[*replica]*replica{first: tablet, second: other} {
		hub.pullState(client)
		hub.writeRevisions(hub.planMerge())
	}
	first.records = append(first.records, second.records...)
	if first.pullState(second); first.planMerge() != nil {
		t.Errorf("merged into %s, expected a conflict", first.planMerge().Leaf.Body)
	}
}

func TestRedundantMergeWithFormerChannelsIsNoConflict(t *testing.T) {
	before, after := Conditions{Channels: []string{"x"}}, Conditions{Channels: []string{"y"}}
	winsByMerge := make(map[bool]bool)
	for index := range 16 {
		lagging, mover := forkReplicas(t, `{"channels":["x"]}`)
		lagging.editWinner(`{"a":1,"channels":["x"]}`)
		mover.editWinner(`{"b":1,"channels":["x"]}`)
		lagging.pullState(mover)
		lagging.records = append(lagging.records, mover.records...)
		mover.pullState(lagging)
		redundant := lagging.buildGraph().PlanMerge(before, acceptLoser)
		lagging.writeRevisions(redundant)
		body := fmt.Sprintf(`{"channels":["y"],"index":%d}`, index)
		moved := buildLeaf(t, redundant.Winner, false, body)
		moved.ID = MarkRevisionID(moved.ID, ManualMerge, redundant.Losers)
		mover.writeRevisions(&Merge{moved, redundant.Winner, redundant.Losers, []revtree.Leaf{BuildTombstone(redundant.Losers[0], moved.ID)}})
		mover.pullState(lagging)
		mover.records = append(mover.records, lagging.records...)
		winsByMerge[mover.getWinnerID() == redundant.Leaf.ID] = true

		graph := mover.buildGraph()
		merge := graph.PlanMerge(after, acceptLoser)
		if merge == nil || merge.Winner != moved.ID || string(merge.Leaf.Body) != body || !slices.Equal(merge.Losers, []revtree.RevisionID{redundant.Leaf.ID}) {
			t.Fatalf("merge = %+v, expected a child of %s with its body, and the loser %s", merge, moved.ID, redundant.Leaf.ID)
		}
		if merge := graph.PlanMerge(before, acceptLoser); merge != nil {
			t.Errorf("merge = %+v, expected none after a move that has lost", merge)
		}
		if merge := graph.PlanMerge(after, func(*revtree.Leaf) bool { return false }); merge != nil {
			t.Errorf("merge = %+v, expected none without an eligible leaf", merge)
		}
		lagging.editWinner(`{"a":2,"b":1,"channels":["x"]}`)
		mover.pullState(lagging)
		mover.records = append(mover.records, lagging.records...)
		if merge := mover.buildGraph().PlanMerge(after, acceptLoser); merge != nil {
			t.Errorf("merge = %+v, expected none with an edit in the former channels", merge)
		}
	}
	if len(winsByMerge) != 2 {
		t.Errorf("winsByMerge = %v, expected both leaf orders", winsByMerge)
	}
}
