package revhistory

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

var seedCount = flag.Uint64("seeds", 25, "number of random histories per test")

type revisionSet = map[revtree.RevisionID]bool

// An unprunedGraph has every revision, and also the merge parents of stock clients' resolutions.
type unprunedGraph struct {
	contents map[revtree.RevisionID]fieldmerge.Content
	// ancestors includes the revision itself.
	ancestors map[revtree.RevisionID]revisionSet
}

func (u unprunedGraph) collectAncestors(ids ...revtree.RevisionID) revisionSet {
	set := revisionSet{}
	for _, id := range ids {
		maps.Copy(set, u.ancestors[id])
	}
	return set
}

// mergeLoser merges loser into winner, which is the merged content of heads.
func (u unprunedGraph) mergeLoser(
	policy *fieldmerge.Policy, heads []revtree.RevisionID, winner fieldmerge.Content, loser revtree.RevisionID,
) (merged fieldmerge.Content, ok bool) {
	common := u.collectAncestors(heads...)
	maps.DeleteFunc(common, func(id revtree.RevisionID, _ bool) bool { return !u.ancestors[loser][id] })
	bases := slices.SortedFunc(maps.Keys(common), func(a, b revtree.RevisionID) int { return b.Compare(a) })
	for descendant := range common {
		bases = slices.DeleteFunc(bases, func(id revtree.RevisionID) bool { return id != descendant && u.ancestors[descendant][id] })
	}
	hasOwnResolution := func(ids ...revtree.RevisionID) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(u.collectAncestors(ids...))), func(id revtree.RevisionID) bool {
			return !common[id] && GetMergeKind(id) == ManualMerge
		})
	}
	if hasOwnResolution(heads...) && hasOwnResolution(loser) {
		return merged, false
	}
	base := u.contents[bases[0]]
	for index := 1; index < len(bases); index++ {
		if base, ok = u.mergeLoser(policy, bases[:index], base, bases[index]); !ok {
			return merged, false
		}
	}
	merger := policy.NewMerger(winner)
	ok = merger.MergeLoser(base, u.contents[loser])
	return merger.BuildContent(), ok
}

// A fleet makes random edits, resolutions, syncs and merges of one document.
type fleet struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*replica
	unpruned unprunedGraph
	// hasFaults adds lost and damaged records, stock resolutions and a different policy.
	hasFaults bool
	editCount int
	counts    map[string]int
}

type order struct {
	Time      int            `json:"time"`
	Status    int            `json:"status"`
	Notes     []int          `json:"notes"`
	Checklist [3]int         `json:"checklist"`
	Site      map[string]int `json:"site"`
}

func newFleet(t *testing.T, seed uint64, hasFaults bool, counts map[string]int) *fleet {
	const rules = `{"path":"/time","merge":"max"},{"path":"/notes","merge":"union"},{"path":"/checklist","merge":"by_index"},` +
		`{"path":"/status","merge":"precedence","values":%s}`
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0)), hasFaults: hasFaults, counts: counts}
	f.unpruned = unprunedGraph{map[revtree.RevisionID]fieldmerge.Content{}, map[revtree.RevisionID]revisionSet{}}
	for _, name := range []string{"a", "b", "c", "d"} {
		values := "[0,1,2]"
		if hasFaults && name == "d" {
			values = "[2,1,0]"
		}
		f.replicas = append(f.replicas, newReplica(t, name, parsePolicy(t, fmt.Sprintf(rules, values))))
	}
	f.writeRevisions(f.replicas[0], &Merge{Leaf: buildLeaf(t, revtree.RevisionID{}, false, `{"time":0,"status":0,"notes":[],"checklist":[0,0,0],"site":{}}`)})
	for _, r := range f.replicas[1:] {
		f.syncReplica(r, f.replicas[0])
	}
	return f
}

func (f *fleet) writeRevisions(r *replica, merge *Merge) {
	id := merge.Leaf.ID
	f.unpruned.contents[id] = getContent(&merge.Leaf)
	f.unpruned.ancestors[id] = f.unpruned.collectAncestors(append(slices.Clone(merge.Losers), merge.Winner)...)
	f.unpruned.ancestors[id][id] = true
	r.writeRevisions(merge)
}

func (f *fleet) syncReplica(target, source *replica) {
	target.pullState(source)
	if f.hasFaults && f.random.IntN(3) == 0 {
		return
	}
	isKnown := make(map[string]bool)
	target.records = slices.DeleteFunc(slices.Concat(target.records, source.records), func(record Record) bool {
		key := string(AppendRecord(nil, &record))
		defer func() { isKnown[key] = true }()
		return isKnown[key]
	})
}

// buildEdit returns a child of parent with the content of source and one change. Values repeat, so a member can change back.
func (f *fleet) buildEdit(parent, source *revtree.Leaf) revtree.Leaf {
	var o order
	if err := json.Unmarshal(source.Body, &o); err != nil {
		f.t.Fatal(err)
	}
	f.editCount++
	o.Time = f.editCount
	attachments := source.Attachments
	switch name := string(rune('a' + f.random.IntN(4))); f.random.IntN(9) {
	case 0, 1:
		o.Status = f.random.IntN(3)
	case 2, 3, 4:
		o.Notes = append(o.Notes[max(0, len(o.Notes)-2):], f.editCount)
	case 5:
		o.Checklist[f.random.IntN(3)] = f.random.IntN(3)
	case 6:
		o.Site[name] = f.random.IntN(2)
	case 7:
		delete(o.Site, name)
	case 8:
		attachments = []revtree.Attachment{{Name: name, SHA256: [32]byte{byte(f.random.IntN(2))}, RevisionPosition: 1}}
	}
	body, err := json.Marshal(o, json.Deterministic(true))
	if err != nil {
		f.t.Fatal(err)
	}
	return buildLeaf(f.t, parent.ID, false, string(body), attachments...)
}

