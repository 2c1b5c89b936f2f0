package revhistory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/require"
)

// Few distinct values make branches share changes, undo them and repeat them.
func TestMergeStepsAgreeWithPlanMerge(t *testing.T) {
	policy, mergedCount, conflictCount := parsePolicy(t, `{"path":"/c","merge":"max"}`), 0, 0
	decodeMembers := func(body []byte) (members map[string]int) {
		require.NoError(t, json.Unmarshal(body, &members))
		return members
	}
	for seed := range 20 * *seedCount {
		random, hub := rand.New(rand.NewPCG(seed, 0)), newReplica(t, "hub", policy)
		hub.editWinner(`{"a":0,"b":0,"c":0}`)
		for source, index, leafCount := hub, 0, 3+random.IntN(3); index < leafCount; index++ {
			branch := newReplica(t, fmt.Sprint(index), policy)
			branch.pullState(source)
			for editIndex := range 2 + random.IntN(2) {
				if editIndex == 1 && random.IntN(2) == 0 || source == hub { // The next branch starts here.
					source = newReplica(t, "source", policy)
					source.pullState(branch)
					source.records = append(source.records, branch.records...)
				}
				members := decodeMembers(branch.state.Winner().Body)
				members[string("abc"[random.IntN(3)])], members[fmt.Sprint("edit", index)] = random.IntN(3), editIndex
				body, err := json.Marshal(members, json.Deterministic(true))
				require.NoError(t, err)
				branch.editWinner(string(body))
			}
			hub.pullState(branch)
			hub.records = append(hub.records, branch.records...)
		}

		proposal, hasConflict := decodeMembers(hub.state.Winner().Body), false
		rows := hub.buildGraph().ListMergeSteps(Conditions{})
		for _, row := range rows {
			if row.State == StateUnknownBase {
				t.Fatalf("seed %d: the base of %v is unknown", seed, row.Revision)
			}
			for _, change := range row.Changes {
				if hasConflict = hasConflict || change.IsConflict; change.LoserEdit != nil && !change.IsConflict {
					maps.Copy(proposal, decodeMembers(fmt.Appendf(nil, `{%q:%s}`, change.Path.LastToken(), []byte(change.Merged))))
				}
			}
		}
		merge := hub.planMerge()
		if isComplete := merge != nil && len(merge.Losers) == len(rows); isComplete == hasConflict {
			t.Fatalf("seed %d: hasConflict = %t, but PlanMerge merges all losers = %t", seed, hasConflict, isComplete)
		} else if hasConflict {
			conflictCount++
		} else if mergedCount++; !maps.Equal(proposal, decodeMembers(merge.Leaf.Body)) {
			t.Fatalf("seed %d: the steps give %v, expected %s", seed, proposal, merge.Leaf.Body)
		}
	}
	if mergedCount == 0 || conflictCount == 0 {
		t.Errorf("%d trees merge and %d conflict, expected some of each", mergedCount, conflictCount)
	}
}
