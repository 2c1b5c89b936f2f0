package revhistory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
)

// findLeaf returns the id of the live leaf with body.
func (r *replica) findLeaf(body string) revtree.RevisionID {
	leaves := r.state.Leaves()
	return leaves[slices.IndexFunc(leaves, func(leaf *revtree.Leaf) bool { return string(leaf.Body) == body })].ID
}

// replaceLeaf adds a child to the live leaf with body. A stock client's tombstones have random ids, for which the name stands.
func (r *replica) replaceLeaf(body, newBody string) {
	parent, isDeleted := r.findLeaf(body), newBody == ""
	if isDeleted {
		newBody = fmt.Sprintf(`{"by":%q}`, r.name)
	}
	r.writeRevisions(&Merge{Winner: parent, Leaf: buildLeaf(r.t, parent, isDeleted, newBody)})
}

// pullAndMerge does what a server does after an upload of source.
func (r *replica) pullAndMerge(source *replica) {
	r.pullState(source)
	for r.planResolution() != nil {
		if !MayHaveRejection(r.state) {
			r.t.Error("MayHaveRejection = false for a state with a resolution")
		}
		r.writeRevisions(r.planResolution())
	}
	if merge := r.planMerge(); merge != nil {
		r.writeRevisions(merge)
	}
}

func (r *replica) planResolution() *Merge {
	return r.buildGraph().PlanResolution(Conditions{}, func(*revtree.Attachment) bool { return true })
}

func (r *replica) requireLiveBodies(expected ...string) {
	r.t.Helper()
	var actual []string
	for _, leaf := range r.state.Leaves()[:r.state.LiveLeafCount()] {
		actual = append(actual, string(document.AppendCanonical(nil, leaf.Body)))
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		r.t.Errorf("live bodies = %s, expected %s", actual, expected)
	}
}

func TestStockResolutionPrevailsOverAConcurrentAutomaticMerge(t *testing.T) {
	const first, second, merged = `{"a":1,"b":0}`, `{"a":0,"b":1}`, `{"a":1,"b":1}`
	for name, test := range map[string]struct {
		run      func(hub, client, other *replica)
		expected []string
	}{
		"keeps the first":  {func(_, client, _ *replica) { client.replaceLeaf(second, "") }, []string{first}},
		"keeps the second": {func(_, client, _ *replica) { client.replaceLeaf(first, "") }, []string{second}},
		"later edits of the merge stay, also beyond revs_limit": {func(hub, client, _ *replica) {
			for count := range 6 {
				hub.editWinner(fmt.Sprintf(`{"a":0,"b":1,"c":%d}`, count))
			}
			client.replaceLeaf(second, "")
		}, []string{`{"a":0,"b":0,"c":5}`}},
		"a later edit of the rejected value conflicts": {func(hub, client, _ *replica) {
			hub.editWinner(`{"a":1,"b":2}`)
			client.replaceLeaf(second, "")
		}, []string{first, `{"a":1,"b":2}`}},
		"two clients reject the same leaf": {func(hub, client, other *replica) {
			other.replaceLeaf(second, "")
			hub.pullAndMerge(other)
			client.replaceLeaf(second, "")
		}, []string{first}},
		"opposite rejections conflict": {func(hub, client, other *replica) {
			other.replaceLeaf(second, "")
			hub.pullAndMerge(other)
			client.replaceLeaf(first, "")
		}, []string{second, first}},
		"opposite rejections conflict if they arrive together": {func(hub, client, other *replica) {
			other.replaceLeaf(second, "")
			hub.pullState(other)
			client.replaceLeaf(first, "")
		}, nil},
		"an edit of the kept leaf conflicts": {func(_, client, _ *replica) {
			client.replaceLeaf(second, "")
			client.replaceLeaf(first, `{"a":2,"b":1}`)
		}, []string{merged, `{"a":2,"b":1}`}},
		"the resolution of that conflict stays": {func(hub, client, _ *replica) {
			client.replaceLeaf(second, "")
			client.replaceLeaf(first, `{"a":2,"b":1}`)
			hub.pullAndMerge(client)
			hub.resolveConflict(merged)
		}, []string{merged}},
		"so does a stock resolution of that conflict": {func(hub, client, _ *replica) {
			client.replaceLeaf(second, "")
			client.replaceLeaf(first, `{"a":2,"b":1}`)
			hub.pullAndMerge(client)
			hub.replaceLeaf(`{"a":2,"b":1}`, "")
		}, []string{merged}},
		"another client's edit of the rejected leaf stays": {func(hub, client, other *replica) {
			other.replaceLeaf(second, `{"a":0,"b":1,"c":1}`)
			hub.pullAndMerge(other)
			client.replaceLeaf(second, "")
		}, []string{`{"a":1,"b":1,"c":1}`}},
		"a client that has the merge keeps it": {func(hub, client, _ *replica) {
			client.replaceLeaf(second, `{"a":0,"b":2}`)
			client.pullState(hub)
			client.replaceLeaf(`{"a":0,"b":2}`, "")
		}, []string{merged}},
	} {
		t.Run(name, func(t *testing.T) {
			hub, client := buildSharedConflict(t)
			other := newReplica(t, "other", hub.policy)
			other.pullState(client)
			hub.writeRevisions(hub.planMerge())
			test.run(hub, client, other)
			hub.pullAndMerge(client)
			if test.expected != nil {
				hub.requireLiveBodies(test.expected...)
			} else if hub.findLeaf(first) == hub.findLeaf(second) {
				t.Error("expected a live leaf for each resolution")
			}
		})
	}
}