func (f *fleet) runRandomStep() {
	r := f.replicas[f.random.IntN(len(f.replicas))]
	live := r.state.Leaves()[:r.state.LiveLeafCount()]
	f.random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	switch step := f.random.IntN(100); {
	case step < 25:
		f.writeRevisions(r, &Merge{Winner: live[0].ID, Leaf: f.buildEdit(live[0], live[0])})
	case step < 65:
		f.syncReplica(r, f.replicas[f.random.IntN(len(f.replicas))])
	case step < 92:
		f.mergeAndCheck(r)
	case step < 97 && len(live) > 1:
		merge := &Merge{Winner: live[0].ID, Leaf: f.buildEdit(live[0], live[f.random.IntN(2)]), Losers: []revtree.RevisionID{live[1].ID}}
		if f.hasFaults && f.random.IntN(2) == 0 {
			merge.Tombstones = []revtree.Leaf{buildLeaf(f.t, live[1].ID, true, "{}")}
		} else {
			merge.Leaf.ID = MarkRevisionID(merge.Leaf.ID, ManualMerge, merge.Losers)
			merge.Tombstones = []revtree.Leaf{BuildTombstone(live[1].ID, merge.Leaf.ID)}
		}
		f.writeRevisions(r, merge)
	case f.hasFaults && len(r.records) > 0:
		index := f.random.IntN(len(r.records))
		r.records[index].ReverseDelta = bytes.ReplaceAll(r.records[index].ReverseDelta, []byte("1"), []byte("2"))
		r.records = r.records[f.random.IntN(index+1):]
	}
}

// mergeAndCheck compares the plan of r with a merge on the unpruned graph. With all records, no loser may be left out.
func (f *fleet) mergeAndCheck(r *replica) (isMerged bool) {
	graph := r.buildGraph()
	merge := graph.PlanMerge(Conditions{}, acceptLoser)
	if merge == nil {
		merge = &Merge{}
	}
	heads, content := []revtree.RevisionID{r.getWinnerID()}, getContent(r.state.Winner())
	for _, loser := range graph.listLosers() {
		shared, isRedundant := f.unpruned.collectAncestors(heads...), true
		for id := range f.unpruned.ancestors[loser.ID] {
			isRedundant = isRedundant && (shared[id] || GetMergeKind(id).isAutomatic())
		}
		merged, isMergeable := content, true
		if !isRedundant {
			merged, isMergeable = f.unpruned.mergeLoser(r.policy, heads, content, loser.ID)
		}
		isPlanned := slices.Contains(merge.Losers, loser.ID)
		f.counts[fmt.Sprintf("planned=%t mergeable=%t redundant=%t", isPlanned, isMergeable, isRedundant)]++
		if isPlanned && !isMergeable || !isPlanned && isMergeable && !isRedundant && !f.hasFaults {
			f.t.Fatalf("loser %s: planned = %t, mergeable = %t", loser.ID, isPlanned, isMergeable)
		}
		if isPlanned {
			heads, content = append(heads, loser.ID), merged
		}
	}
	if len(merge.Losers) == 0 {
		return false
	}
	if expected := buildSnapshot(&revtree.Leaf{Body: content.Body, Attachments: content.Attachments}); !bytes.Equal(buildSnapshot(&merge.Leaf), expected) {
		f.t.Fatalf("merged %q, expected %q", buildSnapshot(&merge.Leaf), expected)
	}
	f.writeRevisions(r, merge)
	return true
}

func TestMergesEqualThoseOnTheUnprunedGraphAndTerminate(t *testing.T) {
	for _, hasFaults := range []bool{false, true} {
		counts := make(map[string]int)
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("faults=%t/seed=%d", hasFaults, seed), func(t *testing.T) {
				f := newFleet(t, seed, hasFaults, counts)
				for range 120 {
					f.runRandomStep()
				}
				f.settleReplicas()
			})
		}
		t.Logf("faults=%t: %v", hasFaults, counts)
	}
}

// settleReplicas syncs and merges without edits until nothing changes, and checks that every edit reaches a live leaf.
func (f *fleet) settleReplicas() {
	const maxRoundCount = 40
	for round, idleCount := 0, 0; idleCount < len(f.replicas); round++ {
		if idleCount++; round == maxRoundCount {
			f.t.Fatalf("merges continue after %d rounds", round)
		}
		// Each replica merges with the previous state of its neighbor, so that no two merge the same pair.
		first := *f.replicas[0]
		first.state = first.state.Clone()
		for index, source := range append(slices.Clone(f.replicas[1:]), &first) {
			f.syncReplica(f.replicas[index], source)
			if f.mergeAndCheck(f.replicas[index]) {
				idleCount = 0
			}
		}
	}
	for _, r := range f.replicas {
		reached := revisionSet{}
		for _, leaf := range r.state.Leaves()[:r.state.LiveLeafCount()] {
			maps.Copy(reached, f.unpruned.ancestors[leaf.ID])
		}
		if len(reached) != len(f.unpruned.contents) || r.state.Digest() != f.replicas[0].state.Digest() {
			f.t.Fatalf("the live leaves of %s reach %d of %d revisions, or it has not converged", r.name, len(reached), len(f.unpruned.contents))
		}
	}
}