// Two leaves have the same change of "shared", which must outlast the rejection of one.
func TestRejectionsKeepEveryOtherParentOfOneOrTwoMerges(t *testing.T) {
	bodies := []string{`{"a":1,"shared":1}`, `{"b":1,"shared":1}`, `{"c":1}`}
	for rejected, expected := range map[string]string{
		"0": `{"b":1,"c":1,"shared":1}`, "1": `{"a":1,"c":1,"shared":1}`, "2": `{"a":1,"b":1,"shared":1}`, "01": bodies[2], "02": bodies[1], "12": bodies[0],
	} {
		for _, mergesEachUpload := range []bool{false, true} {
			t.Run(fmt.Sprint(rejected, mergesEachUpload), func(t *testing.T) {
				hub, client := forkReplicas(t, `{}`)
				root := hub.state.Clone()
				for index, body := range bodies {
					author := newReplica(t, fmt.Sprint(index), hub.policy)
					author.state = root.Clone()
					author.editWinner(body)
					client.pullState(author)
					if hub.pullState(author); mergesEachUpload || index == len(bodies)-1 {
						hub.pullAndMerge(author)
					}
				}
				for _, digit := range rejected {
					client.replaceLeaf(bodies[digit-'0'], "")
				}
				hub.pullAndMerge(client)
				hub.requireLiveBodies(expected)
			})
		}
	}
}

func TestDeletionOfTheDocumentIsNoRejection(t *testing.T) {
	hub, client := buildSharedConflict(t)
	hub.writeRevisions(hub.planMerge())
	client.replaceLeaf(`{"a":0,"b":1}`, "")
	hub.pullState(client)
	tombstones := []revtree.RevisionID{client.state.Leaves()[1].ID}
	for _, conditions := range []Conditions{{HasDeleteConflict: true, Deletions: tombstones}, {OverriddenDeletions: tombstones}} {
		if merge := hub.buildGraph().PlanResolution(conditions, nil); merge != nil {
			t.Errorf("planned %s under %+v, expected no resolution", merge.Leaf.Body, conditions)
		}
	}
}

func TestFirstTombstoneOfAnOverriddenDeletionIsNoRejection(t *testing.T) {
	hub, client := buildSharedConflict(t)
	hub.writeRevisions(hub.planMerge())
	client.replaceLeaf(`{"a":0,"b":1}`, "")
	client.replaceLeaf(`{"a":1,"b":0}`, "")
	hub.pullState(client)
	for _, last := range client.state.Leaves() {
		if merge := hub.buildGraph().PlanResolution(Conditions{OverriddenDeletions: []revtree.RevisionID{last.ID}}, nil); merge != nil {
			t.Errorf("planned %s although the deletion %s is overridden, expected no resolution", merge.Leaf.Body, last.ID)
		}
	}
}

func TestRejectionOfAnEditedLeafPrevailsOverAConcurrentAutomaticMerge(t *testing.T) {
	knownbug.ExpectFailure(t, 770, `live bodies = [{"a":1,"b":1}]`)
	hub, client := buildSharedConflict(t)
	hub.writeRevisions(hub.planMerge())
	client.replaceLeaf(`{"a":0,"b":1}`, `{"a":0,"b":2}`)
	client.replaceLeaf(`{"a":0,"b":2}`, "")
	hub.pullAndMerge(client)
	hub.requireLiveBodies(`{"a":1,"b":0}`)
}
